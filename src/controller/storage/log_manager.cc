#include "controller/storage/log_manager.h"

#include "base/common/log.h"
#include "base/io/combinators.h"
#include "controller/catalog/catalog.h"
#include "controller/placement/replica_placement.h"
#include "controller/state/layouts.h"
#include "protocol/limits.h"
#include "protocol/witnesses.h"
#include "replication/repair/repair.h"

namespace handoff::controller {
namespace {

constexpr size_t kMaxConcurrentDeletionCount = 64;
constexpr Duration kProbeGracePeriod = 50ms;
// A multiple of every shard count up to 16, and of 32 and 64.
constexpr uint64_t kCommonShardCountMultiple = 2'882'880;

// A log's shard is its ID modulo the shard count, and the logs of one shard share their connections.
LogId move_id_to_same_shard(uint64_t random_id, LogId other_log_id) {
  return LogId(random_id - random_id % kCommonShardCountMultiple + other_log_id % kCommonShardCountMultiple);
}

uint64_t get_shard_generation(const StorageServer& server, LogId log_id) {
  const auto& witnesses = server.record.status().witnesses();
  const auto witness =
      std::ranges::find(witnesses, server.get_shard_index(log_id), &wire::ServerWitness::shard_index);
  return witness == witnesses.end() ? 0 : wire::get_generation(witness->durable_counter());
}

Failure make_deletion_error(LogId log_id) {
  return make_error(ErrorCode::kNotFound, "log {} was deleted from storage", log_id);
}

}  // namespace

LogManager::LogManager(const TermContext& context, LayoutPublisher& layout_publisher,
                       std::function<void(LogId)> request_repair)
    : context_(context),
      inventory_(context.inventory),
      layout_publisher_(layout_publisher),
      request_repair_(std::move(request_repair)),
      deletions_("log deletion", kMaxConcurrentDeletionCount, 30s,
                 std::bind_front(&LogManager::delete_replicas, this)) {
  for (const auto& [log_id, log] : inventory_.logs) {
    if (log.record.is_deleted()) {
      deletions_.enqueue(log_id);
    } else if (!log.record.is_created() && !log.record.has_known_end()) {
      inherited_log_ids_.insert(log_id);
    }
  }
}

Result<LogId> LogManager::allocate_log(stored::Log prototype, LogId colocated_log_id) {
  std::vector<ServerId> server_ids;
  if (colocated_log_id != 0) {
    server_ids = list_member_ids(inventory_.logs.at(colocated_log_id).record);
    std::erase_if(server_ids, [this](ServerId server_id) {
      const StorageServer& server = inventory_.servers.at(server_id);
      return !server.is_up() || server.needs_replacement;
    });
  }
  if (server_ids.size() != wire::kReplicaCount) {
    ASSIGN_OR_RETURN(server_ids, select_replica_set(inventory_, context_.runtime));
  }
  const uint64_t random_id = context_.generate_id();
  prototype.set_id(colocated_log_id != 0 ? move_id_to_same_shard(random_id, colocated_log_id)
                                         : select_data_log_id(inventory_, server_ids, random_id));
  prototype.set_membership_number(1);
  prototype.mutable_member_ids()->Assign(server_ids.begin(), server_ids.end());
  for (const ServerId server_id : server_ids) {
    if (const uint64_t generation =
            get_shard_generation(inventory_.servers.at(server_id), LogId(prototype.id()))) {
      (*prototype.mutable_member_generations())[uint64_t{server_id}] = generation;
    }
  }
  if (prototype.has_disk() || prototype.has_group_id()) {
    *prototype.mutable_known_end() = wire::encode_position({});
  }
  Log& log = inventory_.logs[LogId(prototype.id())];
  *inventory_.edit_record(log) = std::move(prototype);
  return log.get_id();
}

Result<stored::Volume> LogManager::allocate_volume(const stored::Log& prototype, uint64_t size,
                                                   uint64_t segment_size, uint64_t max_log_count,
                                                   const stored::Volume& predecessor) {
  const auto select_colocated_log = [&](int index) {
    if (index >= predecessor.log_ids_size()) {
      return LogId();
    }
    const Log& log = inventory_.logs.at(LogId(predecessor.log_ids(index)));
    const auto is_filling = [this](ServerId id) {
      return needs_shedding(inventory_, inventory_.servers.at(id));
    };
    return std::ranges::any_of(list_member_ids(log.record), is_filling) ? LogId() : log.get_id();
  };
  stored::Volume volume;
  volume.set_id(context_.generate_id());
  volume.set_size(size);
  volume.set_segment_size(segment_size);
  for (int index = 0; index < count_volume_logs(size, segment_size, max_log_count); ++index) {
    // Only the first allocation can fail, because the servers' states do not change in between.
    ASSIGN_OR_RETURN(const LogId log_id, allocate_log(prototype, select_colocated_log(index)));
    volume.add_log_ids(log_id);
  }
  return volume;
}

Task<Result<>> LogManager::create_logs(std::vector<LogId> log_ids) {
  std::vector<Task<Result<>>> tasks;
  tasks.reserve(log_ids.size());
  for (const LogId log_id : log_ids) {
    tasks.push_back(create_log(log_id));
  }
  return run_all(std::move(tasks));
}

Task<Result<>> LogManager::create_log(LogId log_id) {
  CO_ASSIGN_OR_RETURN(Log * log, find_live_log(log_id));
  if (log->record.is_created()) {
    co_return {};
  }
  const wire::LogLayout layout = build_labeled_log_layout(inventory_, log_id);
  co_await inventory_.sync();
  const auto create = inherited_log_ids_.contains(log_id) ? repair::resume_log_creation : repair::create_log;
  CO_RETURN_IF_ERROR(co_await create(context_.clients, layout));
  CO_ASSIGN_OR_RETURN(log, find_live_log(log_id));
  inventory_.edit_record(*log)->set_is_created(true);
  co_return {};
}

Result<Log*> LogManager::find_live_log(LogId log_id) {
  const auto entry = inventory_.logs.find(log_id);
  if (entry == inventory_.logs.end() || entry->second.record.is_deleted()) {
    return make_error(ErrorCode::kNotFound, "log {} was deleted", log_id);
  }
  return &entry->second;
}

void LogManager::delete_log(LogId log_id) {
  if (const auto log = find_live_log(log_id)) {
    inventory_.edit_record(**log)->set_is_deleted(true);
    deletions_.enqueue(log_id);
  }
}

void LogManager::forget_log(LogId log_id) {
  if (find_live_log(log_id)) {
    inventory_.erase_log(log_id);
    ++forgotten_count_;
  }
}

void LogManager::forget_logs(const google::protobuf::RepeatedField<uint64_t>& log_ids) {
  for (const uint64_t log_id : log_ids) {
    forget_log(LogId(log_id));
  }
}

void LogManager::delete_volume(const stored::Volume& volume) {
  for (const LogId log_id : decode_ids<LogId>(volume.log_ids())) {
    delete_log(log_id);
  }
}

void LogManager::delete_reserved_logs(Disk& disk) {
  const auto batch = inventory_.begin_batch();
  const std::vector<LogId> log_ids = decode_ids<LogId>(disk.record.reserved_log_ids());
  if (!log_ids.empty()) {
    inventory_.edit_record(disk)->clear_reserved_log_ids();
  }
  for (const LogId log_id : log_ids) {
    if (!contains_value(disk.record.volume().log_ids(), log_id)) {
      delete_log(log_id);
    }
  }
}

void LogManager::delete_next_volume(Disk& disk) {
  if (disk.record.has_next_volume()) {
    const auto batch = inventory_.begin_batch();
    delete_volume(disk.record.next_volume());
    inventory_.edit_record(disk)->clear_next_volume();
  }
}

void LogManager::delete_disk_logs(Disk& disk) {
  delete_reserved_logs(disk);
  delete_next_volume(disk);
  delete_volume(disk.record.volume());
}

Task<Result<>> LogManager::delete_log_at_quorum(LogId log_id) {
  wire::LogLayout layout;
  Epoch final_epoch;
  // A concurrent replacement can create a quorum that the previous round has not reached.
  while (find_live_log(log_id) &&
         inventory_.logs.at(log_id).record.membership_number() != layout.membership().number()) {
    layout = build_log_layout(inventory_, log_id);
    inventory_.edit_record(inventory_.logs.at(log_id))->set_is_deletion_started(true);
    co_await inventory_.sync();
    Result<Epoch> promised_epoch = co_await repair::delete_log(context_.clients, layout);
    if (!promised_epoch) {
      if (const std::optional<Epoch> tombstone_epoch = co_await delete_remaining_replicas(log_id)) {
        promised_epoch = *tombstone_epoch;
      }
    }
    CO_RETURN_IF_ERROR(promised_epoch);
    final_epoch = std::max(final_epoch, *promised_epoch);
  }
  CO_RETURN_IF_ERROR(co_await fence_released_disks(log_id, final_epoch));
  delete_log(log_id);
  co_return {};
}

// Deletes the log on every server that is not lost, and returns the highest promised epoch of its tombstones.
// A deleted log is not repaired, so its recorded membership loses its quorum when servers are replaced or
// removed. Returns nullopt if a replica may remain, or if no server has a tombstone.
Task<std::optional<Epoch>> LogManager::delete_remaining_replicas(LogId log_id) {
  const repair::ReplicaCaller caller(context_.clients, log_id);
  std::vector<wire::StorageServer> servers;
  for (const auto& [server_id, server] : inventory_.servers) {
    if (server.is_retired() || (server.record.is_declared_lost() && !server.is_up())) {
      continue;
    }
    if (!server.is_up()) {
      co_return std::nullopt;
    }
    servers.push_back(server.get_descriptor());
  }
  const repair::ReplicaReplies replies = co_await repair::call_servers(
      std::move(servers), [&](const auto& server) { return caller.call(server, wire::kProbe); });
  const auto log = find_live_log(log_id);
  // A newer membership may list unknown servers. The replica scan adopts it.
  const auto is_inconclusive = [&](const repair::ReplicaReply& reply) {
    return !reply.response ||
           reply.response->state().membership().number() > (*log)->record.membership_number();
  };
  const auto is_tombstone = [](const auto& reply) { return reply.has_status(wire::LOG_STATUS_DELETED); };
  if (!log || std::ranges::any_of(replies, is_inconclusive) || std::ranges::none_of(replies, is_tombstone)) {
    co_return std::nullopt;
  }
  Epoch promised_epoch;
  for (const repair::ReplicaReply& reply : replies) {
    if (reply.is_missing()) {
      continue;
    }
    const auto response = co_await caller.call(reply.server, wire::kDeleteLog);
    if (!repair::check_response(reply.server, response)) {
      co_return std::nullopt;
    }
    promised_epoch = std::max(promised_epoch, Epoch(response->state().promised_epoch()));
  }
  co_return promised_epoch;
}

// A delayed command can acquire the group between the controller's acquisition and the deletion. The next
// ownership log starts empty, so it knows neither that owner's lease nor, until the owner has recovered the
// data logs, its epoch.
Task<Result<>> LogManager::fence_released_disks(LogId log_id, Epoch final_epoch) {
  const auto log = find_live_log(log_id);
  const auto group = inventory_.find_group(GroupId(log ? (*log)->record.group_id() : 0));
  if (!group) {
    co_return {};
  }
  wire::Holder holder;
  holder.set_host_name(context_.options.name);
  std::vector<Task<Result<>>> fences;
  for (const std::string& disk_name : (*group)->record.disks()) {
    const stored::Disk& disk = inventory_.disks.at(disk_name).record;
    if (disk.released_epoch() < final_epoch) {
      fences.push_back(repair::raise_promised_epoch(
          context_.clients, build_log_layout(inventory_, LogId(disk.volume().log_ids(0))), final_epoch,
          holder));
    }
  }
  if (!fences.empty()) {
    CO_RETURN_IF_ERROR(co_await run_all(std::move(fences)));
    co_await sleep_for(wire::kLeaseDuration);
    for (const std::string& disk_name : (*group)->record.disks()) {
      const auto disk = inventory_.edit_record(inventory_.disks.at(disk_name));
      disk->set_released_epoch(std::max(Epoch(disk->released_epoch()), final_epoch));
    }
  }
  co_return {};
}

Task<Result<>> LogManager::delete_replicas(LogId log_id) {
  co_await inventory_.sync();
  // retry_deletions also repeats an attempt that was running, and has since succeeded.
  const auto entry = inventory_.logs.find(log_id);
  if (entry == inventory_.logs.end() || !entry->second.record.is_deleted()) {
    co_return {};
  }
  const stored::Log& log = entry->second.record;
  std::vector<ServerId> server_ids = list_member_ids(log);
  std::ranges::copy(decode_ids<ServerId>(log.nonmember_ids()), std::back_inserter(server_ids));
  std::ranges::copy_if(decode_ids<ServerId>(log.removed_ids()), std::back_inserter(server_ids),
                       [this](ServerId server_id) { return inventory_.servers.contains(server_id); });
  std::vector<Task<Result<>>> tasks;
  for (const ServerId server_id : server_ids) {
    const StorageServer& server = inventory_.servers.at(server_id);
    if (!server.is_retired()) {
      tasks.push_back(repair::remove_replica(context_.clients, server.get_descriptor(), log_id, 0));
    }
  }
  CO_RETURN_IF_ERROR(co_await run_all(std::move(tasks)));
  inventory_.erase_log(log_id);
  co_return {};
}

Task<Result<repair::ReplicaReplies>> LogManager::probe_log(LogId log_id) {
  CO_RETURN_IF_ERROR(find_live_log(log_id));
  const wire::LogLayout layout = build_log_layout(inventory_, log_id);
  auto replies = co_await probe_layout(layout);
  // After a lossy recovery of the catalog, former members can form a quorum that lacks later records. One of
  // them has a newer membership.
  for (size_t index = 0; replies && index < replies->size(); ++index) {
    const wire::Membership& membership = (*replies)[index].response->state().membership();
    if (membership.number() <= layout.membership().number()) {
      continue;
    }
    CO_ASSIGN_OR_RETURN(Log* const log, find_live_log(log_id));
    if (membership.number() > log->record.membership_number()) {
      adopt_membership(*log, membership);
    }
    if (membership.number() > log->record.membership_number()) {
      co_return make_error(ErrorCode::kUnavailable, "log {} has an unrecorded membership: number={}", log_id,
                           membership.number());
    }
    co_return co_await probe_log(log_id);
  }
  co_return replies;
}

Task<Result<repair::ReplicaReplies>> LogManager::probe_layout(wire::LogLayout layout) const {
  const repair::ReplicaCaller caller(context_.clients, layout);
  bool is_deleted = false;
  const auto probe_replica = [&](wire::StorageServer server) -> Task<Result<wire::LogResponse>> {
    auto response = co_await caller.call(std::move(server), wire::kProbe);
    is_deleted |= response && response->status() == wire::LOG_STATUS_DELETED;
    co_return response;
  };
  auto replies = co_await repair::call_quorum(layout.membership(), probe_replica, kProbeGracePeriod);
  if (is_deleted) {
    co_return make_deletion_error(LogId(layout.log_id()));
  }
  if (replies) {
    std::erase_if(*replies, std::not_fn(&repair::ReplicaReply::is_ok));
  }
  co_return replies;
}

Result<> LogManager::set_membership(Log& log, const wire::Membership& membership) {
  std::set<ServerId> nonmember_ids(log.record.nonmember_ids().begin(), log.record.nonmember_ids().end());
  nonmember_ids.insert(log.indexed_server_ids.begin(), log.indexed_server_ids.end());
  for (const wire::StorageServer& server : wire::list_servers(membership)) {
    if (!inventory_.servers.contains(ServerId(server.server_id()))) {
      return make_error(ErrorCode::kFailedPrecondition, "server_id={:x} has not reported",
                        server.server_id());
    }
    nonmember_ids.erase(ServerId(server.server_id()));
  }
  {
    const auto record = inventory_.edit_record(log);
    record->set_membership_number(membership.number());
    record->clear_lost_member_id();
    record->mutable_nonmember_ids()->Assign(nonmember_ids.begin(), nonmember_ids.end());
    record->clear_member_ids();
    for (const wire::StorageServer& server : membership.members()) {
      record->add_member_ids(server.server_id());
    }
    record->clear_next_member_ids();
    for (const wire::StorageServer& server : membership.next_members()) {
      record->add_next_member_ids(server.server_id());
    }
  }
  layout_publisher_.publish_log(log.record);
  return {};
}

void LogManager::adopt_membership(Log& log, const wire::Membership& membership) {
  if (!wire::validate_membership(membership)) {
    return;
  }
  inventory_.add_absent_servers(membership);
  inventory_.edit_without_saving(log).set_is_created(true);
  if (set_membership(log, membership)) {
    log_warning("adopted a membership that the catalog did not record: log_id={} number={}", log.get_id(),
                membership.number());
    // If etcd is restored before a node has learned of a move, the old members may all be gone.
    if (log.record.is_catalog() && context_.catalog.is_known_to_exist()) {
      wire::CatalogWitness witness;
      *witness.mutable_layout() = build_log_layout(inventory_, log.get_id());
      context_.catalog.record_witness(witness);
    }
    request_repair_(log.get_id());
  }
}

Task<> LogManager::adopt_newer_membership(wire::LogLayout layout) {
  const auto membership = co_await repair::find_newer_membership(context_.clients, layout);
  const auto log = find_live_log(LogId(layout.log_id()));
  if (membership && log && (*log)->record.membership_number() == layout.membership().number()) {
    adopt_membership(**log, *membership);
  }
}

}  // namespace handoff::controller
