#include "replication/repair/forced_recovery.h"

#include <boost/icl/interval_set.hpp>

#include "base/io/combinators.h"
#include "protocol/methods/repair_methods.h"

namespace handoff::repair {
namespace {

constexpr Duration kPartialCopyTimeout = 60s;

bool is_member_with_records(const ReplicaReply& reply) {
  return reply.has_replica() && reply.get_last_position().sequence > 0 &&
         wire::has_server(reply.response->state().membership(), ServerId(reply.server.server_id()));
}

// Returns the last response.
Task<Result<wire::ResolvePartialCopyResponse>> resolve_partial_copy(
    const ReplicaCaller& caller, wire::StorageServer server, wire::PartialCopyAction action,
    uint64_t after_sequence = 0, std::vector<wire::VersionedRange> lost_ranges = {}) {
  wire::ResolvePartialCopyRequest request;
  request.set_action(action);
  request.set_after_sequence(after_sequence);
  request.mutable_lost_ranges()->Add(lost_ranges.begin(), lost_ranges.end());
  while (true) {
    auto response = co_await caller.call(server, wire::kResolvePartialCopy, request, kPartialCopyTimeout);
    if (!response || response->next_offset() >= kMaxDiskSize) {
      co_return response;
    }
    CO_RETURN_IF_ERROR(advance_offset(request, *response));
  }
}

Task<Result<bool>> is_mixed(const ReplicaCaller& caller, const ReplicaReply& replica) {
  CO_ASSIGN_OR_RETURN(const auto inspection,
                      co_await resolve_partial_copy(caller, replica.server, wire::PARTIAL_COPY_ACTION_INSPECT,
                                                    replica.get_last_position().sequence));
  co_return inspection.is_partly_copied() || inspection.has_newer_version();
}

// Makes `source` copy the sectors that it has lost from `replica`. Returns the versions that it has skipped.
Task<Result<std::vector<wire::VersionedRange>>> recover_sectors_from_replica(const ReplicaCaller& caller,
                                                                             const ReplicaReply& source,
                                                                             const ReplicaReply& replica) {
  CO_ASSIGN_OR_RETURN(const auto inspection, co_await resolve_partial_copy(
                                                 caller, replica.server, wire::PARTIAL_COPY_ACTION_INSPECT));
  if (!inspection.has_newer_version() && replica.get_last_position().sequence == 0) {
    co_return std::vector<wire::VersionedRange>();
  }
  co_return co_await caller.recover_lost_extents(source.server, replica.server, /*should_read_data=*/true);
}

// Empties and quarantines `replica`, after `source` has copied the sectors that it has lost from it.
Task<Result<>> discard_replica(const ReplicaCaller& caller, const ReplicaReply& source,
                               const ReplicaReply& replica) {
  CO_ASSIGN_OR_RETURN(auto lost_ranges, co_await recover_sectors_from_replica(caller, source, replica));
  CO_RETURN_IF_ERROR(co_await resolve_partial_copy(caller, replica.server, wire::PARTIAL_COPY_ACTION_DISCARD,
                                                   /*after_sequence=*/0, std::move(lost_ranges)));
  co_return {};
}

using OffsetSet = boost::icl::interval_set<uint64_t>;

Task<Result<OffsetSet>> fetch_lost_offsets(const ReplicaCaller& caller, wire::StorageServer server) {
  OffsetSet offsets;
  wire::ResolvePartialCopyRequest request;
  request.set_should_read_data(true);
  while (request.offset() < kMaxDiskSize) {
    const auto response =
        co_await caller.call(server, wire::kResolvePartialCopy, request, kPartialCopyTimeout);
    CO_RETURN_IF_ERROR(response);
    CO_RETURN_IF_ERROR(advance_offset(request, *response));
    for (const wire::VersionedRange& lost : response->lost_ranges()) {
      offsets += OffsetSet::interval_type::right_open(lost.offset(), lost.offset() + lost.length());
    }
  }
  co_return std::move(offsets);
}

// Leaves no version beyond the source's position, whose sequence a later write would use again. A mixed
// source then differs from the log as of that position, so all others must copy it whole. Updates the
// replies.
Task<Result<>> remove_lost_versions(const ReplicaCaller& caller, Survey& survey) {
  const ReplicaReply source = *survey.find_source();
  const bool is_source_mixed = survey.mixed_server_ids.contains(ServerId(source.server.server_id()));
  for (const ReplicaReply& reply : survey.replies) {
    if (reply.server.server_id() == source.server.server_id()) {
      continue;
    }
    CO_ASSIGN_OR_RETURN(const auto inspection,
                        co_await resolve_partial_copy(caller, reply.server, wire::PARTIAL_COPY_ACTION_INSPECT,
                                                      source.get_last_position().sequence));
    if (is_source_mixed || inspection.has_newer_version()) {
      CO_RETURN_IF_ERROR(co_await discard_replica(caller, source, reply));
    }
  }
  if (is_source_mixed) {
    CO_RETURN_IF_ERROR(
        co_await resolve_partial_copy(caller, source.server, wire::PARTIAL_COPY_ACTION_LOWER_VERSIONS));
  }
  for (ReplicaReply& reply : survey.replies) {
    CO_ASSIGN_OR_RETURN(const wire::LogResponse probe, co_await caller.call(reply.server, wire::kProbe));
    if (probe.stamp().start_id() != reply.response->stamp().start_id() || !probe.has_state()) {
      co_return make_error(ErrorCode::kUnavailable,
                           "{} has restarted or lost its replica during the recovery", reply.server.name());
    }
    reply.response = probe;
  }
  co_return {};
}

// A member that votes copies no tail record with lost data, so its transfer completes before that record.
Task<bool> refuses_tail(const ReplicaCaller& caller, const ReplicaReply& target, const ReplicaReply& source) {
  wire::CatchUpRequest request;
  *request.mutable_source() = source.server;
  const auto response = co_await caller.call(target.server, wire::kCatchUp, request);
  co_return response && response->status() == wire::LOG_STATUS_OK&& wire::decode_position(
                                                  response->state().last()) < source.get_last_position();
}

Task<Result<>> copy_from_source(const ReplicaCaller& caller, ReplicaReply target, ReplicaReply source,
                                bool accepts_corrupt_tail) {
  if (target.get_last_position() >= source.get_last_position()) {
    co_return {};
  }
  // Only here does a quarantined replica count as a source.
  source.response->set_status(wire::LOG_STATUS_OK);
  const ReplicaReplies sources(1, source);
  const Result<> result = co_await caller.catch_up_replica(target.server, sources);
  if (result || !co_await refuses_tail(caller, target, source)) {
    co_return result;
  }
  if (!accepts_corrupt_tail) {
    co_return make_error(ErrorCode::kCorruption, "only {} has the last writes, and one of them is corrupt",
                         source.server.name());
  }
  CO_RETURN_IF_ERROR(co_await discard_replica(caller, source, target));
  co_return co_await caller.catch_up_replica(target.server, sources);
}

}  // namespace

bool Survey::has_quorum(const wire::Membership& membership) const {
  return wire::has_quorum(membership,
                          [&](const auto& server) { return find_reply(replies, server).is_ok(); });
}

bool Survey::has_trusted_quorum(const wire::Membership& membership) const {
  return repair::has_trusted_quorum(membership, replies,
                                    {.end_source = wire::KnownEnd::kFromOwner, .end = known_end});
}

const ReplicaReply* Survey::find_source() const {
  const auto best = std::ranges::max_element(replies, {}, [this](const ReplicaReply& reply) {
    return std::tuple(reply.has_replica(), reply.has_replica() ? reply.get_last_position() : wire::Position(),
                      is_member_with_records(reply),
                      // An empty replica has less than a mixed one.
                      mixed_server_ids.contains(ServerId(reply.server.server_id())) ==
                          (reply.has_replica() && reply.get_last_position().sequence == 0),
                      reply.is_ok());
  });
  return best != replies.end() && best->has_replica() ? &*best : nullptr;
}

Task<Result<Survey>> survey_replicas(rpc::ClientPool& pool, wire::LogLayout log,
                                     std::set<ServerId> down_ids) {
  ReplicaCaller caller(pool, log);
  caller.skip_servers(std::move(down_ids));
  Survey survey{co_await caller.probe_servers(log.membership())};
  survey.known_end = wire::decode_position(log.known_end());
  if (std::ranges::any_of(survey.replies, [](const ReplicaReply& reply) {
        return reply.has_status(wire::LOG_STATUS_DELETED);
      })) {
    co_return make_error(ErrorCode::kNotFound, "log was deleted: log_id={}", log.log_id());
  }
  CO_RETURN_IF_ERROR(check_layout_is_current(log, survey.replies));
  co_return std::move(survey);
}

Task<Result<>> find_mixed_replicas(rpc::ClientPool& pool, LogId log_id, Survey& survey) {
  const ReplicaCaller caller(pool, log_id);
  for (const ReplicaReply& reply : survey.replies) {
    if (!reply.has_replica()) {
      continue;
    }
    CO_ASSIGN_OR_RETURN(const bool has_mixture, co_await is_mixed(caller, reply));
    if (has_mixture) {
      survey.mixed_server_ids.insert(ServerId(reply.server.server_id()));
    }
  }
  co_return {};
}

Task<bool> has_only_partial_sources(rpc::ClientPool& pool, wire::LogLayout log, const Survey& survey) {
  const ReplicaReply* const source = survey.find_source();
  if (source == nullptr) {
    co_return false;
  }
  const ReplicaCaller caller(pool, log);
  for (const ReplicaReply& reply : survey.replies) {
    if (reply.has_replica() && reply.get_last_position() == source->get_last_position()) {
      if (!(co_await is_mixed(caller, reply)).value_or(false)) {
        co_return false;
      }
    }
  }
  // The newer sectors may be from records that have followed the survey.
  const Result<Survey> later = co_await survey_replicas(pool, log);
  const ReplicaReply* const later_source = later ? later->find_source() : nullptr;
  co_return later_source != nullptr && later_source->get_last_position() == source->get_last_position();
}

Task<bool> has_copied_data(rpc::ClientPool& pool, LogId log_id, const ReplicaReply& learner) {
  if (!learner.has_replica()) {
    co_return false;
  }
  co_return learner.get_last_position().sequence > 0 ||
      co_await fetch_live_bytes(pool, learner.server, log_id) > 0;
}

Task<Result<LostSectors>> find_lost_sectors(rpc::ClientPool& pool, LogId log_id, const Survey& survey) {
  const ReplicaCaller caller(pool, log_id);
  const ReplicaReply& source = *survey.find_source();
  CO_ASSIGN_OR_RETURN(OffsetSet offsets, co_await fetch_lost_offsets(caller, source.server));
  LostSectors lost;
  for (const ReplicaReply& reply : survey.replies) {
    if (offsets.empty() || &reply == &source || !reply.has_replica()) {
      continue;
    }
    if (reply.get_last_position() == source.get_last_position()) {
      CO_ASSIGN_OR_RETURN(const OffsetSet other_offsets, co_await fetch_lost_offsets(caller, reply.server));
      offsets &= other_offsets;
    } else if (reply.get_last_position().sequence > 0 ||
               survey.mixed_server_ids.contains(ServerId(reply.server.server_id()))) {
      lost.is_certain = false;
    }
  }
  lost.byte_count = boost::icl::length(offsets);
  lost.first_offset = offsets.empty() ? 0 : boost::icl::first(offsets);
  co_return lost;
}

Task<Result<>> force_recovery(rpc::ClientPool& pool, wire::LogLayout log, ForcedRecovery recovery,
                              StoreMembership store_membership) {
  ReplicaCaller caller(pool, log);
  caller.skip_servers(recovery.down_ids);
  wire::Membership membership;
  // A host that sees a number skipped forgets the acknowledgements that it has collected.
  membership.set_number(std::max(log.membership().number() + 2, recovery.min_membership_number));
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
  std::erase_if(survey.replies, std::not_fn(&ReplicaReply::has_replica));
  if (2 * survey.replies.size() <= recovery.members.size()) {
    co_return make_quorum_error(membership, replies);
  }
  CO_RETURN_IF_ERROR(co_await find_mixed_replicas(pool, LogId(log.log_id()), survey));
  const ReplicaReply& source = *survey.find_source();
  if (source.get_last_position() < recovery.minimum) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the most advanced replica no longer answers: log_id={} sequence={}", log.log_id(),
                         recovery.minimum.sequence);
  }
  if (!recovery.accepts_mixed_source &&
      survey.mixed_server_ids.contains(ServerId(source.server.server_id()))) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the most advanced replica has become partly copied: log_id={} server={}",
                         log.log_id(), source.server.name());
  }
  CO_RETURN_IF_ERROR(co_await remove_lost_versions(caller, survey));
  std::vector<Task<Result<>>> copies;
  for (const ReplicaReply& reply : survey.replies) {
    recovery.promised_epoch =
        std::max(recovery.promised_epoch, Epoch(reply.response->state().promised_epoch()));
    copies.push_back(copy_from_source(caller, reply, source, recovery.accepts_corrupt_tail));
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
    // Until now, a repeated recovery would have reported the mixture again. A replica without one may have
    // the cursor of a copy from the lost branch too, and would refuse the next epoch.
    CO_RETURN_IF_ERROR(co_await resolve_partial_copy(caller, reply.server, wire::PARTIAL_COPY_ACTION_FINISH));
  }
  co_return {};
}

}  // namespace handoff::repair
