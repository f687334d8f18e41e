#include "host/hypervisor/workload/workload_spec.h"

#include <bit>

#include "base/common/clock.h"
#include "base/common/sizes.h"

namespace handoff::workload {
namespace {

constexpr uint64_t kMaxRequestSize = 1 * kMiB;
constexpr uint64_t kMaxAgingStride = 64 * kKiB;
constexpr uint64_t kMaxMemorySize = 1 * kTiB;
constexpr int kMaxSizeCount = 64;
constexpr uint64_t kMaxDurationNs = Duration(24h).count();

wire::WorkloadSpec make_default_spec() {
  wire::WorkloadSpec spec;
  spec.set_working_set_bytes(8 * kMiB);
  spec.set_zipf_exponent(0.9);
  spec.set_sequential_share(0.1);
  spec.set_requests_per_second(20);
  spec.set_burst_factor(1);
  spec.set_burst_duration_ns(Duration(1s).count());
  spec.set_burst_period_ns(Duration(10s).count());
  spec.set_queue_depth(16);
  spec.set_read_share(0.6);
  spec.set_discard_share(0.01);
  spec.set_fua_share(0.01);
  spec.set_flush_interval_ns(Duration(5s).count());
  spec.set_base_hot_set_bytes(16 * kMiB);
  spec.set_base_write_share(0.02);
  spec.set_memory_dirty_rate(1 * kMiB);
  spec.set_final_pass_bytes(256 * kKiB);
  return spec;
}

void add_default_sizes(wire::WorkloadSpec& spec) {
  constexpr std::pair<uint64_t, double> kSizes[] = {
      {512, 10}, {2 * kKiB, 5}, {4 * kKiB, 70}, {16 * kKiB, 12}, {64 * kKiB, 3}};
  for (const auto& [bytes, weight] : kSizes) {
    wire::RequestSize& size = *spec.add_sizes();
    size.set_bytes(bytes);
    size.set_weight(weight);
  }
}

template <typename T>
Result<> check_range(std::string_view field, T value, std::type_identity_t<T> min,
                     std::type_identity_t<T> max) {
  if (value >= min && value <= max) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument, "workload field {}={} is {} of {}", field, value,
                    value > max ? "above the maximum" : "below the minimum", value > max ? max : min);
}

Result<> validate_sizes(const wire::WorkloadSpec& spec) {
  RETURN_IF_ERROR(check_range("working_set_bytes", spec.working_set_bytes(), kSectorSize, kMaxDiskSize));
  RETURN_IF_ERROR(check_range("base_hot_set_bytes", spec.base_hot_set_bytes(), kSectorSize, kMaxDiskSize));
  RETURN_IF_ERROR(check_range("initial_dirty_bytes", spec.initial_dirty_bytes(), 0, kMaxDiskSize));
  RETURN_IF_ERROR(check_range("sizes.count", spec.sizes_size(), 1, kMaxSizeCount));
  for (const wire::RequestSize& size : spec.sizes()) {
    RETURN_IF_ERROR(check_range("sizes.bytes", size.bytes(), kSectorSize, kMaxRequestSize));
    RETURN_IF_ERROR(check_range("sizes.weight", size.weight(), 1e-9, 1e9));
    if (size.bytes() % kSectorSize != 0) {
      return make_error(ErrorCode::kInvalidArgument, "workload field sizes.bytes={} must be a multiple of {}",
                        size.bytes(), kSectorSize);
    }
  }
  if (!spec.has_alignment_bytes()) {
    return {};
  }
  if (!std::has_single_bit(spec.alignment_bytes())) {
    return make_error(ErrorCode::kInvalidArgument, "workload field alignment_bytes={} must be a power of two",
                      spec.alignment_bytes());
  }
  return check_range("alignment_bytes", spec.alignment_bytes(), kSectorSize, kMaxRequestSize);
}

Result<> validate_aging(const wire::WorkloadSpec& spec) {
  RETURN_IF_ERROR(check_range("aging_passes.count", spec.aging_passes_size(), 0, kMaxSizeCount));
  for (const wire::AgingPass& pass : spec.aging_passes()) {
    RETURN_IF_ERROR(check_range("aging_passes.bytes", pass.bytes(), kSectorSize, kMaxAgingStride));
    RETURN_IF_ERROR(
        check_range("aging_passes.stride_bytes", pass.stride_bytes(), pass.bytes(), kMaxAgingStride));
    if (!std::has_single_bit(pass.bytes()) || !std::has_single_bit(pass.stride_bytes())) {
      return make_error(ErrorCode::kInvalidArgument,
                        "workload fields aging_passes.bytes={} and stride_bytes={} must be powers of two",
                        pass.bytes(), pass.stride_bytes());
    }
  }
  return {};
}

Result<> validate_timing(const wire::WorkloadSpec& spec) {
  RETURN_IF_ERROR(check_range("requests_per_second", spec.requests_per_second(), 0, 1e7));
  RETURN_IF_ERROR(check_range("burst_factor", spec.burst_factor(), 1, 1000));
  if (spec.burst_factor() > 1) {
    RETURN_IF_ERROR(check_range("burst_period_ns", spec.burst_period_ns(), 1, kMaxDurationNs));
    RETURN_IF_ERROR(check_range("burst_duration_ns", spec.burst_duration_ns(), 0, spec.burst_period_ns()));
  }
  RETURN_IF_ERROR(check_range("queue_depth", spec.queue_depth(), 1, 256));
  RETURN_IF_ERROR(check_range("arrival_tick_ns", spec.arrival_tick_ns(), 0, Duration(1s).count()));
  RETURN_IF_ERROR(check_range("flush_interval_ns", spec.flush_interval_ns(), 0, kMaxDurationNs));
  return check_range("precopy_duration_ns", spec.precopy_duration_ns(), 0, kMaxDurationNs);
}

Result<> validate_memory(const wire::WorkloadSpec& spec) {
  RETURN_IF_ERROR(check_range("populated_memory_bytes", spec.populated_memory_bytes(), 0, kMaxMemorySize));
  RETURN_IF_ERROR(
      check_range("rewrite_memory_bytes", spec.rewrite_memory_bytes(), 0,
                  spec.has_populated_memory_bytes() ? spec.populated_memory_bytes() : kMaxMemorySize));
  RETURN_IF_ERROR(check_range("final_pass_bytes", spec.final_pass_bytes(), 0, kMaxMemorySize));
  return check_range("memory_dirty_rate", spec.memory_dirty_rate(), 0, kMaxMemorySize);
}

Result<> validate_distributions(const wire::WorkloadSpec& spec) {
  const std::pair<std::string_view, double> shares[] = {{"sequential_share", spec.sequential_share()},
                                                        {"read_share", spec.read_share()},
                                                        {"discard_share", spec.discard_share()},
                                                        {"fua_share", spec.fua_share()},
                                                        {"base_share", spec.base_share()},
                                                        {"base_write_share", spec.base_write_share()}};
  for (const auto& [field, share] : shares) {
    RETURN_IF_ERROR(check_range(field, share, 0, 1));
  }
  return check_range("zipf_exponent", spec.zipf_exponent(), 0, 10);
}

}  // namespace

Result<wire::WorkloadSpec> resolve_spec(const wire::WorkloadSpec& spec) {
  wire::WorkloadSpec resolved = make_default_spec();
  resolved.MergeFrom(spec);
  if (resolved.sizes().empty()) {
    add_default_sizes(resolved);
  }
  RETURN_IF_ERROR(validate_sizes(resolved));
  RETURN_IF_ERROR(validate_aging(resolved));
  RETURN_IF_ERROR(validate_timing(resolved));
  RETURN_IF_ERROR(validate_memory(resolved));
  RETURN_IF_ERROR(validate_distributions(resolved));
  return resolved;
}

}  // namespace handoff::workload
