#include "controller/storage/catalog_repair.h"

#include "base/common/log.h"
#include "controller/storage/catalog_creator.h"
#include "controller/storage/quorum_evidence.h"

namespace handoff::controller {
namespace {

constexpr Duration kCheckInterval = 1s;

}  // namespace

CatalogRepair::CatalogRepair(const TermContext& context, LogManager& logs, StorageRepair& repair,
                             StorageRegistry& registry)
    : context_(context), catalog_(context.catalog), logs_(logs), repair_(repair), registry_(registry) {
  tasks_.spawn(check_periodically());
}

void CatalogRepair::update_inventory() {
  Inventory& inventory = context_.inventory;
  const wire::LogLayout& layout = catalog_.get_witness().layout();
  if (const auto log = inventory.logs.find(LogId(layout.log_id())); log == inventory.logs.end()) {
    if (catalog_.is_known_to_exist()) {
      add_catalog_log(inventory, LogId(layout.log_id()), layout.membership());
    }
  } else if (log->second.record.membership_number() < layout.membership().number()) {
    logs_.adopt_membership(log->second, layout.membership());
  }
  std::erase_if(catalog_.get_declarations(), [&](const std::pair<const ServerId, bool>& declaration) {
    const auto [server_id, accepts_data_loss] = declaration;
    const auto entry = inventory.servers.find(server_id);
    if (entry == inventory.servers.end()) {
      return catalog_.is_verified();
    }
    StorageServer& server = entry->second;
    const bool has_returned = server.is_up() && server.record.status().offline_shards().empty();
    if (!has_returned &&
        (!server.record.is_declared_lost() || server.record.is_loss_accepted() != accepts_data_loss)) {
      {
        const auto record = inventory.edit_record(server);
        record->set_is_declared_lost(true);
        record->set_is_loss_accepted(accepts_data_loss);
      }
      registry_.update_state(server);
    }
    return has_returned || inventory.check_writable().has_value();
  });
}

Task<> CatalogRepair::check_periodically() {
  // Every server that is up has reported by then.
  co_await sleep_for(ReportHistory::kMaxReportGap);
  for (bool was_writable = true;; co_await sleep_for(kCheckInterval)) {
    update_inventory();
    const LogId log_id{catalog_.get_witness().layout().log_id()};
    const bool is_writable = context_.inventory.check_writable().has_value();
    if (is_writable) {
      request_replacement(log_id);
    } else if (!was_writable && catalog_.is_known_to_exist()) {
      if (const Result<> result = co_await repair_.run_exclusively(log_id, restore_quorum()); !result) {
        log_debug("the catalog's log was not repaired: error={}", result.error().message);
      }
      repair_.request_repair(log_id);
    }
    was_writable = is_writable;
  }
}

void CatalogRepair::request_replacement(LogId log_id) {
  const auto log = context_.inventory.logs.find(log_id);
  if (log != context_.inventory.logs.end() && find_absent_catalog_member(context_, log->second) != nullptr) {
    repair_.request_repair(log_id);
  }
}

// The quorum may need a member that has no replica yet, or that has missed its promotion from a learner.
Task<Result<>> CatalogRepair::restore_quorum() {
  rpc::ClientPool& clients = catalog_.get_clients();
  wire::CatalogWitness witness = catalog_.get_witness();
  if (auto newer = co_await repair::find_newer_membership(clients, witness.layout())) {
    *witness.mutable_layout()->mutable_membership() = std::move(*newer);
    catalog_.record_witness(witness);
  }
  if (witness.layout().membership().next_members().empty()) {
    CO_RETURN_IF_ERROR(co_await repair::synchronize_log(clients, witness.layout(), /*should_copy=*/false));
    co_return {};
  }
  const auto refuse_membership = [](wire::Membership /*successor*/) -> Task<Result<>> {
    co_return make_error(ErrorCode::kUnavailable, "the replacement ends once the catalog is writable");
  };
  CO_RETURN_IF_ERROR(
      co_await repair::finish_replacement(clients, witness.layout(), refuse_membership,
                                          std::bind_front(read_quorum_evidence, std::cref(context_))));
  co_return {};
}

const StorageServer* find_absent_catalog_member(const TermContext& context, const Log& log) {
  if (!log.record.is_catalog()) {
    return nullptr;
  }
  for (const ServerId server_id : decode_ids<ServerId>(log.record.member_ids())) {
    const StorageServer& server = context.inventory.servers.at(server_id);
    const bool may_report_soon =
        server.state == v1::NODE_STATE_DOWN &&
        get_time() <= server.reports.get_last_report_time() + context.options.node_timeout;
    if (!is_shard_online(server, log.get_id()) && !may_report_soon &&
        select_replacement(context.inventory, context.runtime, log, server_id)) {
      return &server;
    }
  }
  return nullptr;
}

}  // namespace handoff::controller
