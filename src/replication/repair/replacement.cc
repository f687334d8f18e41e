// The steps of "Membership changes" in docs/internals/protocol.md.

#include "base/common/log.h"
#include "base/io/combinators.h"
#include "replication/repair/forced_recovery.h"
#include "replication/repair/repair.h"
#include "replication/repair/replica_calls.h"

namespace handoff::repair {
namespace {

using ServerList = google::protobuf::RepeatedPtrField<wire::StorageServer>;

constexpr Duration kReplacementGracePeriod = 100ms;
constexpr Duration kRestartTimeout = 15s;
constexpr Duration kRetryInterval = 1s;

wire::Membership make_membership(uint64_t number, const ServerList& members) {
  wire::Membership membership;
  membership.set_number(number);
  *membership.mutable_members() = members;
  return membership;
}

Result<wire::Membership> make_joint_membership(const wire::LogLayout& log, ServerId old_server_id,
                                               const wire::StorageServer& new_server) {
  const wire::Membership& current = log.membership();
  if (!current.next_members().empty() || !wire::contains_server(current.members(), old_server_id) ||
      wire::contains_server(current.members(), ServerId(new_server.server_id()))) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the membership must not be joint, and must list only the old server: log_id={} "
                      "membership_number={} old_server_id={:x} new_server_id={:x}",
                      log.log_id(), current.number(), old_server_id, new_server.server_id());
  }
  wire::Membership joint = make_membership(current.number() + 1, current.members());
  for (const wire::StorageServer& member : current.members()) {
    *joint.add_next_members() = member.server_id() == old_server_id ? new_server : member;
  }
  RETURN_IF_ERROR(wire::validate_membership(joint));
  return joint;
}

// Sets `membership` on a majority of `servers`.
Task<Result<ReplicaReplies>> distribute_membership(const ReplicaCaller& caller, const ServerList& servers,
                                                   const wire::Membership& membership,
                                                   Epoch promised_epoch = Epoch()) {
  return call_quorum(
      make_membership(membership.number(), servers),
      [&caller, membership, promised_epoch](const auto& server) {
        return caller.set_membership(server, membership, promised_epoch);
      },
      kReplacementGracePeriod);
}

// A replica that remains is an orphan, which the controller finds with list_logs.
Task<> try_remove_replica(rpc::ClientPool& pool, wire::StorageServer server, wire::LogLayout log) {
  const Result<> result = co_await run_with_timeout(retire_replica(pool, log, server),
                                                    5 * kReplacementGracePeriod, "replica removal");
  if (!result) {
    log_debug("replica was not removed: log_id={} error={}", log.log_id(), result.error().message);
  }
}

// Returns true if `server` answers from another start than start_id, within kRestartTimeout.
Task<bool> wait_for_restart(const ReplicaCaller& caller, wire::StorageServer server, StartId start_id) {
  for (const TimePoint deadline = get_time() + kRestartTimeout; get_time() < deadline;
       co_await sleep_for(kReplacementGracePeriod)) {
    const auto response = co_await caller.call(server, wire::kProbe);
    if (response || !is_transient(response.error())) {
      co_return response && response->stamp().start_id() != start_id;
    }
  }
  co_return false;
}

// A learner continues from its cursor if it or its source restarts. After a failure, a copy that has grown
// is resumed for kRestartTimeout.
Task<Result<>> prepare_learner(rpc::ClientPool& pool, wire::LogLayout log, wire::StorageServer learner) {
  const ReplicaCaller caller(pool, log);
  const wire::Membership& membership = log.membership();
  Result<wire::LogResponse> created = co_await caller.create_replica(learner, membership);
  CO_RETURN_IF_ERROR(check_response(learner, created));
  uint64_t copied_bytes = 0;
  TimePoint deadline = TimePoint::min();
  while (true) {
    const auto sources = co_await caller.probe_members(membership, kReplacementGracePeriod);
    CO_RETURN_IF_ERROR(check_layout_is_current(log, sources.value_or(ReplicaReplies())));
    Result<> result =
        sources ? co_await caller.catch_up_replica(learner, *sources) : Failure(sources.error());
    if (result) {
      co_return {};
    }
    if (co_await wait_for_restart(caller, learner, StartId(created->stamp().start_id()))) {
      created = co_await caller.create_replica(learner, membership);
      CO_RETURN_IF_ERROR(check_response(learner, created));
      continue;
    }
    if (const uint64_t live_bytes = co_await fetch_live_bytes(pool, learner, LogId(log.log_id()));
        live_bytes > copied_bytes) {
      copied_bytes = live_bytes;
      deadline = get_time() + kRestartTimeout;
    }
    if (get_time() >= deadline) {
      co_return result;
    }
    co_await sleep_for(kRetryInterval);
  }
}

// Whether the log has no quorum, so that a forced recovery may need what `learner` has copied.
Task<bool> may_have_last_copy(rpc::ClientPool& pool, wire::LogLayout log, wire::StorageServer learner) {
  const ReplicaCaller caller(pool, log);
  const ReplicaReply reply{learner, co_await caller.call(learner, wire::kProbe)};
  if (!co_await has_copied_data(pool, LogId(log.log_id()), reply)) {
    co_return false;
  }
  co_return !co_await caller.probe_members(log.membership(), kReplacementGracePeriod);
}

// It skips the members that are absent, because a learner that waited for one could fill its server.
Task<Result<>> recover_sectors_from_learner(const ReplicaCaller& caller, const wire::Membership& membership,
                                            wire::StorageServer learner) {
  const ReplicaReplies replies = co_await caller.probe_servers(membership);
  for (const ReplicaReply& reply : replies) {
    if (!reply.is_ok()) {
      continue;
    }
    CO_RETURN_IF_ERROR(
        co_await caller.recover_lost_extents(reply.server, learner, /*should_read_data=*/false));
  }
  co_return {};
}

// Gives `server` the joint membership, and the highest epoch and position of the old quorum.
Task<Result<wire::LogResponse>> update_next_member(const ReplicaCaller& caller, const wire::Membership& joint,
                                                   const ReplicaReplies& old_replies,
                                                   wire::StorageServer server) {
  ReplicaReply reply{server,
                     co_await caller.set_membership(server, joint, get_max_promised_epoch(old_replies))};
  while (reply.is_ok() && reply.get_last_position() < get_most_advanced_position(old_replies)) {
    const Result<> result = co_await caller.catch_up_replica(server, old_replies);
    if (result) {
      break;
    }
    // The server now accepts the owner's appends, and each that it applies fails a running transfer.
    const wire::Position previous = reply.get_last_position();
    reply.response = co_await caller.call(server, wire::kProbe);
    if (!reply.is_ok() || reply.get_last_position() <= previous) {
      co_return Failure(result.error());
    }
  }
  co_return std::move(reply.response);
}

// Updates every added server, and then a majority of next_members.
Task<Result<>> update_next_members(const ReplicaCaller& caller, wire::Membership joint,
                                   ReplicaReplies old_replies) {
  const auto update_member = [&](const wire::StorageServer& server) {
    return update_next_member(caller, joint, old_replies, server);
  };
  for (const wire::StorageServer& server : joint.next_members()) {
    if (!wire::contains_server(joint.members(), ServerId(server.server_id()))) {
      CO_RETURN_IF_ERROR(check_response(server, co_await update_member(server)));
    }
  }
  CO_RETURN_IF_ERROR(co_await call_quorum(make_membership(joint.number(), joint.next_members()),
                                          update_member, kReplacementGracePeriod));
  co_return {};
}

}  // namespace

Task<Result<>> retire_replica(rpc::ClientPool& pool, wire::LogLayout log, wire::StorageServer server,
                              ServerId lost_member_id) {
  const ReplicaCaller caller(pool, log);
  CO_ASSIGN_OR_RETURN(const wire::LogResponse probe, co_await caller.call(server, wire::kProbe));
  const wire::Membership& former = probe.state().membership();
  const bool was_member = wire::contains_server(former.members(), ServerId(server.server_id())) ||
                          wire::contains_server(former.next_members(), ServerId(server.server_id()));
  const bool blocks_rebuild = lost_member_id != 0 && probe.status() == wire::LOG_STATUS_QUARANTINED;
  // A sector that had no intact copy when a member joined is a lost extent there.
  for (const wire::StorageServer& member : log.membership().members()) {
    const bool should_recover_sectors =
        blocks_rebuild ? member.server_id() != lost_member_id
                       : !wire::contains_server(former.members(), ServerId(member.server_id()));
    if (was_member && should_recover_sectors) {
      CO_RETURN_IF_ERROR(co_await caller.recover_lost_extents(member, server, /*should_read_data=*/false));
      // The absent successor has lost extents where the others have corrupt blocks, which no index shows.
      if (blocks_rebuild) {
        CO_RETURN_IF_ERROR(co_await caller.recover_lost_extents(member, server, /*should_read_data=*/true));
      }
    }
  }
  if (!wire::contains_server(former.members(), ServerId(server.server_id())) &&
      probe.state().last().sequence() > 0) {
    CO_RETURN_IF_ERROR(co_await recover_sectors_from_learner(caller, log.membership(), server));
  }
  co_return co_await remove_replica(pool, server, LogId(log.log_id()), log.membership().number(),
                                    caller.find_recovered_position(server));
}

Task<std::optional<wire::Membership>> find_newer_membership(rpc::ClientPool& pool, wire::LogLayout log) {
  const ReplicaCaller caller(pool, log);
  const wire::Membership& recorded = log.membership();
  const ReplicaReplies replies = co_await caller.probe_servers(recorded);
  const auto have_same_next_members = [](const wire::Membership& left, const wire::Membership& right) {
    constexpr auto kGetId = &wire::StorageServer::server_id;
    return left.number() == right.number() &&
           std::ranges::equal(left.next_members(), right.next_members(), {}, kGetId, kGetId);
  };
  for (const ReplicaReply& reply : replies) {
    if (!reply.has_replica()) {
      continue;
    }
    const wire::Membership& found = reply.response->state().membership();
    const auto has_found_membership = [&](const wire::StorageServer& server) {
      const ReplicaReply& other = find_reply(replies, server);
      return other.has_replica() && have_same_next_members(other.response->state().membership(), found);
    };
    // A joint membership that a majority of the old members rejects has never had a quorum.
    if (found.number() > recorded.number() ||
        (found.number() == recorded.number() && !have_same_next_members(found, recorded) &&
         wire::has_quorum(make_membership(recorded.number(), recorded.members()), has_found_membership))) {
      co_return found;
    }
  }
  co_return std::nullopt;
}

Task<Result<wire::Membership>> replace_member(rpc::ClientPool& pool, wire::LogLayout log,
                                              ServerId old_server_id, wire::StorageServer new_server,
                                              StoreMembership store_membership,
                                              std::function<Task<Result<>>()> recover_sectors,
                                              ReadEvidence read_evidence) {
  CO_ASSIGN_OR_RETURN(const wire::Membership joint, make_joint_membership(log, old_server_id, new_server));
  if (Result<> prepared = co_await prepare_learner(pool, log, new_server); !prepared) {
    if (!co_await may_have_last_copy(pool, log, new_server) &&
        (!recover_sectors || co_await recover_sectors())) {
      co_await try_remove_replica(pool, new_server, log);
    }
    co_return Failure(std::move(prepared.error()));
  }
  // A joint membership that cannot end would make every election wait for the learner too.
  const ReplicaCaller caller(pool, log);
  const auto probe_member = [&](const auto& server) { return caller.call(server, wire::kProbe); };
  CO_RETURN_IF_ERROR(co_await call_trusted_quorum(log, log.membership(), probe_member,
                                                  kReplacementGracePeriod, read_evidence));
  CO_RETURN_IF_ERROR(co_await store_membership(joint));
  *log.mutable_membership() = joint;
  CO_ASSIGN_OR_RETURN(wire::Membership successor,
                      co_await finish_replacement(pool, log, store_membership, read_evidence));
  if (!wire::contains_server(successor.members(), ServerId(new_server.server_id()))) {
    co_return make_error(ErrorCode::kUnavailable,
                         "replacement was rolled back: log_id={} new_server={} membership_number={}",
                         log.log_id(), new_server.name(), successor.number());
  }
  co_return std::move(successor);
}

Task<Result<wire::Membership>> finish_replacement(rpc::ClientPool& pool, wire::LogLayout log,
                                                  StoreMembership store_membership,
                                                  ReadEvidence read_evidence) {
  const wire::Membership& joint = log.membership();
  if (joint.next_members().empty()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "membership is not joint: log_id={} membership_number={}", log.log_id(),
                         joint.number());
  }
  const ReplicaCaller caller(pool, log);
  auto distributed = co_await distribute_membership(caller, joint.members(), joint);
  if (!distributed) {
    // The quorum may need a member that missed the creation of the log.
    std::ignore = co_await call_quorum(
        make_membership(joint.number(), joint.members()),
        [&](const auto& server) { return caller.create_replica(server, joint); }, kReplacementGracePeriod);
    distributed = co_await distribute_membership(caller, joint.members(), joint);
  }
  CO_RETURN_IF_ERROR(distributed);
  // Only a second round decides. A rollback can erase the first adoption of a round before the second is
  // made, so that the owner finds neither, confirms that replica, and commits under the old membership.
  const auto set_joint = [&](const auto& server) { return caller.set_membership(server, joint); };
  CO_ASSIGN_OR_RETURN(const auto old_replies,
                      co_await call_trusted_quorum(log, make_membership(joint.number(), joint.members()),
                                                   set_joint, kReplacementGracePeriod, read_evidence));

  // A rollback needs no copy: every quorum of the joint membership includes a majority of the old members.
  const Result<> updated = co_await update_next_members(caller, joint, old_replies);
  if (!updated) {
    log_warning("rolling back a replacement: log_id={} error={}", log.log_id(), updated.error().message);
  }
  wire::Membership successor =
      make_membership(joint.number() + 1, updated ? joint.next_members() : joint.members());
  CO_RETURN_IF_ERROR(co_await store_membership(successor));

  // If this fails, synchronize_log sets the membership later. A revert may have made the new member a
  // learner again, so the promise is repeated.
  if (co_await distribute_membership(caller, successor.members(), successor,
                                     updated ? get_max_promised_epoch(old_replies) : Epoch())) {
    wire::LogLayout successor_log = log;
    *successor_log.mutable_membership() = successor;
    for (const wire::StorageServer& server : wire::list_servers(joint)) {
      if (!wire::contains_server(successor.members(), ServerId(server.server_id()))) {
        co_await try_remove_replica(pool, server, successor_log);
      }
    }
  }
  co_return std::move(successor);
}

}  // namespace handoff::repair
