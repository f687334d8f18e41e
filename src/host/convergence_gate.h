#pragma once

#include <functional>
#include <optional>

#include "host/attachment/attachment.h"

namespace handoff::host {

// Decides when the handoff of a group may start to converge, and runs the group's early writeback until then.
class ConvergenceGate {
 public:
  explicit ConvergenceGate(attachment::Attachment& attachment) : attachment_(attachment) {}

  // After a restart: delays handoffs while the guest may be waiting to reconnect a disk, because it could not
  // stop before then. Calls on_reconnection when one has reconnected.
  void watch_reconnection(Duration outage_duration, std::function<void()> on_reconnection);
  // Delays handoffs until permit_convergence.
  void defer_convergence();
  void permit_convergence();
  // Cancels the early writeback when it returns.
  Task<> wait_until_permitted();

  // Writes back what is dirty now, within `limiter`. Has no effect while is_writing_back_early().
  void start_early_writeback(std::shared_ptr<BandwidthLimiter> limiter);
  // Also permits convergence.
  void stop_early_writeback();
  bool is_writing_back_early() const { return !early_writeback_.empty(); }

 private:
  attachment::Attachment& attachment_;
  // Present while convergence is deferred.
  std::optional<Future<bool>> permitted_;
  // Present after watch_reconnection.
  std::optional<Future<bool>> reconnected_;
  TaskScope early_writeback_;
  TaskScope reconnection_watch_;
};

}  // namespace handoff::host
