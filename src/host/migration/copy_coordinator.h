#pragma once

#include <deque>

#include "host/hypervisor/hypervisor.h"
#include "host/hypervisor/memory/copy_scheduler.h"
#include "host/migration/destination_client.h"

namespace handoff::migration {

// Reports one outgoing memory copy to the CopySchedulers of its source and of its destination, and holds the
// copy unless both let it send. Construction joins the source's queue, and destruction leaves it.
class CopyCoordinator {
 public:
  // The arguments must outlive this object. has_own_limit means a bandwidth limit for this migration alone.
  CopyCoordinator(MigrationId migration_id, hypervisor::CopyScheduler& scheduler,
                  const hypervisor::VirtualMachine& vm, MemoryLinkState& link, DestinationClient& destination,
                  bool has_own_limit)
      : migration_id_(migration_id),
        scheduler_(scheduler),
        vm_(vm),
        link_(link),
        destination_(destination),
        has_own_limit_(has_own_limit) {}

  // Returns the time until the source would let the copy start. Later copies wait for this one only while
  // this function or wait_for_start is being called.
  Duration estimate_wait();
  // The copies ahead of it have their own timeouts, so this wait has none.
  Task<> wait_for_start();
  // Runs from the start of the copy until it is cancelled.
  Task<> control_copy();

 private:
  // Of the first pass, with the link to itself.
  double estimate_copy_seconds() const;
  // Whether the schedulers disregard its dirty rate and its rate of sending.
  bool is_short() const;
  // Whether a bandwidth limit has recently delayed the copy.
  bool is_limited() const;
  wire::CopyDemand describe_demand();
  hypervisor::CopyScheduler::Decision update_source(wire::CopyDemand demand, bool is_active);
  Task<wire::ScheduleCopyResponse> update_destination(wire::CopyDemand demand, bool is_active);
  uint64_t measure_rate(uint64_t sent_bytes);

  MigrationId migration_id_;
  hypervisor::CopyScheduler& scheduler_;
  const hypervisor::VirtualMachine& vm_;
  MemoryLinkState& link_;
  DestinationClient& destination_;
  const bool has_own_limit_;
  hypervisor::CopyScheduler::Ticket ticket_ = scheduler_.take_ticket();
  // A hypervisor's samples of a guest that writes in bursts vary widely, so the demand has their mean.
  double dirty_rate_sum_ = 0;
  uint64_t dirty_rate_count_ = 0;
  // The sent bytes at each update, back to the last one before kCopyRateWindow.
  std::deque<std::pair<TimePoint, uint64_t>> progress_;
};

}  // namespace handoff::migration
