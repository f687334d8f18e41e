#pragma once

#include <array>
#include <optional>

#include "base/common/clock.h"
#include "base/common/result.h"
#include "protocol/layout.pb.h"

namespace handoff::wire {

inline constexpr Duration kDefaultBurstDuration = 10s;

// One of the rates of DiskLimits. Its burst rate has the name "burst_" + field_name.
struct DiskRateKind {
  const char* field_name;
  bool counts_bytes;
  bool counts_reads;
  bool counts_writes;
};

inline constexpr std::array<DiskRateKind, 6> kDiskRateKinds{{{"iops", false, true, true},
                                                             {"read_iops", false, true, false},
                                                             {"write_iops", false, false, true},
                                                             {"bytes_per_second", true, true, true},
                                                             {"read_bytes_per_second", true, true, false},
                                                             {"write_bytes_per_second", true, false, true}}};

struct DiskRate {
  std::optional<uint64_t> sustained;
  std::optional<uint64_t> burst;
};

DiskRate get_disk_rate(const DiskLimits& limits, const DiskRateKind& kind);
void set_disk_rate(DiskLimits& limits, const DiskRateKind& kind, DiskRate rate);

// Fails with kInvalidArgument, naming the field.
Result<> validate_disk_limits(const DiskLimits& limits);

// Applies SetDiskLimitsRequest.limits to `current`. The result is valid.
Result<DiskLimits> merge_disk_limits(const DiskLimits& current, const DiskLimits& changes);

// Copies the limits that have a higher version in `source`. Disks are matched by name, which a snapshot
// keeps.
void adopt_newer_limits(GroupLayout& layout, const GroupLayout& source);
// Returns the limits' term of GroupStatus.layout_digest.
uint64_t sum_limit_versions(const GroupLayout& layout);

}  // namespace handoff::wire
