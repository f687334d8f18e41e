#include "controller/state/crash_backoff.h"

#include <fmt/core.h>

#include "base/io/backoff.h"
#include "controller/state/inventory.h"

namespace handoff::controller {
namespace {

// A run of this length ends a series of crashes.
constexpr Duration kStableUptime = 1min;
constexpr Duration kInitialBackoff = 1s;
constexpr Duration kMaxBackoff = 64s;

bool has_run_stably(const Group& group) { return group.boot_time + kStableUptime <= get_time(); }

}  // namespace

void record_crash(Group& group, Host& host, const std::string& cause) {
  // The crash of a VM that has not yet worked anywhere says nothing about the host.
  if (has_run_stably(group) || group.boot_host != host.get_name()) {
    reset_crash_backoff(group);
    host.health.record_vm_failure(group.get_name(), cause);
  }
  Inventory::edit_without_saving(group).set_last_crash(fmt::format("host {}: {}", host.get_name(), cause));
  group.boot_host = host.get_name();
  group.boot_time = get_time();
  if (++group.crash_count > 1) {
    ++group.failure_counts[host.get_name()];
    group.restart_time =
        get_time() + compute_backoff_delay(kInitialBackoff, kMaxBackoff, group.crash_count - 2);
  }
}

void reset_crash_backoff(Group& group) {
  group.crash_count = 0;
  group.restart_time = TimePoint::min();
  group.failure_counts.clear();
}

std::string describe_crashes(const Group& group) {
  if (group.crash_count == 0 || (group.record.has_owner() && has_run_stably(group))) {
    return "";
  }
  return fmt::format("crashed on {}; consecutive_crash_count={}", group.record.last_crash(),
                     group.crash_count);
}

}  // namespace handoff::controller
