#pragma once

#include "base/io/plain_socket_runtime.h"
#include "base/rpc/client.h"
#include "protocol/external_migration.pb.h"

namespace handoff::host {

// The requests of libvirt's hook to the handoff-host of its machine.
class HookClient {
 public:
  HookClient(Runtime& runtime, const std::string& socket_path)
      : runtime_(runtime), client_(runtime_, {"unix:" + socket_path}) {}

  // Starts an external migration to this host. Returns the definition to start once it is admitted.
  Task<Result<std::string>> offer_vm(std::string vm_name, std::string definition);
  // Reports that the VM's process exists. After a failure, the process must be killed. The last arguments are
  // those of AttachVmRequest.
  Task<Result<>> attach_vm(std::string vm_name, std::string refusal = "", bool is_paused = false);
  // See PinVmRequest.
  Task<Result<>> pin_vm(std::string vm_name, bool replaces_image);

  // The steps in which libvirt boots an externally managed VM. The first returns once the host serves its
  // disks. See protocol/methods/external_migration_methods.h for the others.
  Task<Result<>> admit_start(wire::DomainStartRequest request);
  Task<Result<>> complete_start(wire::DomainStartRequest request);
  Task<> abandon_start(wire::DomainStartRequest request);

 private:
  PlainSocketRuntime runtime_;
  rpc::Client client_;
};

}  // namespace handoff::host
