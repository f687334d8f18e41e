#include "tests/support/fleet/simulated_launcher.h"

#include "tests/support/require_success.h"
#include "tests/support/simulator/network/socket_table.h"

namespace handoff::sim {

void SimulatedLauncher::prepare_start(host::HostOptions& options) {
  memory_ = std::exchange(retained_, std::nullopt);
  if (!memory_ || memory_->boot_index != node_.get_boot_index()) {
    memory_.emplace(Memory{.boot_index = node_.get_boot_index()});
  }
  options.cache.memory_fd = memory_->cache.get_descriptor();
  options.record_store = test::require_success(host::RecordStore::open(memory_->records.get_descriptor()));
}

void SimulatedLauncher::crash_daemon() {
  if (!node_.is_running() || !memory_ || has_crashed()) {
    return;
  }
  retained_ = {memory_->cache.copy_contents(), memory_->records.copy_contents(), memory_->boot_index};
  if (!is_daemon_executing()) {
    node_.kill();
    return;
  }
  node_.get_sockets().abort_all(/*should_notify_peers=*/true);
  node_.get_disk().invalidate_open_files();
  node_.freeze();
  scheduler_.schedule_event(scheduler_.get_elapsed_time(), [this] {
    if (has_crashed()) {
      node_.kill();
    }
  });
}

void SimulatedLauncher::record_step() {
  if (remaining_step_count_ == 0 || !is_daemon_executing()) {
    return;
  }
  if (--remaining_step_count_ == 0) {
    crash_daemon();
  }
}

bool SimulatedLauncher::is_daemon_executing() const {
  for (size_t index = 0; index < node_.get_options().shard_count; ++index) {
    if (&node_.get_executor(index) == &Executor::get_current()) {
      return true;
    }
  }
  return false;
}

}  // namespace handoff::sim
