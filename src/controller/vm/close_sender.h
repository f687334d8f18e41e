#pragma once

#include "controller/context/host_client.h"
#include "controller/vm/ownership_reader.h"

namespace handoff::controller {

// Repeats a CloseGroupRequest until the host no longer has the group, or the CloseTimer expires.
class CloseSender {
 public:
  CloseSender(Inventory& inventory, HostClient& host_client, OwnershipReader& reader)
      : inventory_(inventory), host_client_(host_client), reader_(reader) {}

  // The response is empty if only a report has shown the end of the close.
  // Precondition: the caller holds the group's lock.
  Task<Result<wire::CloseGroupResponse>> send_close(Group& group, std::string host_name, Duration timeout,
                                                    bool discard_if_full);

 private:
  enum class ReportedState { kUnknown, kOpen, kClosing, kClosed };

  Task<ReportedState> wait_for_reported_state(const Group& group, std::string host_name,
                                              wire::HostStatusId known_status, int report_count);

  Inventory& inventory_;
  HostClient& host_client_;
  OwnershipReader& reader_;
};

}  // namespace handoff::controller
