#include "controller/state/group_limits.h"

#include "base/rpc/method.h"
#include "controller/state/layer_chain.h"
#include "protocol/limits.h"

namespace handoff::controller {

// The other quarter is for the rest of a request, such as a domain's definition.
static_assert(wire::kMaxGroupLayoutSize <= rpc::kMaxMessageSize / 4 * 3);

int64_t count_chain_logs(const Inventory& inventory, const stored::Disk& disk) {
  return std::ssize(list_chain_log_ids(inventory, disk));
}

Result<> check_group_fits(const Inventory& inventory, const stored::Group& group, int64_t added_log_count) {
  int64_t log_count = added_log_count;
  for (const std::string& name : group.disks()) {
    log_count += count_chain_logs(inventory, inventory.disks.at(name).record);
  }
  if (log_count > wire::kMaxGroupLogCount) {
    return make_error(
        ErrorCode::kLimitExceeded,
        "the layers of vm {} would have {} logs, and the limit is {}; delete some snapshots of its "
        "disks, or flatten those that are clones",
        group.vm().name(), log_count, wire::kMaxGroupLogCount);
  }
  return {};
}

}  // namespace handoff::controller
