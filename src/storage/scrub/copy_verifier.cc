#include "storage/scrub/copy_verifier.h"

#include "base/common/log.h"
#include "base/common/ranges.h"
#include "base/io/backoff.h"

namespace handoff::storage {
namespace {

// Both branches of a fork that version 0.1 did not detect may have written a sector with the same version.
wire::PageContent select_content(const Replica& replica) {
  return replica.get_attributes().legacy_sequence() > 0 ? wire::PAGE_CONTENT_CHECKSUMS
                                                        : wire::PAGE_CONTENT_VERSIONS;
}

}  // namespace

void CopyVerifier::start_verifying() {
  if (scope_.empty()) {
    scope_.spawn(spawn_verifications());
  }
}

Task<Result<bool>> CopyVerifier::verify_replica(Replica& replica) {
  if (replica.is_verified()) {
    co_return false;
  }
  const Replica::Verification verification = replica.begin_verification();
  ReplicaComparison comparison(context_, replica,
                               {.minimum = verification.position,
                                .after_sequence = verification.after_sequence,
                                .content = select_content(replica)});
  co_await comparison.probe_peers();
  // A learner is about to replace a member, so it takes what it can get. A member tries again later.
  const auto is_conclusive = [&] { return comparison.has_required_peers() && !comparison.is_undecided(); };
  for (ByteRange range = kWholeDisk; range.length > 0 && (is_conclusive() || !replica.is_member());) {
    CO_RETURN_IF_ERROR(co_await comparison.repair_prefix(range));
  }
  if (!is_conclusive() && replica.is_member()) {
    co_return false;
  }
  if (!comparison.has_required_peers() && comparison.has_interrupted_peer()) {
    co_return make_error(ErrorCode::kUnavailable, "a member failed during the verification: log_id={}",
                         replica.get_log_id());
  }
  // Without checksums, the comparison may have tried a corrupt copy although an intact one exists.
  CO_RETURN_IF_ERROR(co_await scrubber_.repair_damaged_ranges(replica.get_log_id()));
  if (is_conclusive() && !comparison.has_legacy_conflict()) {
    replica.finish_verification(verification);
  }
  co_return is_conclusive() && comparison.has_legacy_conflict();
}

Task<Result<ByteRange>> CopyVerifier::check_read(Replica& replica, ByteRange range, wire::Position minimum,
                                                 bool is_allocation_only) {
  ReplicaComparison comparison(
      context_, replica,
      {.minimum = minimum,
       .after_sequence = Sequence(replica.get_attributes().verified_sequence()),
       .content = is_allocation_only ? wire::PAGE_CONTENT_VERSIONS : select_content(replica),
       .traffic_class = wire::TRAFFIC_CLASS_GUEST});
  ByteRange remainder = range;
  CO_ASSIGN_OR_RETURN(const std::vector<Difference> differences, co_await comparison.check_prefix(remainder));
  if (!differences.empty()) {
    const ByteRange span = make_range(differences.front().range.offset, differences.back().range.end());
    scrubber_.schedule_repair(replica.get_log_id(), {span.offset, std::min(span.length, wire::kMaxReadSize)});
    if (const auto conflict = std::ranges::find(differences, wire::FINDING_KIND_CONFLICT, &Difference::kind);
        conflict != differences.end()) {
      co_return make_error(ErrorCode::kCorruption, "the replicas are in conflict: log_id={} offset={}",
                           replica.get_log_id(), conflict->range.offset);
    }
    co_return make_error(ErrorCode::kUnavailable, "replica differs from a peer: log_id={} offset={}",
                         replica.get_log_id(), span.offset);
  }
  co_return make_range(range.offset, remainder.offset);
}

Task<> CopyVerifier::spawn_verifications() {
  while (true) {
    for (const LogId log_id : std::set(context_.unverified_log_ids)) {
      if (running_log_ids_.insert(log_id).second) {
        scope_.spawn([this, log_id, pin = replicas_.pin_log(log_id)] {
          return verify_until_done(*replicas_.find_entry(log_id));
        });
      }
    }
    co_await context_.unverified_log_added.wait();
  }
}

Task<> CopyVerifier::verify_until_done(Replica& replica) {
  Backoff backoff(100ms, 10s);
  bool is_blocked_by_conflict = false;
  while (!replica.is_verified()) {
    co_await backoff.wait_for_retry();
    // The scrubber compares the damaged ranges again, which costs less than comparing everything.
    is_blocked_by_conflict &= replica.has_conflict();
    // A learner is verified by its transfer.
    if (replica.is_member() && !replica.is_partly_copied() && !is_blocked_by_conflict) {
      const Semaphore::Permit permit = co_await verification_limit_.acquire();
      const Result<bool> result = co_await verify_replica(replica);
      is_blocked_by_conflict = result.value_or(false);
      if (!result) {
        log_warning("cannot verify a replica: log_id={} error={}", replica.get_log_id(),
                    result.error().message);
      }
    }
  }
  running_log_ids_.erase(replica.get_log_id());
}

}  // namespace handoff::storage
