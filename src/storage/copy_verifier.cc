#include "storage/copy_verifier.h"

#include "common/log.h"
#include "common/ranges.h"
#include "io/backoff.h"

namespace handoff::storage {

void CopyVerifier::start_verifying() {
  if (scope_.empty()) {
    scope_.spawn(spawn_verifications());
  }
}

Task<Result<>> CopyVerifier::verify_replica(Replica& replica) {
  if (replica.is_verified()) {
    co_return {};
  }
  const Replica::Verification verification = replica.begin_verification();
  ReplicaComparison comparison(context_, replica,
                               {.minimum = verification.position,
                                .after_sequence = verification.after_sequence,
                                .content = wire::PAGE_CONTENT_VERSIONS});
  co_await comparison.probe_peers();
  // A learner is about to replace a member, so it takes what it can get. A member tries again later.
  const auto should_continue = [&] { return comparison.has_required_peers() || !replica.is_member(); };
  for (ByteRange range = kWholeDisk; range.length > 0 && should_continue();) {
    CO_RETURN_IF_ERROR(co_await comparison.repair_prefix(range));
  }
  // Without checksums, the comparison may have tried a corrupt copy although an intact one exists.
  co_await scrubber_.repair_damaged_ranges(replica.get_log_id());
  if (comparison.has_required_peers()) {
    replica.finish_verification(verification);
  }
  co_return {};
}

Task<Result<ByteRange>> CopyVerifier::check_read(Replica& replica, ByteRange range, wire::Position minimum) {
  ReplicaComparison comparison(context_, replica,
                               {.minimum = minimum,
                                .after_sequence = replica.get_attributes().verified_sequence(),
                                .content = wire::PAGE_CONTENT_VERSIONS,
                                .traffic_class = wire::TRAFFIC_CLASS_GUEST});
  ByteRange remainder = range;
  CO_ASSIGN_OR_RETURN(const std::vector<Difference> differences, co_await comparison.check_prefix(remainder));
  if (!differences.empty()) {
    const ByteRange span = make_range(differences.front().range.offset, differences.back().range.end());
    scrubber_.schedule_repair(replica.get_log_id(), {span.offset, std::min(span.length, wire::kMaxReadSize)});
    co_return make_error(ErrorCode::kUnavailable, "replica differs from a peer: log_id={} offset={}",
                         replica.get_log_id(), span.offset);
  }
  co_return make_range(range.offset, remainder.offset);
}

Task<> CopyVerifier::spawn_verifications() {
  while (true) {
    for (const uint64_t log_id : std::set(context_.unverified_log_ids)) {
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
  while (!replica.is_verified()) {
    co_await backoff.wait_for_retry();
    // A learner is verified by its transfer.
    if (replica.is_member() && !replica.is_partly_copied()) {
      const Semaphore::Permit permit = co_await verification_limit_.acquire();
      if (const Result<> result = co_await verify_replica(replica); !result) {
        log_warning("cannot verify a replica: log_id={} error={}", replica.get_log_id(),
                    result.error().message);
      }
    }
  }
  running_log_ids_.erase(replica.get_log_id());
}

}  // namespace handoff::storage
