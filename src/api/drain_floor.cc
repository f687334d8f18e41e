#include "api/drain_floor.h"

#include <algorithm>
#include <numeric>

#include "protocol/limits.h"

namespace handoff::api {
namespace {

// Guests that would need more of a bandwidth are slowed down.
constexpr double kMaxWriteShare = 0.9;
constexpr double kMaxSeconds = 1e9;
// A guest that dirties more of the link's rate is throttled, to kThrottledDirtyShare.
constexpr double kMaxDirtyShare = 0.9;
constexpr double kThrottledDirtyShare = 0.5;

double sum_bandwidths(const std::vector<double>& bandwidths) {
  return std::ranges::count(bandwidths, 0) > 0 ? 0 : std::reduce(bandwidths.begin(), bandwidths.end());
}

std::optional<double> compute_seconds(double byte_count, double write_bytes_per_second, double bandwidth) {
  if (bandwidth == 0) {
    return std::nullopt;
  }
  return byte_count / (bandwidth - std::min(write_bytes_per_second, kMaxWriteShare * bandwidth));
}

}  // namespace

double get_lower_bandwidth(double first, double second) {
  return first == 0 || second == 0 ? std::max(first, second) : std::min(first, second);
}

// The second pass has what the guest dirties during the first, up to the pages that it rewrites at all. Each
// further pass is smaller by the ratio of the rates.
double compute_unavoidable_resent_bytes(const wire::MemoryProgress& copy, double link_bytes_per_second) {
  if (link_bytes_per_second == 0) {
    return 0;
  }
  const double running_share = std::max(1 - copy.throttle_percentage() / 100.0, 0.01);
  const double dirty_share =
      static_cast<double>(copy.dirty_bytes_per_second()) / running_share / link_bytes_per_second;
  const auto populated_bytes = static_cast<double>(copy.populated_bytes());
  const double second_pass_bytes =
      std::min(dirty_share * populated_bytes, static_cast<double>(copy.rewritten_bytes()));
  return std::min(
      second_pass_bytes / (1 - (dirty_share > kMaxDirtyShare ? kThrottledDirtyShare : dirty_share)),
      std::max(static_cast<double>(copy.sent_bytes()) - populated_bytes, 0.0));
}

std::optional<Duration> compute_drain_floor(const DrainWork& work) {
  std::optional<double> seconds;
  DrainWork::Source total{.write_bytes_per_second = work.other_write_bytes_per_second};
  for (const DrainWork::Source& source : work.sources) {
    seconds = std::max(seconds, compute_seconds(source.memory_bytes + source.dirty_bytes,
                                                source.write_bytes_per_second, source.link_bytes_per_second));
    total.memory_bytes += source.memory_bytes;
    total.dirty_bytes += source.dirty_bytes;
    total.write_bytes_per_second += source.write_bytes_per_second;
  }
  seconds =
      std::max({seconds, compute_seconds(total.memory_bytes, 0, sum_bandwidths(work.destination_bandwidths)),
                compute_seconds(total.dirty_bytes, total.write_bytes_per_second,
                                sum_bandwidths(work.storage_bandwidths) / wire::kReplicaCount)});
  if (!seconds) {
    return std::nullopt;
  }
  return std::chrono::round<Duration>(std::chrono::duration<double>(std::min(*seconds, kMaxSeconds)));
}

}  // namespace handoff::api
