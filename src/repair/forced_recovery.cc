#include "repair/forced_recovery.h"

#include "io/combinators.h"

namespace handoff::repair {
namespace {

bool has_replica(const ReplicaReply& reply) { return reply.response && reply.response->has_state(); }

// Unlike call_quorum, it waits for every server.
Task<ReplicaReplies> call_servers(std::vector<wire::StorageServer> servers, ReplicaCall call) {
  const auto call_server = [&](wire::StorageServer server) -> Task<ReplicaReply> {
    auto response = co_await call(server);
    // An idle connection to a server that has restarted fails on its first use.
    if (!response && response.error().code == ErrorCode::kUnavailable) {
      response = co_await call(server);
    }
    co_return ReplicaReply{std::move(server), std::move(response)};
  };
  std::vector<Task<ReplicaReply>> calls;
  calls.reserve(servers.size());
  for (wire::StorageServer& server : servers) {
    calls.push_back(call_server(std::move(server)));
  }
  co_return co_await collect_results(std::move(calls));
}

Task<Result<>> copy_from_source(const ReplicaCaller& caller, ReplicaReply target, ReplicaReply source) {
  if (target.get_last_position() >= source.get_last_position()) {
    co_return {};
  }
  // Only here does a quarantined replica count as a source.
  source.response->set_status(wire::LOG_STATUS_OK);
  co_return co_await caller.catch_up_replica(target.server, ReplicaReplies(1, source));
}

}  // namespace

bool Survey::has_quorum(const wire::Membership& membership) const {
  return wire::has_quorum(membership,
                          [&](const auto& server) { return find_reply(replies, server).is_ok(); });
}

bool Survey::has_trusted_quorum(const wire::Membership& membership) const {
  return wire::has_trusted_quorum(
      membership, [&](const auto& server) { return find_reply(replies, server).get_contribution(); });
}

const ReplicaReply* Survey::find_source() const {
  const auto best = std::ranges::max_element(replies, {}, [](const ReplicaReply& reply) {
    return std::tuple(has_replica(reply), has_replica(reply) ? reply.get_last_position() : wire::Position(),
                      reply.is_ok());
  });
  return best != replies.end() && has_replica(*best) ? &*best : nullptr;
}

Task<Result<Survey>> survey_replicas(rpc::ClientPool& pool, wire::LogLayout log) {
  const ReplicaCaller caller(pool, log);
  Survey survey{co_await call_servers(wire::list_servers(log.membership()),
                                      [&](const auto& server) { return caller.call(server, wire::kProbe); })};
  CO_RETURN_IF_ERROR(check_layout_is_current(log, survey.replies));
  co_return std::move(survey);
}

Task<Result<>> force_recovery(rpc::ClientPool& pool, wire::LogLayout log, ForcedRecovery recovery,
                              StoreMembership store_membership) {
  const ReplicaCaller caller(pool, log);
  wire::Membership membership;
  // A host that sees a number skipped forgets the acknowledgements that it has collected.
  membership.set_number(log.membership().number() + 2);
  membership.mutable_members()->Add(recovery.members.begin(), recovery.members.end());
  CO_RETURN_IF_ERROR(wire::validate_membership(membership));

  // The learners of an interrupted recovery become members here, so that they can be the source.
  const auto prepare_replica = [&](wire::StorageServer server) -> Task<Result<wire::LogResponse>> {
    CO_RETURN_IF_ERROR(co_await caller.create_replica(server, log.membership()));
    co_return co_await caller.set_membership(server, log.membership(), recovery.promised_epoch);
  };
  Survey survey{co_await call_servers(recovery.members, prepare_replica)};
  CO_RETURN_IF_ERROR(check_layout_is_current(log, survey.replies));
  const ReplicaReplies replies = survey.replies;
  std::erase_if(survey.replies, std::not_fn(has_replica));
  if (2 * survey.replies.size() <= recovery.members.size()) {
    co_return make_quorum_error(membership, replies);
  }
  const ReplicaReply source = *survey.find_source();
  if (source.get_last_position() < recovery.minimum) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the most advanced replica no longer answers: log_id={} sequence={}", log.log_id(),
                         recovery.minimum.sequence);
  }
  std::vector<Task<Result<>>> copies;
  for (const ReplicaReply& reply : survey.replies) {
    recovery.promised_epoch = std::max(recovery.promised_epoch, reply.response->state().promised_epoch());
    copies.push_back(copy_from_source(caller, reply, source));
  }
  CO_RETURN_IF_ERROR(co_await run_all(std::move(copies)));

  CO_RETURN_IF_ERROR(co_await store_membership(membership));
  for (const ReplicaReply& reply : survey.replies) {
    wire::SetMembershipRequest request;
    *request.mutable_membership() = membership;
    request.set_promised_epoch(recovery.promised_epoch);
    wire::Reinstatement& reinstatement = *request.mutable_reinstatement();
    reinstatement.set_start_id(reply.response->stamp().start_id());
    reinstatement.set_ends_quarantine(true);
    *reinstatement.mutable_minimum() = source.response->state().last();
    CO_RETURN_IF_ERROR(
        check_response(reply.server, co_await caller.call(reply.server, wire::kSetMembership, request)));
  }
  co_return {};
}

}  // namespace handoff::repair
