#pragma once

#include <string>

namespace handoff::qemu {

struct Options {
  std::string program = "qemu-system-x86_64";
  std::string bridge_helper = "/usr/lib/qemu/qemu-bridge-helper";
  // The defaults for a VM's first boot. A host with the accelerator "kvm" also offers "tcg".
  std::string accelerator = "tcg";
  std::string cpu_model = "qemu64";
  std::string machine_type = "pc-q35-7.2";
  // If empty, the host refuses VMs that use libvirt.
  std::string libvirt_uri;
  // If not empty, QEMU runs as this user. libvirt must be configured with the same one.
  std::string user_name;
  std::string host_name;
  std::string supervisor_socket_path;
};

}  // namespace handoff::qemu
