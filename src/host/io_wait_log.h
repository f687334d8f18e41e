#pragma once

#include <map>

#include "base/common/identifiers.h"
#include "base/io/runtime.h"
#include "protocol/io_waits.h"

namespace handoff::host {

// The I/O waits of one shard's groups that no controller has received yet.
class IoWaitLog {
 public:
  // list_group_ids returns the groups that a stall of the event loop has delayed.
  IoWaitLog(Runtime& runtime, std::function<std::vector<GroupId>()> list_group_ids);

  // Stalls are detected only between these calls, so that a shard without groups has no timer.
  void start_stall_checks();
  void stop_stall_checks() { tasks_.cancel_all(); }

  // Records a wait from start_time until now.
  void record_wait(GroupId group_id, wire::IoWaitCause cause, TimePoint start_time,
                   const std::string& operation = "", const std::string& disk_name = "");
  void add_status(wire::HostStatus& status) const;
  // A controller has received the status that was started at status_time.
  void erase_reported_waits(TimePoint status_time);

 private:
  struct Entry {
    wire::IoWaitPeriod period;
    TimePoint update_time;
  };

  Task<> check_for_stalls();
  void check_for_stall();
  void add_period(GroupId group_id, wire::IoWaitCause cause, TimePoint start_time, wire::IoWait wait);

  Runtime& runtime_;
  std::function<std::vector<GroupId>()> list_group_ids_;
  std::map<GroupId, std::vector<Entry>> entries_;
  TimePoint next_check_time_;
  TimePoint stall_start_time_;
  TimePoint stall_end_time_;
  TaskScope tasks_;
};

}  // namespace handoff::host
