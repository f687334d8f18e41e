// The steps of "Reinstatement" in docs/concepts/quarantine.md.

#include "replication/repair/reinstatement.h"

#include "base/common/guards.h"
#include "base/common/log.h"
#include "base/io/combinators.h"
#include "replication/repair/replica_calls.h"

namespace handoff::repair {
namespace {

constexpr Duration kReplyTimeout = 1s;

bool is_quarantined(const ReplicaReply& reply) { return reply.has_status(wire::LOG_STATUS_QUARANTINED); }

bool is_untrusted(const ReplicaReply& reply) {
  return is_quarantined(reply) ||
         (reply.is_ok() && reply.response->state().trust() != wire::REPLICA_TRUST_CONFIRMED);
}

class Reinstatement {
 public:
  Reinstatement(rpc::ClientPool& pool, wire::LogLayout log, ReinstatementOptions options)
      : caller_(pool, log), log_(std::move(log)), options_(std::move(options)) {
    caller_.skip_servers(options_.down_ids);
  }

  Task<Result<>> run(StoreMembership store_membership) {
    wire::Membership& membership = *log_.mutable_membership();
    const ReplicaCall probe_member = [this](const auto& server) {
      return caller_.call(server, wire::kProbe);
    };
    ReplicaReplies replies = co_await call_members(probe_member);
    // The other steps of a repair report a log that was deleted or reconfigured.
    if (std::ranges::any_of(replies, std::bind_front(&Reinstatement::shows_outdated_layout, this))) {
      co_return {};
    }
    co_await restore_missing_members(replies);
    if (std::ranges::none_of(replies, is_untrusted)) {
      co_return {};
    }
    CO_RETURN_IF_ERROR(co_await check_quorum(replies, probe_member));
    // The bulk of a copy comes first, so that one that keeps failing does not keep changing the membership.
    ReplicaReplies probes;
    Result<> copied;
    for (const ReplicaReply& reply : replies) {
      // A catch-up would drop the tail of a replica that has yet to learn of a forced recovery.
      if (!is_untrusted(reply) ||
          (has_missed_membership(reply) && caller_.find_recovered_position(reply.server)) ||
          (!options_.should_copy && reply.get_last_position() < get_most_advanced_position(replies))) {
        continue;
      }
      copied = co_await catch_up_replica(reply, replies);
      if (copied) {
        probes.push_back(reply);
      }
    }
    if (probes.empty()) {
      co_return copied;
    }

    // A host that sees a number skipped forgets the acknowledgements that it has collected. One of those may
    // be for a record that the replica has lost, and that no other member has received yet.
    if (is_guard_enabled("reinstatement_membership")) {
      membership.set_number(membership.number() + 2);
      CO_RETURN_IF_ERROR(co_await store_membership(membership));
    }
    const ReplicaCall set_membership = [&](wire::StorageServer server) -> Task<Result<wire::LogResponse>> {
      // Only a replacement may make a learner vote, because it first copies the promised epoch.
      const ReplicaReply& probe = find_reply(replies, server);
      if (probe.get_contribution() == wire::Contribution::kNone) {
        co_return probe.response;
      }
      co_return co_await caller_.set_membership(server, membership);
    };
    ReplicaReplies sources = co_await call_members(set_membership);
    CO_RETURN_IF_ERROR(co_await check_quorum(sources, set_membership));
    // Each request names the state from before the new number. `sources` may predate a later loss.
    std::vector<Task<Result<>>> reinstatements;
    for (const ReplicaReply& probe : probes) {
      reinstatements.push_back(reinstate_replica(probe, sources));
    }
    co_return co_await run_all(std::move(reinstatements));
  }

 private:
  Task<ReplicaReplies> call_members(ReplicaCall call) const {
    const auto call_member = [&](wire::StorageServer server) -> Task<ReplicaReply> {
      auto response = co_await run_with_timeout(call(server), kReplyTimeout, "the request");
      co_return ReplicaReply{std::move(server), std::move(response)};
    };
    std::vector<Task<ReplicaReply>> calls;
    for (wire::StorageServer& server : wire::list_servers(log_.membership())) {
      calls.push_back(call_member(std::move(server)));
    }
    co_return co_await collect_results(std::move(calls));
  }

  bool shows_outdated_layout(const ReplicaReply& reply) const {
    return reply.has_status(wire::LOG_STATUS_DELETED) ||
           (reply.response && reply.response->state().membership().number() > log_.membership().number());
  }

  bool has_missed_membership(const ReplicaReply& reply) const {
    return reply.is_ok() && reply.response->state().membership().number() < log_.membership().number();
  }

  // A shard that may have lost state creates the replica as an untrusted one.
  Task<> restore_missing_members(ReplicaReplies& replies) const {
    const bool is_joint = !log_.membership().next_members().empty();
    const bool has_replica = std::ranges::any_of(replies, [](const auto& reply) { return reply.is_ok(); });
    for (ReplicaReply& reply : replies) {
      if (has_replica && reply.is_missing()) {
        reply.response = co_await caller_.create_replica(reply.server, log_.membership());
      } else if ((reply.has_status(wire::LOG_STATUS_UNKNOWN_LOG) || has_missed_membership(reply)) &&
                 !is_joint && reply.response->state().trust() != wire::REPLICA_TRUST_CONFIRMED) {
        // A rollback has made the member a learner again, or it was down during a change. Its owner can
        // confirm it only under this membership, and the log may have no trusted quorum until then.
        reply.response = co_await caller_.set_membership(reply.server, log_.membership());
      }
    }
  }

  // If virtual votes need the owner's evidence, it repeats `call`, because `replies` must be newer than that.
  Task<Result<>> check_quorum(ReplicaReplies& replies, ReplicaCall call) const {
    // Every quorum of a joint membership includes a majority of the old members.
    wire::Membership old_membership = log_.membership();
    old_membership.clear_next_members();
    wire::QuorumEvidence evidence = wire::get_quorum_evidence(log_);
    if (options_.read_evidence && !has_trusted_quorum(old_membership, replies, evidence) &&
        has_trusted_quorum(old_membership, replies, wire::assume_no_revert())) {
      evidence = co_await options_.read_evidence(log_);
      replies = co_await call_members(std::move(call));
    }
    if (has_trusted_quorum(old_membership, replies, evidence)) {
      co_return {};
    }
    co_return make_quorum_error(log_.membership(), replies);
  }

  Task<Result<>> catch_up_replica(const ReplicaReply& reply, const ReplicaReplies& replies) const {
    if (!reply.response) {
      co_return check_response(reply.server, reply.response);
    }
    if (reply.get_last_position() >= get_most_advanced_position(replies)) {
      co_return {};
    }
    co_return co_await caller_.catch_up_replica(reply.server, replies);
  }

  Task<Result<>> reinstate_replica(const ReplicaReply& reply, const ReplicaReplies& replies) const {
    CO_RETURN_IF_ERROR(co_await catch_up_replica(find_reply(replies, reply.server), replies));
    wire::SetMembershipRequest request;
    *request.mutable_membership() = log_.membership();
    request.set_promised_epoch(get_max_promised_epoch(replies));
    request.mutable_reinstatement()->set_start_id(reply.response->stamp().start_id());
    request.mutable_reinstatement()->set_ends_quarantine(is_quarantined(reply));
    *request.mutable_reinstatement()->mutable_minimum() =
        wire::encode_position(get_most_advanced_position(replies));
    CO_RETURN_IF_ERROR(
        check_response(reply.server, co_await caller_.call(reply.server, wire::kSetMembership, request)));
    if (is_quarantined(reply)) {
      log_info("replica was reinstated: log_id={} server={}", log_.log_id(), reply.server.name());
    }
    co_return {};
  }

  ReplicaCaller caller_;
  wire::LogLayout log_;
  const ReinstatementOptions options_;
};

}  // namespace

Task<Result<>> reinstate_replicas(rpc::ClientPool& pool, wire::LogLayout log,
                                  StoreMembership store_membership, ReinstatementOptions options) {
  Reinstatement reinstatement(pool, std::move(log), std::move(options));
  co_return co_await reinstatement.run(std::move(store_membership));
}

}  // namespace handoff::repair
