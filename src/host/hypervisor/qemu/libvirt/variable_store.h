#pragma once

// Copies a UEFI variable store between the file domain.nvram_path and `domain`. All functions block.

#include "base/common/result.h"
#include "protocol/vm.pb.h"

namespace handoff::qemu {

// A missing file, which libvirt creates at the first boot, clears the contents.
Result<> read_variable_store(wire::LibvirtDomain& domain);
// If `domain` has no contents, it removes the file, which another domain may have left.
Result<> write_variable_store(const wire::LibvirtDomain& domain);
// Removes the file if libvirt has chosen its directory, and no other host can share it. A later domain of the
// same name would get it.
void remove_private_variable_store(const std::string& path);

}  // namespace handoff::qemu
