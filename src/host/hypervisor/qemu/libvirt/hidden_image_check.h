#pragma once

#include <set>

#include "host/hypervisor/qemu/libvirt/domain_calls.h"
#include "host/hypervisor/qemu/monitor/qmp_client.h"

namespace handoff::qemu {

// Finds the backing images that a running domain's XML omits. libvirt cannot read the header of an image on a
// handoff disk, so QEMU opens the backing file that it names by itself.
class HiddenImageCheck {
 public:
  // Replaces the blockers that read_domain has inherited for such images by what QEMU reports.
  Task<Result<>> update_blockers(QmpClient& monitor, DomainState& state);

 private:
  // DomainDisk::xml of the devices without a hidden image. Only a change of that element can add one.
  std::set<std::string> verified_devices_;
};

}  // namespace handoff::qemu
