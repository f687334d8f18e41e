#include "host/convergence_gate.h"

namespace handoff::host {
namespace {

// QEMU doubles the interval between its attempts to reconnect from the first value to the second.
constexpr Duration kMinReconnectInterval = 1s;
constexpr Duration kMaxReconnectInterval = 16s;
constexpr Duration kReconnectPollInterval = 20ms;

}  // namespace

// An idle disk reconnects only at its next request, so the wait ends after the longest possible interval.
void ConvergenceGate::watch_reconnection(Duration outage_duration, std::function<void()> on_reconnection) {
  const TimePoint deadline =
      get_time() + std::min(outage_duration, kMaxReconnectInterval) + kMinReconnectInterval;
  reconnected_.emplace();
  reconnection_watch_.spawn([this, deadline, notify = std::move(on_reconnection)]() -> Task<> {
    for (size_t count = attachment_.count_unconnected_disks(); count > 0 && get_time() < deadline;) {
      co_await sleep_for(kReconnectPollInterval);
      if (const size_t previous_count = std::exchange(count, attachment_.count_unconnected_disks());
          count < previous_count) {
        notify();
      }
    }
    reconnected_->set_value(true);
  });
}

void ConvergenceGate::defer_convergence() {
  if (!permitted_) {
    permitted_.emplace();
  }
}

void ConvergenceGate::permit_convergence() {
  if (const auto permitted = std::exchange(permitted_, std::nullopt)) {
    permitted->set_value(true);
  }
}

Task<> ConvergenceGate::wait_until_permitted() {
  if (reconnected_) {
    co_await reconnected_->wait();
  }
  if (permitted_) {
    co_await permitted_->wait();
  }
  early_writeback_.cancel_all();
}

void ConvergenceGate::start_early_writeback(std::shared_ptr<BandwidthLimiter> limiter) {
  if (!is_writing_back_early()) {
    early_writeback_.spawn([this, limiter = std::move(limiter)]() -> Task<> {
      // After a failure the data stays dirty, and the migration reports the cause.
      std::ignore = co_await attachment_.get_disks().write_back_early(*limiter);
    });
  }
}

void ConvergenceGate::stop_early_writeback() {
  early_writeback_.cancel_all();
  permit_convergence();
}

}  // namespace handoff::host
