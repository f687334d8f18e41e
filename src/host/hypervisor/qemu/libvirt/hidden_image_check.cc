#include "host/hypervisor/qemu/libvirt/hidden_image_check.h"

#include "host/hypervisor/qemu/guest_device.h"

namespace handoff::qemu {
namespace {

// `blocks` is the result of query-blockstats. QEMU starts the node names that it generates with '#'.
bool has_hidden_image(const Json& blocks, const std::string& device_id) {
  for (const Json& block : get_array(blocks)) {
    if (get_device_id(get_string(block, "/qdev")) != device_id) {
      continue;
    }
    for (const Json* node = &block; node->contains("backing");) {
      node = &node->at("backing");
      if (get_string(*node, "/node-name").starts_with('#')) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace

Task<Result<>> HiddenImageCheck::update_blockers(QmpClient& monitor, DomainState& state) {
  auto& recorded_blockers = *state.spec.mutable_qemu()->mutable_domain()->mutable_blockers();
  std::set<std::string> blockers(recorded_blockers.begin(), recorded_blockers.end());
  std::set<std::string> verified_devices;
  for (const DomainDisk& device : state.handoff_disks) {
    if (!device.may_have_hidden_image) {
      continue;
    }
    Json blocks;
    if (!verified_devices_.contains(device.xml)) {
      CO_ASSIGN_OR_RETURN(blocks, co_await monitor.execute_command("query-blockstats"));
    }
    if (has_hidden_image(blocks, device.device_id)) {
      blockers.insert(format_backing_blocker(device.target));
    } else {
      blockers.erase(format_backing_blocker(device.target));
      verified_devices.insert(device.xml);
    }
  }
  verified_devices_ = std::move(verified_devices);
  recorded_blockers.Assign(blockers.begin(), blockers.end());
  co_return {};
}

}  // namespace handoff::qemu
