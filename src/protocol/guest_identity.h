#pragma once

// The identifiers that a guest reads from its hardware. Guests store them, so the derivations never change.

#include <string>

#include "base/common/result.h"

namespace handoff::wire {

// Returns at most the 20 bytes of a virtio-blk serial number: disk_name, or its start and a hash.
std::string make_disk_serial(const std::string& disk_name);

std::string make_vm_uuid(uint64_t cluster_id, const std::string& vm_name);
Result<> validate_optional_uuid(const std::string& uuid);

}  // namespace handoff::wire
