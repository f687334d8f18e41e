#pragma once

// What the controller and storage keep of an adopted domain.

#include "host/hypervisor/qemu/libvirt/domain_calls.h"
#include "protocol/domain_pin.h"

namespace handoff::qemu {

// Returns LibvirtDomain.disk_digest for the XML and the blockers of `domain`. It is never 0.
Result<uint32_t> compute_disk_digest(const wire::LibvirtDomain& domain);

// Returns the pin of a guest that is about to run on host_name with the definition of `domain`.
Result<wire::DomainPin> make_initial_pin(const wire::LibvirtDomain& domain, const std::string& host_name);

// Sets the disk digest, and omits the contents that exceed wire::kMaxDomainContentsSize. That is a blocker,
// unless the domain is externally managed, and so never boots from its record.
Result<> complete_record(DomainState& state, bool is_externally_managed);

}  // namespace handoff::qemu
