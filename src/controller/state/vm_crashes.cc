#include "controller/state/vm_crashes.h"

namespace handoff::controller {
namespace {

void add_crashes(Host& host, const Group& group, uint64_t crash_count) {
  stored::VmCrashes& crashes = *host.record.mutable_vm_crashes();
  crashes.set_count(crashes.count() + crash_count);
  crashes.set_last_vm(group.get_name());
}

}  // namespace

void count_vm_crash(Inventory& inventory, Group& group) {
  stored::Group& record = group.record;
  const auto host = inventory.find_host(record.last_host());
  if (!host || record.counted_crash_epoch() == record.epoch()) {
    return;
  }
  record.set_counted_crash_epoch(record.epoch());
  add_crashes(**host, group, 1);
  const auto batch = inventory.begin_batch();
  inventory.save_host(**host);
  inventory.save_record(record);
}

void count_guest_faults(Inventory& inventory, Host& host, const wire::HostStatus& status) {
  const auto& counted_faults = host.record.vm_crashes().counted_faults();
  std::map<uint64_t, uint64_t> previous_counts(counted_faults.begin(), counted_faults.end());
  std::map<uint64_t, uint64_t> counts;
  for (const wire::GroupStatus& reported : status.groups()) {
    if (const auto group = inventory.find_group(reported.group_id());
        group && reported.vm_fault_count() > 0) {
      const uint64_t count = counts[reported.group_id()] = reported.vm_fault_count();
      if (const uint64_t previous_count = previous_counts[reported.group_id()]; count != previous_count) {
        // A lower count is that of a new copy of the VM.
        add_crashes(host, **group, count > previous_count ? count - previous_count : count);
      }
    }
  }
  if (counts != previous_counts) {
    auto& stored_counts = *host.record.mutable_vm_crashes()->mutable_counted_faults();
    stored_counts.clear();
    stored_counts.insert(counts.begin(), counts.end());
    inventory.save_host(host);
  }
}

}  // namespace handoff::controller
