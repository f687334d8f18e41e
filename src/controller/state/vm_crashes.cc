#include "controller/state/vm_crashes.h"

namespace handoff::controller {
namespace {

void add_crashes(Inventory& inventory, stored::Host& host, Group& group, uint64_t crash_count) {
  stored::VmCrashes& crashes = *host.mutable_vm_crashes();
  crashes.set_count(crashes.count() + crash_count);
  crashes.set_last_vm(group.get_name());
  inventory.edit_record(group)->set_total_crash_count(group.record.total_crash_count() + crash_count);
}

}  // namespace

void count_vm_crash(Inventory& inventory, Group& group) {
  const stored::Group& record = group.record;
  const auto host = inventory.find_host(record.last_host());
  if (!host || record.counted_crash_epoch() == record.epoch()) {
    return;
  }
  const auto batch = inventory.begin_batch();
  add_crashes(inventory, *inventory.edit_record(**host), group, 1);
  inventory.edit_record(group)->set_counted_crash_epoch(record.epoch());
}

void count_guest_faults(Inventory& inventory, Host& host, const wire::HostStatus& status) {
  const auto& counted_faults = host.record.vm_crashes().counted_faults();
  std::map<uint64_t, uint64_t> previous_counts(counted_faults.begin(), counted_faults.end());
  std::map<uint64_t, uint64_t> counts;
  for (const wire::GroupStatus& reported : status.groups()) {
    if (reported.vm_fault_count() == 0) {
      continue;
    }
    if (const auto group = inventory.find_group(GroupId(reported.group_id()))) {
      const uint64_t count = counts[reported.group_id()] = reported.vm_fault_count();
      if (const uint64_t previous_count = previous_counts[reported.group_id()]; count != previous_count) {
        // A lower count is that of a new copy of the VM.
        add_crashes(inventory, inventory.edit_without_saving(host), **group,
                    count > previous_count ? count - previous_count : count);
      }
    }
  }
  if (counts != previous_counts) {
    const auto record = inventory.edit_record(host);
    auto& stored_counts = *record->mutable_vm_crashes()->mutable_counted_faults();
    stored_counts.clear();
    stored_counts.insert(counts.begin(), counts.end());
  }
}

}  // namespace handoff::controller
