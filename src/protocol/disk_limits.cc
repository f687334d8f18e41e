#include "protocol/disk_limits.h"

#include "base/common/sizes.h"
#include "base/common/units.h"

namespace handoff::wire {
namespace {

constexpr uint64_t kMaxDiskIops = 1'000'000'000;
constexpr uint64_t kMaxDiskBytesPerSecond = 1024 * kGiB;
constexpr Duration kMinBurstDuration = 100ms;
constexpr Duration kMaxBurstDuration = 24h;

std::string get_burst_field_name(const DiskRateKind& kind) { return std::string("burst_") + kind.field_name; }

std::optional<uint64_t> get_limit_field(const DiskLimits& limits, const std::string& name) {
  const auto* field = DiskLimits::descriptor()->FindFieldByName(name);
  const auto* reflection = DiskLimits::GetReflection();
  return reflection->HasField(limits, field) ? std::optional(reflection->GetUInt64(limits, field))
                                             : std::nullopt;
}

void set_limit_field(DiskLimits& limits, const std::string& name, std::optional<uint64_t> value) {
  const auto* field = DiskLimits::descriptor()->FindFieldByName(name);
  if (value) {
    DiskLimits::GetReflection()->SetUInt64(&limits, field, *value);
  } else {
    DiskLimits::GetReflection()->ClearField(&limits, field);
  }
}

Result<> check_rate_range(const std::string& name, std::optional<uint64_t> value, uint64_t min_value,
                          uint64_t max_value) {
  if (value && (*value < min_value || *value > max_value)) {
    return make_error(ErrorCode::kInvalidArgument, "{0} must be between {1} and {2}, or 0: {0}={3}", name,
                      min_value, max_value, *value);
  }
  return {};
}

// Returns nullopt for a change of 0.
std::optional<uint64_t> merge_limit(std::optional<uint64_t> current, std::optional<uint64_t> change) {
  return change == 0 ? std::nullopt : (change ? change : current);
}

}  // namespace

DiskRate get_disk_rate(const DiskLimits& limits, const DiskRateKind& kind) {
  return {get_limit_field(limits, kind.field_name), get_limit_field(limits, get_burst_field_name(kind))};
}

void set_disk_rate(DiskLimits& limits, const DiskRateKind& kind, DiskRate rate) {
  set_limit_field(limits, kind.field_name, rate.sustained);
  set_limit_field(limits, get_burst_field_name(kind), rate.burst);
}

Result<> validate_disk_limits(const DiskLimits& limits) {
  for (const DiskRateKind& kind : kDiskRateKinds) {
    const DiskRate rate = get_disk_rate(limits, kind);
    const uint64_t max_rate = kind.counts_bytes ? kMaxDiskBytesPerSecond : kMaxDiskIops;
    RETURN_IF_ERROR(
        check_rate_range(kind.field_name, rate.sustained, kind.counts_bytes ? kBlockSize : 1, max_rate));
    if (rate.burst && !rate.sustained) {
      return make_error(ErrorCode::kInvalidArgument, "{} requires a limit for {}", get_burst_field_name(kind),
                        kind.field_name);
    }
    if (rate.burst && rate.burst < rate.sustained) {
      return make_error(ErrorCode::kInvalidArgument, "{0} must not be below {1}: {0}={2} {1}={3}",
                        get_burst_field_name(kind), kind.field_name, *rate.burst, *rate.sustained);
    }
    RETURN_IF_ERROR(check_rate_range(get_burst_field_name(kind), rate.burst, 1, max_rate));
  }
  if (limits.has_burst_duration_ns() &&
      (std::cmp_less(limits.burst_duration_ns(), kMinBurstDuration.count()) ||
       std::cmp_greater(limits.burst_duration_ns(), kMaxBurstDuration.count()))) {
    return make_error(
        ErrorCode::kInvalidArgument, "the burst duration must be between {} and {}: burst_duration_ns={}",
        format_duration(kMinBurstDuration), format_duration(kMaxBurstDuration), limits.burst_duration_ns());
  }
  return {};
}

Result<DiskLimits> merge_disk_limits(const DiskLimits& current, const DiskLimits& changes) {
  DiskLimits merged;
  bool has_burst_rate = false;
  for (const DiskRateKind& kind : kDiskRateKinds) {
    const DiskRate change = get_disk_rate(changes, kind);
    const DiskRate previous = change.sustained == 0 ? DiskRate() : get_disk_rate(current, kind);
    const DiskRate rate{merge_limit(previous.sustained, change.sustained),
                        merge_limit(previous.burst, change.burst)};
    set_disk_rate(merged, kind, rate);
    has_burst_rate |= rate.burst.has_value();
  }
  if (has_burst_rate) {
    const std::string name = "burst_duration_ns";
    merged.set_burst_duration_ns(merge_limit(get_limit_field(current, name), get_limit_field(changes, name))
                                     .value_or(kDefaultBurstDuration.count()));
  } else if (changes.burst_duration_ns() != 0) {
    return make_error(ErrorCode::kInvalidArgument, "a burst duration requires a burst rate");
  }
  RETURN_IF_ERROR(validate_disk_limits(merged));
  return merged;
}

void adopt_newer_limits(GroupLayout& layout, const GroupLayout& source) {
  for (DiskLayout& disk : *layout.mutable_disks()) {
    for (const DiskLayout& other : source.disks()) {
      if (other.limits().version() > disk.limits().version() && other.name() == disk.name()) {
        *disk.mutable_limits() = other.limits();
      }
    }
  }
}

uint64_t sum_limit_versions(const GroupLayout& layout) {
  uint64_t sum = 0;
  for (const DiskLayout& disk : layout.disks()) {
    sum += disk.limits().version();
  }
  return sum;
}

}  // namespace handoff::wire
