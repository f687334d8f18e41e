#pragma once

#include "controller/state/inventory.h"
#include "protocol/report.pb.h"

namespace handoff::controller {

// Keeps a copy of all cordons on each storage server, and adds those that an etcd restore has lost.
class CordonCopies {
 public:
  explicit CordonCopies(Inventory& inventory) : inventory_(inventory) {}

  // Removes status.cordons and adopts them. Returns the list that must replace them on that server, if any.
  Task<std::optional<wire::CordonList>> exchange_list(wire::StorageStatus& status);
  // Waits until a server has reported the host's current cordons, for at most 1.5 s.
  Task<> wait_for_copy(const Host& host);
  // Adopts the cordons that servers have named for `host` while it had no record.
  void adopt_for_new_host(Host& host);

 private:
  void adopt_list(const wire::CordonList& list);
  wire::CordonList build_list() const;

  Inventory& inventory_;
  // Of hosts that joined after the backup, and have not reported since the restore.
  wire::CordonList unrecorded_;
  // The highest version that a server has reported, by host name.
  std::map<std::string, uint64_t> copied_versions_;
  Condition list_reported_;
};

}  // namespace handoff::controller
