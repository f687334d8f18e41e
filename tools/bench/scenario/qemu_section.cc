#include "common/sizes.h"
#include "hypervisor/qemu/vm_spec.h"
#include "tools/bench/scenario/sections.h"

namespace handoff::bench {

void parse_qemu_class(const config::Table& table, VmClass& vm_class) {
  const uint64_t dirty_size = table.get_size("initial_dirty", 0, {0, kMaxDiskSize});
  if (dirty_size % kMiB != 0) {
    table.reject_key("initial_dirty", fmt::format("{} is not a multiple of 1MiB", dirty_size));
  }
  // The guest flushes its file system often, so the dirty data needs a disk of its own.
  vm_class.disk_count = dirty_size > 0 ? 2 : 1;
  vm_class.disk_size = std::max(dirty_size, 1 * kGiB);

  wire::VmSpec& spec = vm_class.spec;
  spec.set_vcpu_count(table.get_integer("vcpus", 1, {1, qemu::kMaxVcpuCount}));
  spec.set_memory_bytes(table.get_size("memory", 256 * kMiB, {128 * kMiB, 1 * kTiB}));
  if (spec.memory_bytes() % kMiB != 0) {
    table.reject_key("memory", fmt::format("{} is not a multiple of 1MiB", spec.memory_bytes()));
  }
  const uint64_t rewritten_size = table.get_size("rewrite_memory", 0, {0, spec.memory_bytes() / 2});
  spec.mutable_qemu()->set_kernel_arguments(
      fmt::format("console=ttyS0 quiet no_timer_check dirty_mib={} rewrite_memory_mib={}", dirty_size / kMiB,
                  (rewritten_size + kMiB - 1) / kMiB));
}

}  // namespace handoff::bench
