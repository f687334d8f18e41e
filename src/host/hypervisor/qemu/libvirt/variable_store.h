#pragma once

// Copies a UEFI variable store between the file domain.nvram_path and `domain`. Both functions block.

#include "base/common/result.h"
#include "protocol/vm.pb.h"

namespace handoff::qemu {

// A missing file, which libvirt creates at the first boot, clears the contents.
Result<> read_variable_store(wire::LibvirtDomain& domain);
// Has no effect if `domain` has no contents.
Result<> write_variable_store(const wire::LibvirtDomain& domain);

}  // namespace handoff::qemu
