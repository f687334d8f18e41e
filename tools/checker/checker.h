#pragma once

// Checks a history against the promises P1-P4. This library shares no code with src/.

#include <chrono>
#include <memory>

#include "tools/checker/history.h"
#include "tools/checker/violation.h"

namespace handoff::checker {

struct CheckOptions {
  // The largest difference between the clocks of two hosts.
  std::chrono::nanoseconds clock_tolerance = std::chrono::milliseconds(50);
  // For runs that provoke errors, such as a full pool. A failed write may or may not have taken effect.
  bool allow_io_errors = false;
  // Disks that only recorded guests have written, by name. The value is the image_id that fill_base_image
  // generated the disk's base image with, or 0 without one. Their unwritten sectors are verified too.
  std::map<std::string, uint64_t> fresh_disks;
};

struct AuditRange {
  uint64_t offset = 0;
  uint64_t length = 0;

  friend bool operator==(const AuditRange&, const AuditRange&) = default;
};

// How the last boot of a disk ended.
enum class AuditMode {
  kCleanStop,  // Its host flushed the disk: every acknowledged write must be present.
  kCrash,      // Only flushed writes must be present.
};

class DiskModel;

// The permitted final contents of one disk. Valid if its VM had stopped before the history was loaded.
// The methods may be called concurrently.
class DiskAudit {
 public:
  explicit DiskAudit(std::shared_ptr<const DiskModel> model) : model_(std::move(model)) {}

  const std::string& get_vm_name() const;
  const DiskInfo& get_disk() const;
  // The disjoint byte ranges that were ever written or discarded, ascending, each at most 1 MiB long.
  std::vector<AuditRange> get_written_ranges() const;
  // Checks whole sectors that the caller has read from storage at byte `offset`.
  ViolationList check_contents(uint64_t offset, std::span<const std::byte> data, AuditMode mode) const;

 private:
  std::shared_ptr<const DiskModel> model_;
};

struct CheckReport {
  ViolationList violations;
  uint64_t vm_count = 0;
  uint64_t boot_count = 0;
  uint64_t request_count = 0;
  uint64_t checked_read_count = 0;
  // One for each disk whose history is complete.
  std::vector<DiskAudit> audits;
};

// Uses every core. An empty or incomplete history is a violation.
CheckReport check_history(const History& history, const CheckOptions& options = {});

}  // namespace handoff::checker
