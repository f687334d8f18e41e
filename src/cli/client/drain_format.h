#pragma once

#include <fmt/core.h>

#include "api/migration.pb.h"
#include "base/common/units.h"

namespace handoff::client {

// Returns an empty string if the host has no blocker.
inline std::string format_first_blocker(const v1::DrainHost& host) {
  if (host.blockers().empty()) {
    return "";
  }
  const v1::Blocker& blocker = host.blockers(0);
  return fmt::format("{} {}: {}", blocker.kind(), blocker.name(), blocker.reason());
}

// Returns ", 3 of 8 VMs crashed before their migration", or an empty string. `progress` is a Drain or a
// DrainHost.
std::string format_crashed_vms(const auto& progress) {
  const uint32_t count = progress.crashed_vm_count();
  return count == 0 ? ""
                    : fmt::format(", {} of {} VMs crashed before their migration", count,
                                  progress.vm_count_at_start());
}

// Returns ", RAM 1GiB sent and 3GiB left, ...", or an empty string without RAM.
inline std::string format_memory_progress(uint64_t sent_bytes, uint64_t remaining_bytes,
                                          uint64_t dirty_bytes_per_second, uint32_t throttle_percentage) {
  if (sent_bytes == 0 && remaining_bytes == 0) {
    return "";
  }
  return fmt::format(", RAM {} sent and {} left, dirtied at {}, throttle {}%", format_size(sent_bytes),
                     format_size(remaining_bytes), format_bandwidth(dirty_bytes_per_second),
                     throttle_percentage);
}

// Returns ", about 12s left", or an empty string. `progress` is a Drain, a DrainHost or a Migration.
std::string format_time_left(const auto& progress) {
  if (!progress.has_estimated_remaining_ns()) {
    return "";
  }
  const auto seconds = std::chrono::ceil<std::chrono::seconds>(Duration(progress.estimated_remaining_ns()));
  return fmt::format(", about {} left", format_duration(std::max<Duration>(seconds, 1s)));
}

// Returns both parts for a Drain or a DrainHost.
std::string format_drain_progress(const auto& progress) {
  return format_memory_progress(progress.memory_sent_bytes(), progress.memory_remaining_bytes(),
                                progress.memory_dirty_bytes_per_second(), progress.throttle_percentage()) +
         format_time_left(progress);
}

}  // namespace handoff::client
