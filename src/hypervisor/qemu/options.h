#pragma once

#include <string>

namespace handoff::qemu {

struct Options {
  std::string program = "qemu-system-x86_64";
  // "tcg" or "kvm". Hosts that exchange VMs need the same accelerator and CPU model.
  std::string accelerator = "tcg";
  std::string cpu_model = "qemu64";
  // If empty, the host refuses VMs that use libvirt.
  std::string libvirt_uri;
};

}  // namespace handoff::qemu
