#pragma once

#include <memory>

#include "host/hypervisor/run_deadline.h"

namespace handoff::attachment {

// Computes a guest's RunDeadline. A replacement boots only after both the storage lease and the controller's
// lease have ended, so either one lets the guest run. specs/lease_guest.pml checks these rules.
class RunLease {
 public:
  const std::shared_ptr<hypervisor::RunDeadline>& get_deadline() const { return deadline_; }
  bool has_expired() const;

  // An incoming copy needs no lease, because its hypervisor executes no guest code.
  void begin_incoming() { deadline_->set_time(kNoDeadline); }
  // Must precede the resumption of the incoming copy.
  void end_incoming() { deadline_->set_time(storage_lease_end_time_); }
  // Continues the deadline of an earlier process of this host.
  void inherit_deadline(TimePoint deadline) { extend_deadline(deadline); }
  // Shortens the inherited deadline. The result must be enforced and recorded before the host's first report.
  void end_restart_lease();

  void record_storage_lease(TimePoint end_time);
  void record_controller_lease(TimePoint end_time);

 private:
  void extend_deadline(TimePoint time);

  std::shared_ptr<hypervisor::RunDeadline> deadline_ = std::make_shared<hypervisor::RunDeadline>();
  TimePoint storage_lease_end_time_ = TimePoint::min();
};

}  // namespace handoff::attachment
