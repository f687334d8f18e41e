#include "controller/storage/unrecorded_logs.h"

#include <fmt/ranges.h>

#include "controller/context/work_queue.h"
#include "protocol/catalog_ids.h"
#include "protocol/size_record.h"
#include "replication/repair/repair.h"
#include "replication/repair/replica_calls.h"

namespace handoff::controller {
namespace {

Task<Result<>> search_server(const TermContext& context, const StorageServer& server, UnrecordedLogs& logs) {
  CO_ASSIGN_OR_RETURN(const auto listing,
                      co_await repair::list_logs(context.clients, server.get_descriptor()));
  for (const repair::ReplicaSummary& replica : listing) {
    if (!is_recorded_log(context.inventory, replica.log_id)) {
      CO_RETURN_IF_ERROR(co_await add_unrecorded_replica(context, server, replica.log_id, logs));
    }
  }
  co_return {};
}

std::string format_label(const stored::LogLabel& label) {
  switch (label.parent_case()) {
    case stored::LogLabel::kImage:
      return fmt::format("image {}, volume_id={:016x}", label.image().name(), label.image().volume().id());
    case stored::LogLabel::kDisk:
      return fmt::format("disk {}, volume_id={:016x}", label.disk().name(), label.disk().volume().id());
    case stored::LogLabel::kLayer:
      return fmt::format("a layer of disk {}, volume_id={:016x}", label.layer().disk(), label.layer().id());
    case stored::LogLabel::kGroup:
      return fmt::format("the ownership of disks {}", fmt::join(label.group().disks(), ", "));
    default:
      return "no label";
  }
}

}  // namespace

const stored::Volume& get_labeled_volume(const stored::LogLabel& label) {
  if (label.has_layer()) {
    return label.layer().volume();
  }
  return label.has_image() ? label.image().volume() : label.disk().volume();
}

VolumeId get_labeled_id(const stored::LogLabel& label) {
  return VolumeId(label.has_layer() ? label.layer().id() : get_labeled_volume(label).id());
}

LayerId get_labeled_parent_id(const stored::LogLabel& label) {
  return LayerId(label.has_layer() ? label.layer().parent_layer_id() : label.disk().parent_layer_id());
}

VolumeId get_labeled_base_id(const stored::LogLabel& label) {
  return label.has_group() || label.volume_ids().empty() ? get_labeled_parent_id(label)
                                                         : VolumeId(label.volume_ids(0));
}

bool is_recorded_log(const Inventory& inventory, LogId log_id) {
  return inventory.logs.contains(log_id) || wire::is_catalog_log_id(log_id);
}

Task<Result<>> add_unrecorded_replica(const TermContext& context, const StorageServer& server, LogId log_id,
                                      UnrecordedLogs& logs) {
  wire::ProbeRequest request;
  request.set_include_label(true);
  const repair::ReplicaCaller caller(context.clients, log_id);
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await caller.call(server.get_descriptor(), wire::kProbe, request));
  if (!response.has_state() || response.status() == wire::LOG_STATUS_DELETED ||
      !wire::validate_membership(response.state().membership()) ||
      is_recorded_log(context.inventory, log_id)) {
    co_return {};
  }
  UnrecordedLog& log = logs[log_id];
  log.layout.set_log_id(log_id);
  log.holder_ids.insert(server.get_id());
  if (const wire::SizeRecord record = wire::decode_size_record(response.state().metadata());
      record.size() > log.resized_size) {
    log.resized_size = record.size();
    log.resized_log_ids = decode_ids<LogId>(record.log_ids());
  }
  if (response.state().membership().number() > log.layout.membership().number()) {
    *log.layout.mutable_membership() = response.state().membership();
  }
  // A replica can miss the update that adds the sealed positions to an image's label, or one after a merge.
  if (stored::LogLabel label;
      !response.label().empty() && log.label.image().volume().sealed_positions().empty() &&
      label.ParseFromString(response.label()) && label.chain_version() >= log.label.chain_version()) {
    log.label = std::move(label);
  }
  co_return {};
}

Task<LogSearch> search_unrecorded_logs(const TermContext& context) {
  std::vector<ServerId> server_ids;
  server_ids.reserve(context.inventory.servers.size());
  for (const auto& [server_id, server] : context.inventory.servers) {
    server_ids.push_back(server_id);
  }
  LogSearch search;
  std::set<std::string> unlisted_names;
  co_await run_for_each(std::move(server_ids), kMaxConcurrentListingCount, [&](ServerId server_id) -> Task<> {
    const StorageServer& server = context.inventory.servers.at(server_id);
    const bool is_listed = server.is_up() && co_await search_server(context, server, search.logs);
    if (!is_listed && !server.is_retired() && !server.record.is_declared_lost()) {
      unlisted_names.insert(server.get_name());
    }
  });
  if (!unlisted_names.empty()) {
    search.completeness = make_error(ErrorCode::kFailedPrecondition,
                                     "these storage servers did not list their logs; start each, or run "
                                     "'handoff storage declare-lost' for it: {}",
                                     sanitize_reason(fmt::to_string(fmt::join(unlisted_names, ", "))));
  }
  co_return std::move(search);
}

std::string describe_unrecorded_log(const Inventory& inventory, const UnrecordedLog& log) {
  std::set<std::string> names;
  for (const ServerId server_id : log.holder_ids) {
    if (const auto server = inventory.servers.find(server_id); server != inventory.servers.end()) {
      names.insert(server->second.get_name());
    }
  }
  return sanitize_reason(fmt::format("log {} ({}) has no record, and has replicas on {}", log.layout.log_id(),
                                     format_label(log.label), fmt::join(names, ", ")));
}

Task<bool> has_tombstone(const TermContext& context, LogId log_id) {
  std::vector<wire::StorageServer> servers;
  for (const auto& [server_id, server] : context.inventory.servers) {
    if (server.is_up()) {
      servers.push_back(server.get_descriptor());
    }
  }
  const repair::ReplicaCaller caller(context.clients, log_id);
  const repair::ReplicaReplies replies = co_await repair::call_servers(
      std::move(servers),
      [&](const wire::StorageServer& server) { return caller.call(server, wire::kProbe); });
  co_return std::ranges::any_of(
      replies, [](const repair::ReplicaReply& reply) { return reply.has_status(wire::LOG_STATUS_DELETED); });
}

}  // namespace handoff::controller
