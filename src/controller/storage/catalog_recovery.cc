#include "controller/storage/catalog_recovery.h"

#include "base/common/log.h"

namespace handoff::controller {

CatalogRecovery::CatalogRecovery(const TermContext& context, LogManager& logs, StorageRepair& repair,
                                 ImageManager& images, CatalogCreator& creator, bool prefers_etcd)
    : catalog_(context.catalog),
      inventory_(context.inventory),
      creator_(creator),
      prefers_etcd_(prefers_etcd),
      log_recovery_(context, logs, repair, images, LogId(catalog_.get_witness().layout().log_id())) {}

Task<Result<>> CatalogRecovery::plan_recovery() {
  if (prefers_etcd_ && !catalog_.get_cache_position()) {
    co_return make_error(
        ErrorCode::kFailedPrecondition,
        "etcd has no records, or records that no leader has written; restore a backup first");
  }
  if (is_creation_) {
    report_.set_subject("the catalog");
    report_.set_source("etcd");
    report_.set_data_loss(v1::DATA_LOSS_CERTAIN);
    report_.set_loss_description(
        sanitize_reason("the records that etcd lacks: " + creator_.get_refusal().error().message));
    co_return {};
  }
  const RecoveryCondition condition =
      prefers_etcd_ || catalog_.is_damaged() ? RecoveryCondition::kAlways : RecoveryCondition::kNoQuorum;
  if (!co_await log_recovery_.plan_recovery(condition)) {
    co_return make_error(
        ErrorCode::kFailedPrecondition, "no recovery is possible or needed yet; {}",
        inventory_.check_writable() ? "repeat the command" : inventory_.check_writable().error().message);
  }
  report_ = log_recovery_.get_report();
  report_.set_subject("the catalog");
  assess_loss();
  co_return {};
}

void CatalogRecovery::assess_loss() {
  const std::optional<wire::Position> etcd_position = catalog_.get_cache_position();
  const bool has_replica = !report_.source().empty();
  if (etcd_position && (prefers_etcd_ || catalog_.has_all_transactions() || !has_replica ||
                        *etcd_position >= wire::decode_position(report_.position()))) {
    report_.set_source("etcd");
    *report_.mutable_position() = wire::encode_position(*etcd_position);
  }
  if (catalog_.has_all_transactions()) {
    return;
  }
  if (!etcd_position && !has_replica) {
    report_.set_data_loss(v1::DATA_LOSS_TOTAL);
    report_.set_loss_description("all records; a restore of etcd would supply those of its backup");
    return;
  }
  const bool is_certain =
      wire::decode_position(catalog_.get_witness().position()) > wire::decode_position(report_.position());
  report_.set_data_loss(is_certain ? v1::DATA_LOSS_CERTAIN : v1::DATA_LOSS_POSSIBLE);
  report_.set_loss_description(
      fmt::format("the commands after record {} of epoch {}{}; every record then needs a confirmation",
                  report_.position().sequence(), report_.position().epoch(),
                  is_certain ? ", of which a node has seen some" : ", if there were any"));
}

Task<> CatalogRecovery::run_recovery() {
  log_warning("recovering the catalog: source={} loss={:?}", report_.source(), report_.loss_description());
  if (is_creation_) {
    creator_.accept_missing_records();
    report_.set_state(v1::RECOVERY_STATE_RECOVERED);
    co_return;
  }
  const auto suspension = catalog_.begin_recovery(prefers_etcd_);
  co_await log_recovery_.run_recovery();
  report_.set_state(log_recovery_.get_report().state());
  report_.set_reason(log_recovery_.get_report().reason());
}

}  // namespace handoff::controller
