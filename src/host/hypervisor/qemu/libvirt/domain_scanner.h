#pragma once

#include "host/hypervisor/qemu/libvirt/client.h"

namespace handoff::qemu {

// Tracks the active domains that are not handoff VMs. A reboot of the host would end them.
class DomainScanner {
 public:
  DomainScanner(Runtime& runtime, std::string uri);
  ~DomainScanner() { mailbox_->close(); }

  // As of the last scan that libvirt answered.
  const std::vector<std::string>& get_unmanaged_names() const { return unmanaged_names_; }

 private:
  std::shared_ptr<Mailbox> mailbox_;
  Client client_;
  std::vector<std::string> unmanaged_names_;
  TaskScope tasks_;
};

}  // namespace handoff::qemu
