#pragma once

#include "controller/operations/host_client.h"
#include "controller/operations/work_queue.h"

namespace handoff::controller {

// Sends changed memberships and server addresses to the hosts that use them.
class LayoutPublisher {
 public:
  LayoutPublisher(const Context& context, HostClient& host_client);

  // Precondition: the caller is not inside a batch, because an image may have any number of clones.
  void publish_log(const stored::Log& log);

 private:
  void mark_stale(uint64_t group_id);
  Task<Result<>> send_layout(uint64_t group_id);

  Inventory& inventory_;
  HostClient& host_client_;
  WorkQueue updates_;
};

}  // namespace handoff::controller
