#include "host/attachment/run_lease.h"

#include <algorithm>

#include "base/common/guards.h"
#include "base/io/executor.h"
#include "protocol/limits.h"

namespace handoff::attachment {

bool RunLease::has_expired() const { return get_time() >= deadline_->get_time(); }

// The first report ends the controller's long timeout for a restart, and with it the earlier process's lease.
// The usual timeout that replaces it is longer than a storage lease.
void RunLease::end_restart_lease() {
  deadline_->set_time(
      std::min(deadline_->get_time(), get_time() + (wire::kLeaseDuration - wire::kLeaseDriftMargin)));
}

void RunLease::record_storage_lease(TimePoint end_time) {
  storage_lease_end_time_ = std::max(storage_lease_end_time_, end_time);
  extend_deadline(is_guard_enabled("run_deadline") ? end_time : kNoDeadline);
}

// After the deadline a replacement may have booted, which only storage is certain to know.
void RunLease::record_controller_lease(TimePoint end_time) {
  if (!has_expired()) {
    extend_deadline(end_time);
  }
}

void RunLease::extend_deadline(TimePoint time) {
  if (!deadline_->is_revoked()) {
    deadline_->set_time(std::max(deadline_->get_time(), time));
  }
}

}  // namespace handoff::attachment
