#pragma once

#include "controller/operations/host_client.h"
#include "controller/operations/work_queue.h"

namespace handoff::controller {

// Sends changed memberships and server addresses to the hosts that use them.
class LayoutPublisher {
 public:
  LayoutPublisher(const Context& context, HostClient& host_client);

  void publish_log(const stored::Log& log);
  void publish_group(uint64_t group_id);
  // Publishes the groups in the first report of a host process. That covers the changes which a previous
  // leader did not deliver, and those after the host had saved its layouts for a restart.
  // Each report also publishes the groups that the host has without a record, such as one that it was closing
  // during a lossy recovery of the catalog.
  void handle_report(const wire::HostStatus& status);

 private:
  Task<Result<>> send_layout(uint64_t group_id);

  Inventory& inventory_;
  HostClient& host_client_;
  // By host name.
  std::map<std::string, uint64_t> incarnations_;
  // By group ID: the hosts outside Group::hosts that have reported the group since its last update.
  std::map<uint64_t, std::set<std::string>> unrecorded_hosts_;
  WorkQueue updates_;
};

}  // namespace handoff::controller
