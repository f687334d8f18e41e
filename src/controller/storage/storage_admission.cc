#include "controller/storage/storage_admission.h"

#include "protocol/membership.h"
#include "protocol/methods/storage_methods.h"

namespace handoff::controller {
namespace {

// Less than the timeout of the report that waits for it.
constexpr Duration kIdentifyTimeout = 250ms;
constexpr int kMaxDuplicateCount = 16;

Task<Result<rpc::Reply<wire::IdentifyResponse>>> identify_process(const TermContext& context,
                                                                  const StorageServer& server) {
  return context.clients.get_client(wire::get_log_endpoint(server.get_descriptor(), LogId()))
      .call(wire::kIdentify, wire::IdentifyRequest(), kIdentifyTimeout);
}

bool is_behind(const wire::StorageStatus& status, const wire::StorageStatus& recorded) {
  return std::ranges::any_of(status.witnesses(), [&](const wire::ServerWitness& witness) {
    const int index = static_cast<int>(witness.shard_index());
    return index < recorded.durable_counters_size() &&
           witness.durable_counter() < recorded.durable_counters(index);
  });
}

void add_duplicate(Inventory& inventory, StorageServer& server, ServerId duplicate_id) {
  if (!contains_value(server.record.duplicate_server_ids(), duplicate_id)) {
    const auto record = inventory.edit_record(server);
    auto& duplicate_ids = *record->mutable_duplicate_server_ids();
    if (duplicate_ids.size() == kMaxDuplicateCount) {
      duplicate_ids.erase(duplicate_ids.begin());
    }
    duplicate_ids.Add(duplicate_id);
  }
}

// Succeeds if the process of `incumbent` has ended, and the sender of `status` may replace it.
Task<Result<>> check_succession(const TermContext& context, StorageServer& incumbent,
                                const wire::StorageStatus& status) {
  const auto reply = co_await identify_process(context, incumbent);
  const std::string& address = incumbent.get_descriptor().address();
  const bool has_same_id = incumbent.get_id() == status.server().server_id();
  if (reply && reply->message.server_id() == incumbent.get_id() &&
      reply->message.incarnation() != status.incarnation()) {
    if (!has_same_id) {
      add_duplicate(context.inventory, incumbent, ServerId(status.server().server_id()));
    }
    // A server with replicas of its own serves them until they have moved.
    co_return make_error(
        has_same_id || status.log_count() == 0 ? ErrorCode::kFailedPrecondition : ErrorCode::kAlreadyExists,
        "storage server {} is already running at {}{}", incumbent.get_name(), address,
        has_same_id ? ", and this data directory is a copy of its own" : "; choose another --name");
  }
  if (address == status.server().address() || incumbent.is_lost) {
    co_return {};
  }
  // The incumbent may only be restarting, and must not be replaced by a known duplicate or an older copy.
  const bool is_suspect =
      has_same_id ? is_behind(status, incumbent.record.status())
                  : contains_value(incumbent.record.duplicate_server_ids(), status.server().server_id());
  const bool has_left_address = reply || reply.error().code == ErrorCode::kUnavailable;
  const bool is_timed_out =
      get_time() > incumbent.reports.get_last_report_time() + context.options.node_timeout;
  if (!is_suspect && (is_timed_out || (has_same_id && has_left_address))) {
    co_return {};
  }
  co_return make_error(ErrorCode::kAlreadyExists,
                       "storage server {0} was last at {1}, and may return; if it will not, run 'handoff "
                       "storage declare-lost {0}'",
                       incumbent.get_name(), address);
}

}  // namespace

Task<Result<>> check_storage_admission(const TermContext& context, const wire::StorageStatus& status) {
  const wire::StorageServer& sender = status.server();
  const auto entry = context.inventory.servers.find(ServerId(sender.server_id()));
  StorageServer* const known = entry == context.inventory.servers.end() ? nullptr : &entry->second;
  StorageServer* const name_holder = context.inventory.find_server(sender.name()).value_or(nullptr);
  if (known != nullptr && known->get_name() != sender.name() && name_holder != nullptr) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "this is the data directory of storage server {}, or a copy of it; {} needs its own "
                         "or an empty one",
                         known->get_name(), sender.name());
  }
  if (known != nullptr && (known->record.status().incarnation() != status.incarnation() ||
                           known->get_descriptor().address() != sender.address())) {
    CO_RETURN_IF_ERROR(co_await check_succession(context, *known, status));
  }
  if (name_holder == nullptr || name_holder == known || name_holder->is_retired() ||
      status.is_quarantined()) {
    co_return {};
  }
  // A server that returns while it still has replicas takes its name back from whoever used its absence.
  if (known != nullptr && !known->log_ids.empty() && !known->record.is_declared_lost() &&
      !contains_value(name_holder->record.duplicate_server_ids(), known->get_id())) {
    if (name_holder->get_descriptor().address() != sender.address()) {
      add_duplicate(context.inventory, *known, name_holder->get_id());
    }
    co_return {};
  }
  co_return co_await check_succession(context, *name_holder, status);
}

}  // namespace handoff::controller
