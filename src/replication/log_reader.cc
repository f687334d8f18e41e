#include "replication/log_reader.h"

#include "base/common/guards.h"
#include "base/io/backoff.h"
#include "base/memory/checksum.h"
#include "protocol/extents.h"

namespace handoff::replication {
namespace {

constexpr Duration kReadTimeout = 10s;
// Consecutive reads of this total size prefer the same replica of a log, so that concurrent ones share their
// system calls and wake-ups. journal/decisions/cache-miss-cpu.md has the measurements.
constexpr uint64_t kReplicaRunSize = 128 * kKiB;
constexpr Duration kHedgeCheckInterval = 10ms;
// A read is hedged after this multiple of the average latency, so that overload does not multiply the load.
constexpr int kHedgeLatencyFactor = 4;
constexpr Duration kHedgeDelayPerByte = 5ns;
// The average lags behind a sudden overload. So each read adds only this share of its size to the hedge
// budget. Without budget, a read from a replica that answers pings is hedged much later.
constexpr uint64_t kHedgeBudgetDivisor = 10;
constexpr uint64_t kMaxHedgeBudget = 16 * kMiB;
constexpr Duration kHedgeDelayWithoutBudget = 500ms;

Result<VolumeContents> decode_contents(const wire::ReadRequest& request,
                                       const rpc::Reply<wire::ReadResponse>& reply) {
  const uint64_t request_end = request.offset() + request.length();
  VolumeContents contents{{}, concatenate_buffers(reply.payload)};
  ASSIGN_OR_RETURN(contents.extents, wire::decode_extents(reply.message.extents(), request_end));
  uint64_t covered_end = request.offset();
  for (const Extent& extent : contents.extents) {
    covered_end += extent.range.length;
  }
  const bool is_contiguous = !contents.extents.empty() && contents.extents.back().range.end() == covered_end;
  const bool is_complete =
      covered_end == request_end && contents.data.size() == wire::get_payload_size(contents.extents);
  if (!is_contiguous || !(is_complete || request.allocation_only()) ||
      compute_crc32c(contents.data.as_span()) != reply.message.payload_crc32c()) {
    return make_error(ErrorCode::kCorruption,
                      "read response has invalid extents or checksum: log_id={} offset={} length={}",
                      request.log_id(), request.offset(), request.length());
  }
  return contents;
}

class HedgedRead {
 public:
  HedgedRead(ReplicaSet& replicas, wire::ReadRequest request)
      : replicas_(replicas),
        context_(replicas.get_context()),
        request_(std::move(request)),
        channel_(get_channel(request_.traffic_class())),
        // Mixed, so that the replica does not correlate with the log in a sequential scan.
        rotation_((context_.holder.incarnation() + context_.read_bytes / kReplicaRunSize) *
                      0x9e3779b97f4a7c15 >>
                  32) {
    context_.read_bytes += std::max(get_data_size(), kBlockSize);
    context_.hedge_budget_bytes =
        std::min(context_.hedge_budget_bytes + get_data_size() / kHedgeBudgetDivisor, kMaxHedgeBudget);
    request_.set_log_id(replicas.get_log_id());
    if (is_guard_enabled("read_floor")) {
      *request_.mutable_minimum() = wire::encode_position(replicas.get_read_floor());
    }
  }

  Task<Result<VolumeContents>> run_attempts() {
    while (!result_) {
      CO_RETURN_IF_ERROR(replicas_.get_status());
      if (std::ranges::all_of(attempts_, [&](const Attempt& attempt) { return check_overdue(attempt); })) {
        start_next_attempt();
      }
      co_await attempt_ended_.wait_until(get_time() + kHedgeCheckInterval);
    }
    co_return std::move(*result_);
  }

 private:
  // The most recent request to one replica.
  struct Attempt {
    std::shared_ptr<RemoteReplica> replica;
    TimePoint start_time;
    // kNoDeadline while the request is pending.
    TimePoint retry_time = kNoDeadline;
    bool is_corrupt = false;
  };

  static void penalize_replica(RemoteReplica& replica) { replica.read_penalty_end = get_time() + 1s; }

  uint64_t get_data_size() const { return request_.allocation_only() ? 0 : request_.length(); }

  Attempt* find_attempt(const RemoteReplica& replica) {
    const auto attempt = std::ranges::find_if(
        attempts_, [&](const Attempt& candidate) { return candidate.replica.get() == &replica; });
    return attempt == attempts_.end() ? nullptr : &*attempt;
  }

  // Returns whether `attempt` has failed or is too slow to wait for.
  bool check_overdue(const Attempt& attempt) {
    if (attempt.retry_time != kNoDeadline) {
      return true;
    }
    ShardClient& shard = *attempt.replica->shard;
    shard.check_health();
    const auto byte_count = static_cast<int64_t>(get_data_size());
    const Duration hedge_delay = kHedgeLatencyFactor * context_.read_latencies[channel_] +
                                 byte_count * kHedgeDelayPerByte + context_.read_queue.estimate_delay();
    if (shard.is_responsive() && get_time() < attempt.start_time + hedge_delay) {
      return false;
    }
    penalize_replica(*attempt.replica);
    return !shard.is_responsive() || context_.hedge_budget_bytes >= get_data_size() ||
           get_time() >= attempt.start_time + kHedgeDelayWithoutBudget;
  }

  bool is_in_other_zone(const RemoteReplica& replica) const {
    return !context_.zone.empty() && replica.server.zone() != context_.zone;
  }

  // Lower is better.
  auto get_rank(const RemoteReplica& replica) {
    const Attempt* attempt = find_attempt(replica);
    return std::tuple(attempt ? attempt->retry_time : TimePoint::min(), !replica.shard->is_responsive(),
                      replica.matched_sequence < request_.minimum().sequence(),
                      get_time() < replica.read_penalty_end, is_in_other_zone(replica));
  }

  void start_next_attempt() {
    const ReplicaList& candidates = replicas_.get_replicas();
    std::shared_ptr<RemoteReplica> best;
    for (size_t index = 0; index < candidates.size(); ++index) {
      const auto& candidate = candidates[(rotation_ + index) % candidates.size()];
      if (!best || get_rank(*candidate) < get_rank(*best)) {
        best = candidate;
      }
    }
    Attempt* attempt = find_attempt(*best);
    if (attempt != nullptr && get_time() < attempt->retry_time) {
      return;
    }
    if (std::ranges::count(attempts_, kNoDeadline, &Attempt::retry_time) > 0) {
      ++context_.counters.hedged_read_count;
      context_.hedge_budget_bytes -= std::min(context_.hedge_budget_bytes, get_data_size());
    }
    context_.counters.cross_zone_read_bytes += is_in_other_zone(*best) ? get_data_size() : 0;
    (attempt ? *attempt : attempts_.emplace_back()) = {best, get_time()};
    requests_.spawn(run_attempt(std::move(best)));
  }

  Task<> run_attempt(std::shared_ptr<RemoteReplica> replica) {
    Result<VolumeContents> contents = co_await read_replica(*replica);
    Attempt& attempt = *find_attempt(*replica);
    attempt_ended_.notify_all();
    if (contents) {
      Duration& latency = context_.read_latencies[channel_];
      latency += (std::min<Duration>(get_time() - attempt.start_time, 4 * latency + 10ms) - latency) / 16;
    } else {
      penalize_replica(*replica);
      attempt.retry_time = get_time() + backoff_.take_delay();
      attempt.is_corrupt = contents.error().code == ErrorCode::kCorruption;
    }
    if (contents || is_deleted_ || are_all_replicas_corrupt()) {
      result_.emplace(std::move(contents));
      requests_.cancel_all();
    }
  }

  bool are_all_replicas_corrupt() {
    return std::ranges::all_of(replicas_.get_replicas(), [&](const auto& replica) {
      const Attempt* attempt = find_attempt(*replica);
      return attempt != nullptr && attempt->is_corrupt;
    });
  }

  Task<Result<VolumeContents>> read_replica(RemoteReplica& replica) {
    request_.set_epoch(replicas_.get_epoch());
    CO_ASSIGN_OR_RETURN(const auto reply,
                        co_await replica.shard->call(wire::kRead, request_, channel_, kReadTimeout));
    if (reply.message.membership_number() > replicas_.get_membership().number()) {
      wire::ProbeRequest probe;
      probe.set_log_id(request_.log_id());
      CO_ASSIGN_OR_RETURN(const auto probed, co_await replica.shard->call(wire::kProbe, std::move(probe)));
      replicas_.adopt_membership(probed.message.state().membership());
    }
    const wire::LogStatus status = reply.message.status();
    if (status == wire::LOG_STATUS_OK) {
      co_return decode_contents(request_, reply);
    }
    is_deleted_ = status == wire::LOG_STATUS_DELETED;
    co_return make_error(is_deleted_ ? ErrorCode::kNotFound : ErrorCode::kUnavailable,
                         "{} rejected a read: log_id={} status={}", replica.server.name(), request_.log_id(),
                         wire::LogStatus_Name(status));
  }

  ReplicaSet& replicas_;
  PoolContext& context_;
  wire::ReadRequest request_;
  Channel channel_;
  uint64_t rotation_;
  Backoff backoff_{1ms, 100ms};
  std::vector<Attempt> attempts_;
  bool is_deleted_ = false;
  std::optional<Result<VolumeContents>> result_;
  Condition attempt_ended_;
  TaskScope requests_;
};

Task<Result<VolumeContents>> run_queued_read(ReplicaSet& replicas, const wire::ReadRequest& request) {
  std::optional<storage_client::ReadQueue::Entry> entry;
  if (!request.allocation_only() && request.length() >= flow::kQueueBudget) {
    storage_client::ReadQueue& queue = replicas.get_context().read_queue;
    co_await queue.wait_for_capacity(request.length());
    entry.emplace(queue, request.length());
  }
  HedgedRead read(replicas, request);
  co_return co_await read.run_attempts();
}

// For a range that is corrupt on every replica, possibly in different blocks.
Task<Result<VolumeContents>> read_halves(ReplicaSet& replicas, wire::ReadRequest request) {
  const uint64_t end_offset = request.offset() + request.length();
  request.set_length(align_down(request.length() / 2, kSectorSize));
  CO_ASSIGN_OR_RETURN(VolumeContents contents, co_await read_log(replicas, request));
  request.set_offset(request.offset() + request.length());
  request.set_length(end_offset - request.offset());
  CO_ASSIGN_OR_RETURN(const VolumeContents second_half, co_await read_log(replicas, request));
  std::ranges::copy(second_half.extents, std::back_inserter(contents.extents));
  contents.data = concatenate_buffers({contents.data, second_half.data});
  co_return contents;
}

}  // namespace

Task<Result<VolumeContents>> read_log(ReplicaSet& replicas, wire::ReadRequest request) {
  Result<VolumeContents> contents = co_await run_queued_read(replicas, request);
  if (!contents && contents.error().code == ErrorCode::kCorruption && !request.allocation_only() &&
      request.length() > kSectorSize) {
    co_return co_await read_halves(replicas, std::move(request));
  }
  co_return contents;
}

}  // namespace handoff::replication
