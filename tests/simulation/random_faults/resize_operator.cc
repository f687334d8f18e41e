#include "tests/simulation/random_faults/resize_operator.h"

#include "base/common/log.h"
#include "tests/simulation/random_faults/command_oracle.h"

namespace handoff::sim {

uint64_t generate_larger_size(Scheduler& random, const VmOracle& vm, uint64_t size) {
  constexpr size_t kMaxRegionCount = 5;
  for (size_t index = 0; index < kMaxRegionCount; ++index) {
    if (const ByteRange region = vm.get_region(index); size < region.end()) {
      const uint64_t free_size = region.end() - std::max(size, region.offset);
      return region.end() -
             (random.generate_bool(0.5) ? align_down(random.generate_below(free_size), kSectorSize) : 0);
    }
  }
  return size;
}

Task<Result<wire::Empty>> send_resize(Fleet& fleet, const VmOracle& vm, size_t disk_index, uint64_t size) {
  v1::ResizeDiskRequest request;
  request.set_name(Fleet::get_disk_name(vm, disk_index));
  request.set_size(size);
  const auto response = co_await fleet.call_api("ResizeDisk", request);
  log_info("resize of {} to {} returned: {}", request.name(), size,
           response ? "success" : response.error().message);
  co_return response;
}

Task<> check_disk_size(Fleet& fleet, VmOracle& vm, size_t disk_index, uint64_t max_size) {
  const std::string name = Fleet::get_disk_name(vm, disk_index);
  const bool was_writable = fleet.controllers.is_catalog_writable();
  const auto disk = co_await fleet.call_with_name<v1::Disk>("GetDisk", name);
  // CommandOperator judges the answers of a read-only leader.
  if (disk && was_writable && fleet.controllers.is_catalog_writable() &&
      (disk->size() < vm.used_sizes[disk_index] || disk->size() > max_size)) {
    vm.report_violation(fmt::format("disk {} has a wrong size: size={} min_size={} max_size={}", name,
                                    disk->size(), vm.used_sizes[disk_index], max_size));
  }
}

Task<> ResizeOperator::run_commands(Duration max_interval) {
  while (true) {
    co_await sleep_for(context_.random.generate_duration(max_interval));
    const size_t index = context_.random.generate_below(vm_.disks.size());
    const uint64_t previous_max_size = max_sizes_[index];
    const uint64_t size = max_sizes_[index] = generate_larger_size(context_.random, vm_, previous_max_size);
    if (const auto response = co_await send_resize(context_.fleet, vm_, index, size)) {
      counts_["disks.resizes"] += std::exchange(vm_.used_sizes[index], size) < size ? 1 : 0;
    } else if (!CommandOracle::is_pending(response.error())) {
      max_sizes_[index] = previous_max_size;
    }
    co_await check_sizes();
  }
}

Task<> ResizeOperator::check_sizes() {
  for (size_t index = 0; index < max_sizes_.size(); ++index) {
    co_await check_disk_size(context_.fleet, vm_, index, max_sizes_[index]);
  }
}

}  // namespace handoff::sim
