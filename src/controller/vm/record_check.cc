#include "controller/vm/record_check.h"

#include "controller/state/layer_chain.h"
#include "controller/state/layouts.h"

namespace handoff::controller {

// A group's owner starts its epoch on every data log before it serves, so the disks show any owner that the
// record lacks. A disk gets another ownership log only after the deletion of the previous one.
Task<Result<>> check_record_is_current(const TermContext& context, LogManager& logs,
                                       const TakeoverGate& takeover_gate, const Group& group,
                                       const LogSearch& search) {
  Inventory& inventory = context.inventory;
  const bool has_log =
      has_ownership_log(inventory, group.record) &&
      !inventory.logs.at(LogId(group.record.ownership_log_id())).record.is_deletion_started();
  std::vector<LogId> log_ids;
  for (const std::string& disk_name : group.record.disks()) {
    const stored::Disk& disk = inventory.disks.at(disk_name).record;
    log_ids.push_back(LogId(disk.volume().log_ids(0)));
    for (const auto& [log_id, log] : search.logs) {
      if (log.label.has_group() && contains_value(log.label.volume_ids(), get_disk_id(disk))) {
        co_return make_error(
            ErrorCode::kFailedPrecondition,
            "disk {} may have another owner: {}; 'handoff cluster delete-unrecorded --id {}' "
            "ends that ownership",
            disk_name, describe_unrecorded_log(inventory, log), log_id);
      }
    }
  }
  if (has_log) {
    log_ids.push_back(LogId(group.record.ownership_log_id()));
  }
  bool has_later_owner = false;
  for (const LogId log_id : log_ids) {
    if (co_await has_tombstone(context, log_id)) {
      co_return make_error(ErrorCode::kFailedPrecondition, "storage has deleted log {} of {} {}", log_id,
                           group.get_kind(), group.get_name());
    }
    const auto replies = co_await logs.probe_log(log_id);
    const Disk* disk = inventory.find_disk(inventory.logs.at(log_id).record.disk()).value_or(nullptr);
    const uint64_t recorded_epoch =
        std::max(group.record.epoch(), disk != nullptr ? disk->record.released_epoch() : 0);
    has_later_owner |= !replies || repair::get_max_promised_epoch(*replies) > recorded_epoch;
  }
  if (!has_later_owner) {
    co_return {};
  }
  if (!search.completeness) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "{} {} may have an owner that the catalog does not record, and {}", group.get_kind(),
                         group.get_name(), search.completeness.error().message);
  }
  co_return takeover_gate.check_inherited_run_leases(group);
}

}  // namespace handoff::controller
