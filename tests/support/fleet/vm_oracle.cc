#include "tests/support/fleet/vm_oracle.h"

#include <algorithm>

#include "base/common/log.h"
#include "tests/support/fleet/guest.h"

namespace handoff::sim {

VmOracle::VmOracle(std::string vm_name, GuestOptions guest_options, uint64_t first_disk_id)
    : name(std::move(vm_name)), options(guest_options) {
  for (size_t index = 0; index < options.disk_count; ++index) {
    disks.emplace_back(first_disk_id + index, options.has_base_image);
    used_sizes.push_back(get_region(options.logs_per_disk - 1).end());
  }
}

ExecutionId VmOracle::record_boot(uint64_t epoch, const std::string& host_name) {
  epoch += epoch_offset_;
  if (bypassed_host_names.contains(host_name)) {
    last_bypassing_epoch_ = std::max(last_bypassing_epoch_, epoch);
  }
  on_boot(epoch, host_name);
  const ExecutionId id{.boot_epoch = epoch};
  if (!resume_counts_.emplace(epoch, 0).second) {
    report_violation(fmt::format("two boots have the same epoch: epoch={}", epoch));
  } else if (is_latest_boot(id)) {
    std::ranges::for_each(disks, &DiskOracle::record_boot);
  }
  return id;
}

ExecutionId VmOracle::record_resume(ExecutionId saved) {
  uint64_t& resume_count = resume_counts_.at(saved.boot_epoch);
  if (saved.resume_count != resume_count) {
    report_violation(fmt::format("two copies resumed the same saved state: boot_epoch={} resume_count={}",
                                 saved.boot_epoch, saved.resume_count));
  }
  return {saved.boot_epoch, ++resume_count};
}

void VmOracle::require_acknowledged_writes() {
  for (DiskOracle& disk : disks) {
    disk.complete_flush(disk.begin_flush());
  }
}

void VmOracle::record_stop() {
  must_stay_stopped_ = true;
  check_single_execution();
}

void VmOracle::record_epoch_restart() { epoch_offset_ = resume_counts_.rbegin()->first; }

bool VmOracle::is_latest_boot(ExecutionId id) const {
  return !resume_counts_.empty() && id.boot_epoch == resume_counts_.rbegin()->first;
}

bool VmOracle::is_latest_execution(ExecutionId id) const {
  return is_latest_boot(id) && id.resume_count == resume_counts_.rbegin()->second;
}

void VmOracle::check_single_execution() {
  const Guest* executing = nullptr;
  for (const Guest* guest : guests) {
    if (!guest->is_executing() || guest->get_boot_epoch() < last_bypassing_epoch_) {
      continue;
    }
    if (must_stay_stopped_ && bypassed_host_names.empty()) {
      report_violation(fmt::format("a copy executes after a successful stop: host={} boot_epoch={}",
                                   guest->get_host_name(), guest->get_boot_epoch()));
    }
    if (const Guest* other = std::exchange(executing, guest)) {
      report_violation(fmt::format("two copies execute at once: hosts={},{} boot_epochs={},{}",
                                   other->get_host_name(), guest->get_host_name(), other->get_boot_epoch(),
                                   guest->get_boot_epoch()));
    }
  }
}

void VmOracle::report_violation(const std::string& description) {
  if (verdict_) {
    verdict_ = make_error(ErrorCode::kCorruption, "violation: vm={}: {}", name, description);
    log_error("{}", verdict_.error().message);
  }
}

uint64_t VmOracle::get_disk_size() const {
  return get_region(options.logs_per_disk - 1).end() + options.trailing_size;
}

ByteRange VmOracle::get_region(size_t region_index) const {
  return {region_index == 0 ? 0 : region_index * kDiskSegmentSize - options.region_size / 2,
          options.region_size};
}

std::vector<ByteRange> VmOracle::list_regions(size_t disk_index) const {
  const uint64_t size = used_sizes.at(disk_index);
  std::vector<ByteRange> regions;
  while (get_region(regions.size()).offset < size) {
    const ByteRange region = get_region(regions.size());
    regions.push_back({region.offset, std::min(region.length, size - region.offset)});
  }
  return regions;
}

}  // namespace handoff::sim
