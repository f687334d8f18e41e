#pragma once

#include "host/hypervisor/hypervisor.h"
#include "host/hypervisor/qemu/instance_directory.h"

namespace handoff::qemu {

// The account of the QEMU processes, if it is not the daemon's.
struct QemuUser {
  uid_t user_id = 0;
  gid_t group_id = 0;
};

// Returns nullopt for an empty name.
Result<std::optional<QemuUser>> find_user(const std::string& name);

// These have no effect without a user.

// Lets QEMU create its sockets in `directory`, whose grandparent is the daemon's socket directory.
Result<> share_directory(const std::optional<QemuUser>& user, const InstanceDirectory& directory);
// Lets QEMU connect to the exports.
Result<> share_disks(const std::optional<QemuUser>& user,
                     const std::vector<hypervisor::DiskAttachment>& disks);
// Makes `arguments` run as the user, in the same process.
void add_user_switch(const std::optional<QemuUser>& user, std::vector<std::string>& arguments);

}  // namespace handoff::qemu
