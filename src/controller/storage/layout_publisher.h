#pragma once

#include <deque>
#include <unordered_map>

#include "controller/context/host_client.h"
#include "controller/context/work_queue.h"

namespace handoff::controller {

// Sends changed memberships and server addresses to the hosts that use them.
class LayoutPublisher {
 public:
  LayoutPublisher(const TermContext& context, HostClient& host_client);

  void publish_log(const stored::Log& log);
  void publish_group(GroupId group_id);
  // Publishes the groups whose layout_digest is outdated in the first report of a host process. That covers
  // the changes which a previous leader did not deliver, and those after the host had saved its layouts for a
  // restart. Each report also publishes the groups that the host has without a record, such as one that it
  // was closing during a lossy recovery of the catalog.
  void handle_report(const wire::HostStatus& status);

 private:
  void publish_disks(const std::set<std::string>& disk_names);
  Task<> check_reported_digests();
  Task<Result<>> send_layout(GroupId group_id);

  Inventory& inventory_;
  HostClient& host_client_;
  // By host name.
  std::unordered_map<std::string, Incarnation> incarnations_;
  // The groups of first reports that have not been checked yet, each with its layout_digest.
  std::deque<std::pair<GroupId, uint64_t>> reported_digests_;
  // The hosts outside Group::hosts that have reported the group since its last update.
  std::map<GroupId, std::set<std::string>> unrecorded_hosts_;
  WorkQueue<GroupId> updates_;
  TaskScope digest_check_;
};

}  // namespace handoff::controller
