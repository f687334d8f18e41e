#include "host/attachment/disk_limiter.h"

#include "base/common/sizes.h"

namespace handoff::attachment {
namespace {

// A client may catch up on this much idle time, so that its own delays do not keep it below its limit.
constexpr Duration kMaxCatchUpDuration = 100ms;
constexpr int kCostAverageDivisor = 8;
// Under a low limit, no later request would correct the latency of one that met a stall.
constexpr Duration kMaxLatencyAge = 5s;

}  // namespace

bool DiskLimiter::set_limits(const wire::VersionedDiskLimits& limits) {
  if (limits.version() <= limits_.version()) {
    return false;
  }
  limits_ = limits;
  create_buckets();
  return true;
}

void DiskLimiter::clear_burst_credit() {
  create_buckets();
  for (Bucket& bucket : buckets_) {
    bucket.tokens.reserve_tokens(bucket.burst_credit, get_time());
  }
}

void DiskLimiter::create_buckets() {
  buckets_.clear();
  last_delayed_reply_time_ = TimePoint::min();
  const wire::DiskLimits& limits = limits_.limits();
  const Duration burst_duration =
      limits.has_burst_duration_ns() ? Duration(limits.burst_duration_ns()) : wire::kDefaultBurstDuration;
  for (const wire::DiskRateKind& kind : wire::kDiskRateKinds) {
    const auto [sustained, burst] = wire::get_disk_rate(limits, kind);
    if (sustained) {
      const auto excess_rate = static_cast<double>(burst.value_or(*sustained) - *sustained);
      add_bucket(kind, static_cast<double>(*sustained), excess_rate * to_seconds(burst_duration));
    }
    if (burst) {
      add_bucket(kind, static_cast<double>(*burst), 0);
    }
  }
}

void DiskLimiter::add_bucket(const wire::DiskRateKind& kind, double rate, double burst_credit) {
  // At any limit, an idle disk answers one small request at once.
  const double capacity =
      std::max<double>(rate * to_seconds(kMaxCatchUpDuration), kind.counts_bytes ? kBlockSize : 1);
  buckets_.push_back({kind, TokenBucket(rate, capacity + burst_credit), burst_credit});
}

RequestCost DiskLimiter::get_recent_cost() const {
  return {.latency = last_request_time_ > get_time() - kMaxLatencyAge ? mean_cost_.latency : 0s,
          .written_bytes = mean_cost_.written_bytes};
}

std::optional<RequestCost> DiskLimiter::find_cost_if_limited_since(TimePoint time) const {
  return last_delayed_reply_time_ > time ? std::optional(get_recent_cost()) : std::nullopt;
}

TimePoint DiskLimiter::charge_request(RequestKind kind, uint64_t size, Duration latency) {
  const TimePoint now = get_time();
  mean_cost_ = get_recent_cost();
  last_request_time_ = now;
  mean_cost_.latency += (latency - mean_cost_.latency) / kCostAverageDivisor;
  mean_cost_.written_bytes +=
      (static_cast<double>(kind == RequestKind::kRead ? 0 : size) - mean_cost_.written_bytes) /
      kCostAverageDivisor;
  TimePoint reply_time = now;
  for (Bucket& bucket : buckets_) {
    if (const double count = bucket.count_tokens(kind, size); count > 0) {
      reply_time = std::max(reply_time, bucket.tokens.reserve_tokens(count, now));
    }
  }
  if (reply_time > now) {
    last_delayed_reply_time_ = std::max(last_delayed_reply_time_, reply_time);
  }
  return reply_time;
}

void DiskLimiter::refund_request(RequestKind kind, uint64_t size) {
  for (Bucket& bucket : buckets_) {
    bucket.tokens.reserve_tokens(-bucket.count_tokens(kind, size), get_time());
  }
}

double DiskLimiter::Bucket::count_tokens(RequestKind request_kind, uint64_t size) const {
  if (request_kind == RequestKind::kRead ? !kind.counts_reads : !kind.counts_writes) {
    return 0;
  }
  return kind.counts_bytes ? static_cast<double>(size) : 1;
}

}  // namespace handoff::attachment
