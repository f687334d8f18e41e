#pragma once

#include "tests/support/fleet/fleet.h"

namespace handoff::sim {

// A snapshot of all disks of a VM. It reports to the VM's oracle unless the snapshot is absent or whole: it
// has every write that was acknowledged before the command, all disks share one instant, and it never
// changes. The tasks run on the operator's node.
class CheckedSnapshot {
 public:
  CheckedSnapshot(Fleet& fleet, VmOracle& vm, std::string name)
      : fleet_(fleet), vm_(vm), name_(std::move(name)) {}

  const std::string& get_name() const { return name_; }
  // Must be called once, and first. Returns the answer of the command.
  Task<Result<>> create_snapshot();
  // Exports every region of the guest. Fails with kNotFound if the snapshot is absent.
  Task<Result<>> check_contents();
  // Returns the name of one disk's part, for the API.
  std::string get_reference(size_t disk_index) const;
  // The disk of `target` with the same index has become a copy of that part. Precondition: check_contents has
  // succeeded, and no resize has overlapped create_snapshot.
  void record_restore(size_t disk_index, VmOracle& target) const;
  // The guest's host has had no fault before the command reached the controller, so a reboot excuses nothing.
  void require_instant() { has_checked_instant_ = true; }
  // Whether check_contents could compare it with the acknowledged writes, and not only with the flushed ones.
  bool has_checked_instant() const { return has_checked_instant_; }

 private:
  enum class Outcome { kPending, kSucceeded, kRejected };

  struct Region {
    size_t disk_index = 0;
    DiskOracle::Request request;
    // Empty until the first export.
    std::string contents;
  };

  Task<Result<std::string>> export_region(const Region& region);
  void check_first_export(const std::vector<std::string>& contents);

  Fleet& fleet_;
  VmOracle& vm_;
  std::string name_;
  Outcome outcome_ = Outcome::kPending;
  size_t boot_count_ = 0;
  DiskOracle::InstantBounds bounds_;
  std::vector<Region> regions_;
  bool has_checked_instant_ = false;
};

}  // namespace handoff::sim
