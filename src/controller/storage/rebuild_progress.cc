#include "controller/storage/rebuild_progress.h"

#include <algorithm>

#include "controller/placement/replica_placement.h"

namespace handoff::controller {
namespace {

// The nearly empty logs move first, and their duration does not show the rate of a copy.
constexpr uint64_t kMinMovedBytes = kMiB;

}  // namespace

void RebuildProgress::take_sample(const Inventory& inventory) {
  std::set<ServerId> server_ids;
  const uint64_t previous_bytes = std::exchange(remaining_bytes_, 0);
  for (const auto& [server_id, server] : inventory.servers) {
    if (!server.needs_replacement || server.log_ids.empty()) {
      continue;
    }
    server_ids.insert(server_id);
    for (const LogId log_id : server.log_ids) {
      const Log& log = inventory.logs.at(log_id);
      const uint64_t log_bytes = estimate_log_bytes(inventory, log);
      // The joint membership that follows the copy has the next number.
      const bool is_copying = log.record.membership_number() <= log.copied_membership_number + 1;
      remaining_bytes_ += log_bytes - (is_copying ? std::min(log_bytes, log.copied_bytes) : 0);
    }
  }
  if (server_ids.empty() || !std::ranges::includes(server_ids_, server_ids)) {
    start_time_ = get_time();
    initial_bytes_ = 0;
  }
  if (remaining_bytes_ != previous_bytes) {
    change_time_ = get_time();
  }
  initial_bytes_ = std::max(initial_bytes_, remaining_bytes_);
  server_ids_ = std::move(server_ids);
}

std::optional<Duration> RebuildProgress::estimate_remaining_time(Duration scan_interval) const {
  if (remaining_bytes_ == 0 || initial_bytes_ - remaining_bytes_ < kMinMovedBytes) {
    return std::nullopt;
  }
  const double remaining_ratio = static_cast<double>(remaining_bytes_) / (initial_bytes_ - remaining_bytes_);
  constexpr double kMaxSeconds = 365 * 86400;
  const double seconds = remaining_ratio * to_seconds(change_time_ - start_time_);
  // The progress of a running copy is known only from each replica scan. If that is overdue, the rebuild has
  // slowed down.
  const Duration age = get_time() - change_time_;
  const double estimate = age <= scan_interval ? std::max(seconds - to_seconds(age), 1.0)
                                               : remaining_ratio * to_seconds(get_time() - start_time_);
  return std::chrono::duration_cast<Duration>(1s * std::min(kMaxSeconds, estimate));
}

}  // namespace handoff::controller
