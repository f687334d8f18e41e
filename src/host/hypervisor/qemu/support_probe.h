#pragma once

#include <mutex>

#include "base/io/runtime.h"
#include "host/hypervisor/qemu/instance_directory.h"
#include "host/hypervisor/qemu/monitor/qmp_client.h"
#include "host/hypervisor/qemu/options.h"
#include "protocol/vm.pb.h"

namespace handoff::qemu {

// Asks the host's QEMU what it can run: at start(), and again while that fails. Start and destroy it
// on the shard of `runtime`. Any shard may call its const methods.
class SupportProbe {
 public:
  // Each query uses a temporary subdirectory of `directory`.
  SupportProbe(Runtime& runtime, Options options, std::string directory);

  void start();
  wire::QemuSupport get_support() const;
  // Returns once the support is no longer pending.
  Task<wire::QemuSupport> wait_for_support() const;

 private:
  Task<> probe_until_usable();
  Task<Result<>> probe_accelerator(wire::QemuSupport& support, wire::QemuAccelerator& accelerator);
  Task<Result<>> run_probe_process(InstanceDirectory directory, wire::QemuSupport& support,
                                   wire::QemuAccelerator& accelerator);

  Runtime& runtime_;
  Options options_;
  std::string directory_;
  mutable std::mutex mutex_;
  wire::QemuSupport support_;
  TaskScope tasks_;
};

}  // namespace handoff::qemu
