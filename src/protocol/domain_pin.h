#pragma once

#include <cstdint>
#include <string>

namespace handoff::wire {

// What an ownership log knows about the disk graph of an adopted domain. The controller's record can be
// outdated, and this cannot: libvirt gives the guest no image before the pin has committed. Each owner
// inherits it. See journal/decisions/libvirt-lock-driver.md.
struct DomainPin {
  // The host whose libvirt has the newest definition. If it is empty, storage knows nothing.
  std::string host_name;
  // The domain has state on that host, or is being changed, so it must not boot on another.
  bool is_exclusive = false;
  // See LibvirtDomain.disk_digest. 0 during a change.
  uint32_t disk_digest = 0;

  bool operator==(const DomainPin&) const = default;

  // Whether a definition with definition_digest has the images that the guest last wrote to.
  bool confirms_digest(uint32_t definition_digest) const {
    return host_name.empty() || (disk_digest != 0 && disk_digest == definition_digest);
  }
};

}  // namespace handoff::wire
