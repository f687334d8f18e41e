#include "base/common/sizes.h"
#include "host/hypervisor/qemu/vm_spec.h"
#include "tools/bench/scenario/sections.h"

namespace handoff::bench {
namespace {

// The test guest needs this much RAM, and 1/32 of the rest, for its kernel and its files.
constexpr uint64_t kReservedMemorySize = 96 * kMiB;

uint64_t parse_mebibytes(const config::Table& table, std::string_view key, uint64_t default_size,
                         config::Range<uint64_t> range) {
  const uint64_t size = table.get_size(key, default_size, range);
  if (size % kMiB != 0) {
    table.reject_key(key, fmt::format("{} is not a multiple of 1MiB", size));
  }
  return size;
}

uint64_t count_mebibytes(uint64_t size) { return align_up(size, kMiB) / kMiB; }

}  // namespace

void parse_qemu_class(const config::Table& table, const Fleet& fleet, VmClass& vm_class) {
  const uint64_t dirty_size = parse_mebibytes(table, "initial_dirty", 0, {0, kMaxDiskSize - kMiB});
  // The guest flushes its file system often, so the dirty data needs a disk of its own. The block of the
  // heartbeats follows that data.
  vm_class.disk_count = dirty_size > 0 || !fleet.bridge.empty() ? 2 : 1;
  vm_class.disk_size = std::max(dirty_size + kMiB, 1 * kGiB);

  wire::VmSpec& spec = vm_class.spec;
  spec.set_vcpu_count(table.get_integer("vcpus", 1, {1, qemu::kMaxVcpuCount}));
  spec.set_memory_bytes(parse_mebibytes(table, "memory", 256 * kMiB, {128 * kMiB, 1 * kTiB}));
  const uint64_t usable_size =
      std::max(spec.memory_bytes() / 2, (spec.memory_bytes() - kReservedMemorySize) / 32 * 31);
  const uint64_t rewritten_size = table.get_size("rewrite_memory", 0, {0, usable_size});
  vm_class.populated_memory_bytes =
      table.get_size("populated_memory", rewritten_size, {rewritten_size, usable_size});
  spec.mutable_qemu()->set_kernel_arguments(fmt::format(
      "console=ttyS0 quiet no_timer_check dirty_mib={} populated_memory_mib={} rewrite_memory_mib={} "
      "rewrite_mib_per_second={} interval_ms={}",
      dirty_size / kMiB, count_mebibytes(vm_class.populated_memory_bytes), count_mebibytes(rewritten_size),
      count_mebibytes(table.get_bandwidth("memory_dirty_rate", 0, {0, 1 * kTiB})),
      table.get_duration("operation_interval", 4ms, {0ms, 250ms}) / 1ms));
  if (!fleet.bridge.empty()) {
    spec.mutable_qemu()->add_network_devices()->set_bridge(fleet.bridge);
  }
}

}  // namespace handoff::bench
