#include "ownership/election.h"

#include "base/common/guards.h"
#include "base/io/combinators.h"
#include "protocol/limits.h"
#include "protocol/min_epoch.h"
#include "protocol/trust.h"
#include "replication/recovery.h"

namespace handoff::ownership {
namespace {

constexpr int kMaxAttemptCount = 5;
// A fence waits for the sync that is in progress, and then for its own.
constexpr int kMaxFenceRepetitionCount = 3;
// Long enough for a competing attach to commit its record, so that the next probe names it as the owner.
constexpr Duration kMinRetryDelay = 100ms;
// It outlasts the lease of an owner that has just died.
constexpr Duration kDataLogTimeout = wire::kLeaseDuration + 2s;
// A live owner reacquires about this long after the end of its lease.
constexpr Duration kFencedDataLogTimeout = 2s;

Task<Result<>> check_mode(replication::ReplicaSet& replicas, const QuorumResponse& poll,
                          wire::OpenMode mode) {
  const wire::OwnershipRecord record = decode_ownership_record(poll.find_most_advanced()->state);
  if (mode == wire::OPEN_MODE_TAKEOVER || record.state() == wire::OWNERSHIP_STATE_DETACHED) {
    co_return {};
  }
  if (mode == wire::OPEN_MODE_ACQUIRE) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the disk is owned by host {} at epoch {}; detach it there or take it over",
                         record.host_name(), record.epoch());
  }
  const VotePredicate is_expired = [&](const Vote& vote) {
    const bool is_own_promise =
        vote.state.holder().incarnation() == replicas.get_context().holder.incarnation() &&
        vote.state.promised_epoch() > vote.state.last().epoch();
    return (is_own_promise || vote.state.lease_remaining_ns() == 0) &&
           vote.state.previous_leases_remaining_ns() == 0;
  };
  if (!(co_await probe_replicas(replicas, is_expired)).has_quorum(is_expired)) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the disk is owned by host {} at epoch {}, and its lease has not expired",
                         record.host_name(), record.epoch());
  }
  co_return {};
}

Result<> check_owner_epoch(const QuorumResponse& poll, Epoch max_owner_epoch) {
  if (poll.has_quorum([&](const Vote& vote) { return vote.state.last().epoch() > max_owner_epoch; })) {
    const wire::OwnershipRecord record = decode_ownership_record(poll.find_most_advanced()->state);
    return make_error(ErrorCode::kFailedPrecondition,
                      "host {} acquired the disk after this request was made: epoch={} max_owner_epoch={}",
                      record.host_name(), record.epoch(), max_owner_epoch);
  }
  return {};
}

// Whether an epoch start could commit on the voters of `poll` without a catch-up, and without a record that a
// full server refuses. A recovery can drop such a record only if a quorum lacks it. The positions to reach
// are those of first_poll, because the votes of a log that is being written are from different times.
bool can_start_epoch(const QuorumResponse& poll, const QuorumResponse& first_poll) {
  const wire::Position last = first_poll.find_most_advanced()->get_last_position();
  const auto lacks_tail = [&](const Vote& vote) { return vote.get_last_position() < last; };
  const bool can_drop_tail = poll.has_quorum(lacks_tail);
  return wire::has_quorum(poll.membership, [&](const wire::StorageServer& server) {
    return std::ranges::any_of(poll.votes, [&](const Vote& vote) {
      return vote.replica->server.server_id() == server.server_id() &&
             vote.get_last_position() >= first_poll.get_committed_position() &&
             (can_drop_tail || !lacks_tail(vote) || !vote.replica->shard->is_full());
    });
  });
}

// A request can be delayed beyond another acquisition, which has fenced one of any two confirmed voters.
bool has_outdated_end(const QuorumResponse& poll) {
  return poll.evidence.end_source != wire::KnownEnd::kNone &&
         poll.get_max_promised_epoch() > poll.evidence.end.epoch;
}

enum class ProbeStage { kBeforeFence, kAfterFence };

struct ElectionProbe {
  std::vector<QuorumResponse> polls;
  bool can_start_data_logs = false;
};

// The ownership record of a forced takeover ends the owner even if the epoch then starts on no data log, so
// this repeats the probes until all can start it or the owner's lease has ended. In kAfterFence, the caller's
// own fence has ended that lease, so its end does not show that the owner has failed.
Task<Result<ElectionProbe>> probe_for_election(std::span<ReplicatedLog* const> logs, wire::OpenMode mode,
                                               ProbeStage stage) {
  const bool has_fenced = stage == ProbeStage::kAfterFence;
  const TimePoint deadline = get_time() + (has_fenced ? kFencedDataLogTimeout : kDataLogTimeout);
  std::vector<QuorumResponse> first_polls;
  while (true) {
    CO_ASSIGN_OR_RETURN(std::vector<QuorumResponse> polls,
                        co_await probe_logs(logs, kElectionStragglerTimeout));
    if (has_outdated_end(polls.front())) {
      for (ReplicatedLog* log : logs) {
        log->get_replicas().set_read_floor_as_end(false);
      }
      continue;
    }
    if (first_polls.empty()) {
      first_polls = polls;
    }
    const auto blocked =
        std::mismatch(polls.begin() + 1, polls.end(), first_polls.begin() + 1, can_start_epoch).first;
    const bool can_start_data_logs = blocked == polls.end();
    if (mode != wire::OPEN_MODE_TAKEOVER || can_start_data_logs) {
      co_return ElectionProbe{std::move(polls), can_start_data_logs};
    }
    std::string cause = "storage has changed during the wait for the owner's lease";
    if (!has_fenced) {
      const Result<> expired = co_await check_mode(logs.front()->get_replicas(), polls.front(),
                                                   wire::OPEN_MODE_TAKEOVER_IF_EXPIRED);
      if (expired) {
        co_return ElectionProbe{std::move(polls), can_start_data_logs};
      }
      cause = expired.error().message;
    }
    if (get_time() >= deadline) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "{}; a takeover might not finish while one storage server is absent and another "
                           "lags or is full: log_id={}{}",
                           cause, blocked->log_id, blocked->failures);
    }
    co_await sleep_for(kMinRetryDelay);
  }
}

bool is_detached(const QuorumResponse& poll) {
  return decode_ownership_record(poll.find_most_advanced()->state).state() == wire::OWNERSHIP_STATE_DETACHED;
}

bool has_lost_writes(const QuorumResponse& poll) {
  return !is_detached(poll) ||
         decode_ownership_record(poll.find_most_advanced()->state).has_discarded_writes();
}

// The earlier holder needs a quorum for its lease, and that quorum shares a replica with the fenced one.
Duration get_lease_wait(const QuorumResponse& poll) {
  if (is_detached(poll) || !is_guard_enabled("lease_wait")) {
    return 0s;
  }
  uint64_t remaining_ns = 0;
  for (const Vote& vote : poll.votes) {
    if (vote.is_accepted) {
      remaining_ns = std::max(remaining_ns, vote.state.previous_leases_remaining_ns());
    }
  }
  return Duration(std::min<uint64_t>(remaining_ns, wire::kLeaseDuration.count()));
}

// A promise without a record counts as abandoned if the previous attempt had already observed it.
bool is_election_in_progress(const QuorumResponse& poll, Epoch observed_epoch) {
  return poll.get_max_promised_epoch() >
         std::max(observed_epoch, Epoch(poll.find_most_advanced()->state.last().epoch()));
}

// A fence with another epoch would need another sync, which may take as long as the one that timed out.
Task<Result<replication::Recovery>> repeat_fence(replication::ReplicaSet& replicas, Fence fence,
                                                 const std::function<Result<>()>& check_request) {
  for (int repetition_count = 0;; ++repetition_count) {
    CO_RETURN_IF_ERROR(check_request ? check_request() : Result<>());
    replication::Recovery recovery = co_await recover_ownership_log(replicas, fence);
    if (repetition_count == kMaxFenceRepetitionCount || recovery.tail || recovery.poll.is_deleted ||
        recovery.poll.has_quorum()) {
      co_return std::move(recovery);
    }
  }
}

}  // namespace

Epoch get_min_epoch(std::span<ReplicatedLog* const> logs) {
  Epoch min_epoch;
  for (ReplicatedLog* log : logs) {
    min_epoch = std::max(min_epoch, Epoch(wire::get_min_epoch(log->get_replicas().get_membership())));
  }
  return min_epoch;
}

Task<Result<std::vector<QuorumResponse>>> probe_logs(std::span<ReplicatedLog* const> logs,
                                                     Duration straggler_timeout) {
  std::vector<Task<Result<QuorumResponse>>> probes;
  for (ReplicatedLog* log : logs) {
    probes.push_back(probe_quorum(log->get_replicas(), straggler_timeout));
  }
  std::vector<QuorumResponse> polls;
  for (Result<QuorumResponse>& poll : co_await collect_results(std::move(probes))) {
    CO_ASSIGN_OR_RETURN(polls.emplace_back(), std::move(poll));
  }
  co_return std::move(polls);
}

Task<Result<Election>> win_election(std::span<ReplicatedLog* const> logs, wire::OpenMode mode,
                                    Epoch max_owner_epoch, std::function<Result<>()> check_request) {
  replication::ReplicaSet& replicas = logs.front()->get_replicas();
  Epoch observed_epoch;
  Failure failure = make_error(ErrorCode::kFailedPrecondition,
                               "another host is acquiring the disk: log_id={}", replicas.get_log_id());
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    const auto probes = co_await probe_for_election(logs, mode, ProbeStage::kBeforeFence);
    // A replica answers no probe until the previous attempt's fence is durable, which a busy device delays.
    if (!probes && attempt_count > 0 && is_transient(probes.error())) {
      failure = Failure(probes.error());
      continue;
    }
    CO_RETURN_IF_ERROR(probes);
    const std::vector<QuorumResponse>& polls = probes->polls;
    CO_RETURN_IF_ERROR(co_await check_mode(replicas, polls.front(), mode));
    CO_RETURN_IF_ERROR(check_owner_epoch(polls.front(), max_owner_epoch));
    const bool should_yield =
        mode != wire::OPEN_MODE_TAKEOVER && is_election_in_progress(polls.front(), observed_epoch);
    observed_epoch = std::ranges::max_element(polls, {}, &QuorumResponse::get_max_promised_epoch)
                         ->get_max_promised_epoch();
    if (!should_yield) {
      Fence fence = make_election_fence(observed_epoch, get_min_epoch(logs));
      // Only a forced takeover may displace a competitor that has become the owner since the probe.
      fence.max_record_epoch =
          mode == wire::OPEN_MODE_TAKEOVER
              ? max_owner_epoch
              : std::min(max_owner_epoch, Epoch(polls.front().find_most_advanced()->state.last().epoch()));
      CO_ASSIGN_OR_RETURN(replication::Recovery recovery,
                          co_await repeat_fence(replicas, fence, check_request));
      if (recovery.tail) {
        const Duration lease_wait = get_lease_wait(recovery.poll);
        const TimePoint lease_end_time = get_time() + lease_wait;
        // The owner survives a failure until the caller's record, and the earlier checks predate the wait.
        if (mode == wire::OPEN_MODE_TAKEOVER && lease_wait > 0s && probes->can_start_data_logs) {
          // The probes' wait for a silent server overlaps the end of the lease.
          co_await sleep_until(lease_end_time - kElectionStragglerTimeout);
          CO_RETURN_IF_ERROR(co_await probe_for_election(logs, mode, ProbeStage::kAfterFence));
        }
        co_await sleep_until(lease_end_time);
        CO_RETURN_IF_ERROR(check_request ? check_request() : Result<>());
        co_return Election{fence.epoch, std::move(*recovery.tail),
                           has_lost_writes(recovery.poll) && is_guard_enabled("takeover_mark"),
                           decode_pin(decode_ownership_record(recovery.poll.find_most_advanced()->state))};
      }
      failure = Failure(recovery.tail.error());
      observed_epoch = fence.epoch;
    }
    const uint64_t jitter_ns = replicas.get_context().runtime.generate_random() % kMinRetryDelay.count();
    co_await sleep_for(kMinRetryDelay + Duration(jitter_ns));
  }
  co_return failure;
}

}  // namespace handoff::ownership
