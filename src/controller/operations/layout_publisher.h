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
  void handle_report(const wire::HostStatus& status);

 private:
  Task<Result<>> send_layout(uint64_t group_id);

  Inventory& inventory_;
  HostClient& host_client_;
  // By host name.
  std::map<std::string, uint64_t> incarnations_;
  WorkQueue updates_;
};

}  // namespace handoff::controller
