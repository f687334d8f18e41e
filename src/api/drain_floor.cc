#include "api/drain_floor.h"

#include <algorithm>
#include <numeric>

#include "protocol/limits.h"

namespace handoff::api {
namespace {

// Guests that would need more of a bandwidth are slowed down.
constexpr double kMaxWriteShare = 0.9;
constexpr double kMaxSeconds = 1e9;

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
