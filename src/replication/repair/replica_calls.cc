#include "replication/repair/replica_calls.h"

#include "base/io/combinators.h"
#include "protocol/methods/repair_methods.h"
#include "protocol/ownership.pb.h"
#include "storage_client/quorum_call.h"

namespace handoff::repair {
namespace {

constexpr Duration kSectorRecoveryTimeout = 60s;

template <typename Predicate>
bool has_reply_quorum(const wire::Membership& membership, const ReplicaReplies& replies, Predicate predicate,
                      const wire::QuorumEvidence& evidence = wire::assume_no_revert()) {
  const auto get_contribution = [&](const wire::StorageServer& server) {
    const auto reply = std::ranges::find(replies, server.server_id(),
                                         [](const ReplicaReply& other) { return other.server.server_id(); });
    const bool is_vote = reply != replies.end() && std::invoke(predicate, *reply);
    return evidence.get_contribution(
        server, is_vote ? wire::get_vote_contribution(*reply->response) : wire::Contribution::kNone);
  };
  return wire::has_trusted_quorum(
      membership, get_contribution,
      evidence.get_reached_end(get_most_advanced_position(replies), get_max_promised_epoch(replies)));
}

}  // namespace

wire::Contribution ReplicaReply::get_contribution() const {
  if (is_ok()) {
    return wire::get_vote_contribution(*response);
  }
  return has_status(wire::LOG_STATUS_QUARANTINED) ? wire::Contribution::kAbstention
                                                  : wire::Contribution::kNone;
}

bool has_trusted_quorum(const wire::Membership& membership, const ReplicaReplies& replies,
                        const wire::QuorumEvidence& evidence) {
  return has_reply_quorum(membership, replies, &ReplicaReply::is_ok, evidence);
}

bool has_trusted_quorum(const wire::LogLayout& log, const ReplicaReplies& replies) {
  return has_trusted_quorum(log.membership(), replies, wire::get_quorum_evidence(log));
}

Failure make_quorum_error(const wire::Membership& membership, const ReplicaReplies& replies) {
  std::string causes;
  for (const ReplicaReply& reply : replies) {
    causes += storage_client::describe_missing_vote(reply.server, reply.response);
  }
  return make_error(ErrorCode::kUnavailable, "no quorum of replicas: membership_number={}{}",
                    membership.number(), causes);
}

Task<Result<ReplicaReplies>> call_quorum(wire::Membership membership, ReplicaCall call, Duration grace_period,
                                         bool (ReplicaReply::*is_counted)() const,
                                         wire::QuorumEvidence evidence) {
  CO_RETURN_IF_ERROR(wire::validate_membership(membership));
  ReplicaReplies replies;
  for (wire::StorageServer& server : wire::list_servers(membership)) {
    replies.push_back({std::move(server), make_error(ErrorCode::kTimeout, "no response")});
  }
  const auto call_server = [&](const wire::StorageServer& server) -> Task<> {
    const size_t index = &find_reply(replies, server) - replies.data();
    replies[index].response = co_await call(server);
  };
  co_await storage_client::call_until_decided(
      membership, call_server, [&](const auto& /*pending_server_ids*/) {
        return has_reply_quorum(membership, replies, is_counted, evidence) ? std::optional(grace_period)
                                                                           : std::nullopt;
      });
  if (!has_reply_quorum(membership, replies, is_counted, evidence)) {
    co_return make_quorum_error(membership, replies);
  }
  co_return std::move(replies);
}

Task<Result<ReplicaReplies>> call_trusted_quorum(wire::LogLayout log, wire::Membership voters,
                                                 ReplicaCall call, Duration grace_period,
                                                 ReadEvidence read_evidence) {
  CO_ASSIGN_OR_RETURN(ReplicaReplies replies, co_await call_quorum(voters, call, grace_period));
  if (has_trusted_quorum(voters, replies, {})) {
    co_return std::move(replies);
  }
  // The replies must be newer than the evidence, because a running owner moves the end.
  wire::QuorumEvidence evidence = wire::get_quorum_evidence(log);
  if (read_evidence) {
    evidence = co_await read_evidence(std::move(log));
  }
  co_return co_await call_quorum(std::move(voters), std::move(call), grace_period, &ReplicaReply::is_ok,
                                 std::move(evidence));
}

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

Result<> check_response(const wire::StorageServer& server, const Result<wire::LogResponse>& response) {
  if (!response) {
    return make_error(response.error().code, "{}: {}", server.name(), response.error().message);
  }
  if (response->status() != wire::LOG_STATUS_OK) {
    return make_error(ErrorCode::kFailedPrecondition, "{}: {}", server.name(),
                      wire::LogStatus_Name(response->status()));
  }
  return {};
}

Epoch get_max_promised_epoch(const ReplicaReplies& replies) {
  Epoch epoch;
  for (const ReplicaReply& reply : replies) {
    if (reply.is_ok()) {
      epoch = std::max(epoch, Epoch(reply.response->state().promised_epoch()));
    }
  }
  return epoch;
}

Result<> check_layout_is_current(const wire::LogLayout& log, const ReplicaReplies& replies) {
  for (const ReplicaReply& reply : replies) {
    if (reply.has_status(wire::LOG_STATUS_DELETED) ||
        (reply.response && reply.response->state().membership().number() > log.membership().number())) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "log was deleted or reconfigured: log_id={} membership_number={} server={}",
                        log.log_id(), log.membership().number(), reply.server.name());
    }
  }
  return {};
}

const ReplicaReply& find_reply(const ReplicaReplies& replies, const wire::StorageServer& server) {
  return *std::ranges::find(replies, server.server_id(),
                            [](const auto& reply) { return reply.server.server_id(); });
}

wire::Position get_most_advanced_position(const ReplicaReplies& replies) {
  wire::Position position;
  for (const ReplicaReply& reply : replies) {
    if (reply.is_ok()) {
      position = std::max(position, reply.get_last_position());
    }
  }
  return position;
}

bool ends_with_detachment(const ReplicaReplies& replies) {
  const wire::Position position = get_most_advanced_position(replies);
  return std::ranges::any_of(replies, [&](const ReplicaReply& reply) {
    wire::OwnershipRecord record;
    return reply.is_ok() && reply.get_last_position() == position &&
           record.ParseFromString(reply.response->state().metadata()) && record.epoch() != 0 &&
           record.state() == wire::OWNERSHIP_STATE_DETACHED;
  });
}

wire::Position infer_committed_position(const wire::Membership& membership, const ReplicaReplies& replies) {
  wire::Position committed;
  for (const ReplicaReply& candidate : replies) {
    if (!candidate.is_ok()) {
      continue;
    }
    committed = std::max(committed, wire::decode_position(candidate.response->state().committed()));
    // Every later epoch recovers a record that a quorum held before it promised such an epoch.
    const wire::Position position = candidate.get_last_position();
    const auto holds_position = [&](const ReplicaReply& reply) {
      return reply.is_ok() && reply.get_last_position() >= position &&
             reply.response->state().promised_epoch() == position.epoch &&
             reply.response->state().membership().number() == membership.number();
    };
    if (has_reply_quorum(membership, replies, holds_position)) {
      committed = std::max(committed, position);
    }
  }
  return committed;
}

std::optional<wire::Position> ReplicaCaller::find_recovered_position(
    const wire::StorageServer& server) const {
  const auto entry = recovered_positions_.find(server.server_id());
  return entry == recovered_positions_.end() ? std::nullopt
                                             : std::optional(wire::decode_position(entry->second));
}

Task<ReplicaReplies> ReplicaCaller::probe_servers(const wire::Membership& membership) const {
  return call_servers(wire::list_servers(membership),
                      [this](const auto& server) { return call(server, wire::kProbe); });
}

Task<Result<ReplicaReplies>> ReplicaCaller::probe_members(const wire::Membership& membership,
                                                          Duration grace_period) const {
  return call_quorum(
      membership, [this](const auto& server) { return call(server, wire::kProbe); }, grace_period);
}

Task<Result<wire::LogResponse>> ReplicaCaller::create_replica(const wire::StorageServer& server,
                                                              const wire::Membership& membership,
                                                              bool is_new_log) const {
  wire::CreateLogRequest request;
  request.set_is_new_log(is_new_log);
  *request.mutable_membership() = membership;
  request.set_label(label_);
  if (const auto generation = generations_.find(server.server_id()); generation != generations_.end()) {
    request.set_generation(generation->second);
  }
  return call(server, wire::kCreateLog, std::move(request));
}

Task<Result<wire::LogResponse>> ReplicaCaller::set_membership(const wire::StorageServer& server,
                                                              const wire::Membership& membership,
                                                              Epoch promised_epoch) const {
  wire::SetMembershipRequest request;
  *request.mutable_membership() = membership;
  request.set_promised_epoch(promised_epoch);
  if (const std::optional<wire::Position> position = find_recovered_position(server)) {
    *request.mutable_recovered_position() = wire::encode_position(*position);
  }
  return call(server, wire::kSetMembership, std::move(request));
}

Task<Result<>> ReplicaCaller::catch_up_replica(wire::StorageServer server, ReplicaReplies sources,
                                               wire::CatchUpUrgency urgency) const {
  const wire::Position target = get_most_advanced_position(sources);
  std::string cause = "the transfer ended at an earlier position";
  std::erase_if(sources, [](const ReplicaReply& source) { return !source.is_ok(); });
  // Spreads the transfers of a failed server's logs over the remaining members. The low bits of an ID alone
  // would also select the shard.
  const size_t first_index = (log_id_ + (log_id_ >> 32)) % std::max<size_t>(sources.size(), 1);
  std::ranges::rotate(sources, sources.begin() + static_cast<ptrdiff_t>(first_index));
  for (size_t index = 0; index < sources.size(); ++index) {
    if (sources[index].get_last_position() < target) {
      continue;
    }
    wire::CatchUpRequest request;
    *request.mutable_source() = sources[index].server;
    request.set_urgency(urgency);
    if (const wire::StorageServer& next = sources[(index + 1) % sources.size()].server;
        sources.size() > 1 && next.server_id() != server.server_id()) {
      *request.mutable_second_source() = next;
    }
    const auto response = co_await wait_for_transfer(server, std::move(request), target);
    if (const Result<> result = check_response(server, response); !result) {
      cause = result.error().message;
    } else if (wire::decode_position(response->state().last()) >= target) {
      co_return {};
    }
  }
  co_return make_error(ErrorCode::kUnavailable, "catch-up failed: log_id={} server={} position=({}, {}): {}",
                       log_id_, server.name(), target.epoch, target.sequence, cause);
}

Task<Result<std::vector<wire::VersionedRange>>> ReplicaCaller::recover_lost_extents(
    wire::StorageServer member, wire::StorageServer source, bool should_read_data) const {
  std::vector<wire::VersionedRange> skipped_ranges;
  wire::RecoverSectorsRequest request;
  *request.mutable_source() = std::move(source);
  while (request.offset() < kMaxDiskSize) {
    request.set_length(should_read_data ? kMaxDiskSize - request.offset() : 0);
    CO_ASSIGN_OR_RETURN(const auto response,
                        co_await call(member, wire::kRecoverSectors, request, kSectorRecoveryTimeout));
    CO_RETURN_IF_ERROR(advance_offset(request, response));
    std::ranges::copy(response.skipped_ranges(), std::back_inserter(skipped_ranges));
  }
  co_return std::move(skipped_ranges);
}

Task<Result<wire::LogResponse>> ReplicaCaller::wait_for_transfer(wire::StorageServer server,
                                                                 wire::CatchUpRequest request,
                                                                 wire::Position target) const {
  while (true) {
    auto response = co_await call(server, wire::kCatchUp, request);
    if (response) {
      co_return response;
    }
    // The transfer of a log that is being written may never end, or may fail because an append has overtaken
    // it.
    CO_ASSIGN_OR_RETURN(wire::LogResponse probe, co_await call(server, wire::kProbe));
    const bool is_member =
        probe.status() == wire::LOG_STATUS_OK || probe.status() == wire::LOG_STATUS_QUARANTINED;
    if (is_member && wire::decode_position(probe.state().last()) >= target) {
      probe.set_status(wire::LOG_STATUS_OK);
      co_return std::move(probe);
    }
    // A live server is still transferring. It ends a transfer that stalls with another error code.
    if (response.error().code != ErrorCode::kTimeout) {
      co_return response;
    }
  }
}

}  // namespace handoff::repair
