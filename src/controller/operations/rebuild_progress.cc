#include "controller/operations/rebuild_progress.h"

#include <algorithm>

#include "controller/state/replica_placement.h"

namespace handoff::controller {

void RebuildProgress::take_sample(const Inventory& inventory) {
  std::set<uint64_t> server_ids;
  remaining_bytes_ = 0;
  for (const auto& [server_id, server] : inventory.servers) {
    if (!server.needs_replacement || server.log_ids.empty()) {
      continue;
    }
    server_ids.insert(server_id);
    for (const uint64_t log_id : server.log_ids) {
      remaining_bytes_ += estimate_log_bytes(inventory, inventory.logs.at(log_id));
    }
  }
  if (!std::ranges::includes(server_ids_, server_ids)) {
    start_time_ = get_time();
    initial_bytes_ = 0;
  }
  initial_bytes_ = std::max(initial_bytes_, remaining_bytes_);
  server_ids_ = std::move(server_ids);
}

std::optional<Duration> RebuildProgress::estimate_remaining_time() const {
  if (remaining_bytes_ == 0 || remaining_bytes_ == initial_bytes_) {
    return std::nullopt;
  }
  const double remaining_ratio = static_cast<double>(remaining_bytes_) / (initial_bytes_ - remaining_bytes_);
  constexpr double kMaxSeconds = 365 * 86400;
  return std::chrono::duration_cast<Duration>(
      1s * std::min(kMaxSeconds, remaining_ratio * to_seconds(get_time() - start_time_)));
}

}  // namespace handoff::controller
