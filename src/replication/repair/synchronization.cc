#include "base/common/log.h"
#include "base/io/combinators.h"
#include "replication/repair/repair.h"
#include "replication/repair/replica_calls.h"

namespace handoff::repair {
namespace {

// Also the time that a replica gets to receive the records that are in flight, before it counts as lagging.
constexpr Duration kLagGracePeriod = 250ms;

// Returns whether the replica had to catch up. Sets `reply` to its latest response.
Task<Result<bool>> synchronize_replica(const ReplicaCaller& caller, const wire::Membership& membership,
                                       const ReplicaReplies& replies, ReplicaReply& reply, bool should_copy) {
  // A virtual server that was reverted to before it became a member has lost its copy of the promise.
  const bool needs_promise = reply.has_status(wire::LOG_STATUS_UNKNOWN_LOG) &&
                             reply.response->stamp().platform() != wire::PLATFORM_PHYSICAL;
  if (reply.is_missing()) {
    reply.response = co_await caller.create_replica(reply.server, membership);
  }
  // A forced recovery that was interrupted can leave a member that is still a learner.
  if ((reply.is_ok() || reply.has_status(wire::LOG_STATUS_UNKNOWN_LOG)) &&
      (needs_promise ||
       reply.response->state().membership().SerializeAsString() != membership.SerializeAsString())) {
    reply.response = co_await caller.set_membership(
        reply.server, membership, needs_promise ? get_max_promised_epoch(replies) : Epoch());
  }
  const wire::Position target = get_most_advanced_position(replies);
  if (reply.is_ok() && reply.get_last_position() < target) {
    co_await sleep_for(kLagGracePeriod);
    reply.response = co_await caller.call(reply.server, wire::kProbe);
  }
  CO_RETURN_IF_ERROR(check_response(reply.server, reply.response));
  const bool is_behind = reply.get_last_position() < target;
  if (is_behind && !should_copy) {
    co_return make_error(ErrorCode::kUnavailable, "the replica on {} is behind", reply.server.name());
  }
  if (is_behind) {
    // Without the third member, the records that this one lacks have a single reachable copy.
    const bool is_urgent = !std::ranges::all_of(replies, &ReplicaReply::is_ok_or_missing);
    CO_RETURN_IF_ERROR(co_await caller.catch_up_replica(
        reply.server, replies, is_urgent ? wire::CATCH_UP_URGENCY_WRITEBACK : wire::CATCH_UP_URGENCY_NONE));
  }
  if (reply.get_contribution() < wire::Contribution::kVirtualVote) {
    co_return make_error(ErrorCode::kUnavailable, "the replica on {} is unconfirmed", reply.server.name());
  }
  co_return is_behind;
}

}  // namespace

Task<Result<SynchronizationReport>> synchronize_log(rpc::ClientPool& pool, wire::LogLayout log,
                                                    bool should_copy) {
  if (!log.membership().next_members().empty()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "a replacement is unfinished: log_id={} membership_number={}", log.log_id(),
                         log.membership().number());
  }
  const ReplicaCaller caller(pool, log);
  // A log that was created on two members may have lost one of them before the third has a replica.
  const auto probe_member = [&](const auto& server) { return caller.call(server, wire::kProbe); };
  CO_ASSIGN_OR_RETURN(
      const auto replies,
      co_await call_quorum(log.membership(), probe_member, kLagGracePeriod, &ReplicaReply::is_ok_or_missing));
  CO_RETURN_IF_ERROR(check_layout_is_current(log, replies));
  std::vector<Task<Result<bool>>> synchronizations;
  ReplicaReplies latest_replies = replies;
  wire::Position committed;
  for (ReplicaReply& reply : latest_replies) {
    if (reply.is_ok()) {
      committed = std::max(committed, wire::decode_position(reply.response->state().committed()));
    }
    synchronizations.push_back(synchronize_replica(caller, log.membership(), replies, reply, should_copy));
  }
  const std::vector<Result<bool>> results = co_await collect_results(std::move(synchronizations));
  SynchronizationReport report;
  for (size_t index = 0; index < replies.size(); ++index) {
    const ReplicaReply& reply = latest_replies[index];
    const Result<bool>& has_copied = results[index];
    if (has_copied) {
      report.current_server_ids.push_back(ServerId(reply.server.server_id()));
      report.catch_up_count += *has_copied ? 1 : 0;
    } else {
      log_debug("replica was not synchronized: log_id={} error={}", log.log_id(), has_copied.error().message);
      report.failed_server_ids.push_back(ServerId(reply.server.server_id()));
      if (!reply.response && reply.response.error().code == ErrorCode::kTimeout) {
        report.unresponsive_server_ids.emplace_back(reply.server.server_id());
      } else if (reply.get_contribution() >= wire::Contribution::kVirtualVote &&
                 reply.get_last_position() >= committed) {
        report.available_server_ids.emplace_back(reply.server.server_id());
      }
    }
  }
  co_return std::move(report);
}

}  // namespace handoff::repair
