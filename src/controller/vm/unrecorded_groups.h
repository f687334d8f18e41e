#pragma once

#include "controller/context/host_client.h"

namespace handoff::controller {

// Tracks the groups that hosts report and the catalog lacks. A report never creates a record, and an owned
// group stays open until its ownership log is deleted or the operator closes it.
class UnrecordedGroups {
 public:
  struct Entry {
    std::string host_name;
    GroupId group_id;
  };

  UnrecordedGroups(const TermContext& context, HostClient& host_client)
      : inventory_(context.inventory), host_client_(host_client) {}

  // Replaces the host's entries. It closes leftover incoming exports, which have no data, in the background.
  void record_report(const wire::HostStatus& status);
  // Omits hosts that are down, and the groups that only a report from before their deletion may have shown.
  std::vector<Entry> list_groups() const;
  // Ends the guest, if any, and flushes and detaches the disks.
  Task<Result<>> close_group(Entry entry);

 private:
  Inventory& inventory_;
  HostClient& host_client_;
  // When each group was first reported, by host name and group ID.
  std::map<std::string, std::map<GroupId, TimePoint>> first_report_times_;
  std::set<GroupId> closing_group_ids_;
  TaskScope tasks_;
};

}  // namespace handoff::controller
