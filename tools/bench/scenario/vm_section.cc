#include <bit>
#include <numeric>

#include "common/names.h"
#include "common/units.h"
#include "hypervisor/workload/workload_spec.h"
#include "protocol/limits.h"
#include "tools/bench/scenario/sections.h"

namespace handoff::bench {
namespace {

constexpr config::Range<double> kShareRange{0, 1};
constexpr config::Range<double> kWeightRange{1e-9, 1e9};
constexpr config::Range<uint64_t> kDiskSizeRange{kBlockSize, kMaxDiskSize};
constexpr config::Range<uint64_t> kRequestSizeRange{kSectorSize, 1 * kMiB};

uint64_t parse_aligned_size(const config::Table& table, std::string_view key,
                            std::optional<uint64_t> default_size) {
  const uint64_t size = table.get_size(key, default_size, kDiskSizeRange);
  if (size % kSectorSize != 0) {
    table.reject_key(key, fmt::format("{} is not a multiple of {}", size, kSectorSize));
  }
  return size;
}

uint64_t parse_nanoseconds(const config::Table& table, std::string_view key, uint64_t default_ns) {
  return table.get_duration(key, Duration(default_ns), kDurationRange).count();
}

void parse_request_sizes(const config::Table& table, wire::WorkloadSpec& spec) {
  if (table.contains("alignment")) {
    spec.set_alignment_bytes(table.get_size("alignment", config::kRequired, kRequestSizeRange));
    if (!std::has_single_bit(spec.alignment_bytes())) {
      table.reject_key("alignment", fmt::format("{} is not a power of two", spec.alignment_bytes()));
    }
  }
  spec.clear_sizes();
  const config::Table sizes = table.get_table("sizes");
  for (const std::string& key : sizes.get_keys()) {
    const double weight = sizes.get_number(key, config::kRequired, kWeightRange);
    const Result<uint64_t> size = config::check_range(parse_size(key), kRequestSizeRange, format_size);
    if (!size || *size % kSectorSize != 0) {
      sizes.reject_key(key, size ? "a request size must be a multiple of 512" : size.error().message);
      continue;
    }
    wire::RequestSize& entry = *spec.add_sizes();
    entry.set_bytes(*size);
    entry.set_weight(weight);
  }
}

void parse_request_timing(const config::Table& table, wire::WorkloadSpec& spec) {
  spec.set_requests_per_second(table.get_number("rate", spec.requests_per_second(), {0, 1e7}));
  spec.set_burst_factor(table.get_number("burst_factor", spec.burst_factor(), {1, 1000}));
  spec.set_burst_duration_ns(parse_nanoseconds(table, "burst_duration", spec.burst_duration_ns()));
  spec.set_burst_period_ns(parse_nanoseconds(table, "burst_period", spec.burst_period_ns()));
  spec.set_arrival_tick_ns(table.get_duration("arrival_tick", 0s, {0s, 1s}).count());
  spec.set_queue_depth(table.get_integer("queue_depth", spec.queue_depth(), {1, 256}));
  const bool never_flushes = table.is_string("flush_interval") &&
                             strcasecmp(table.get_string("flush_interval").c_str(), "never") == 0;
  spec.set_flush_interval_ns(
      never_flushes ? 0 : parse_nanoseconds(table, "flush_interval", spec.flush_interval_ns()));
}

wire::WorkloadSpec parse_workload(const config::Table& table, const Fleet& fleet) {
  wire::WorkloadSpec spec = *workload::resolve_spec({});
  spec.set_working_set_bytes(table.get_size("working_set", spec.working_set_bytes(), kDiskSizeRange));
  spec.set_spread_working_set(table.get_bool("spread_working_set", false));
  spec.set_zipf_exponent(table.get_number("zipf_exponent", spec.zipf_exponent(), {0, 10}));
  spec.set_sequential_share(table.get_number("sequential_share", spec.sequential_share(), kShareRange));
  spec.set_read_share(table.get_number("read_share", spec.read_share(), kShareRange));
  spec.set_discard_share(table.get_number("discard_share", spec.discard_share(), kShareRange));
  spec.set_fua_share(table.get_number("fua_share", spec.fua_share(), kShareRange));
  spec.set_base_share(table.get_number("base_share", table.contains("images") ? 0.3 : 0, kShareRange));
  spec.set_base_write_share(table.get_number("base_write_share", spec.base_write_share(), kShareRange));
  spec.set_initial_dirty_bytes(table.get_size("initial_dirty", 0, {0, kMaxDiskSize}));
  spec.set_scatter_initial_dirty(table.get_bool("scatter_initial_dirty", false));
  spec.set_precopy_duration_ns(parse_nanoseconds(table, "precopy_duration", fleet.precopy_duration.count()));
  for (const config::Table& entry : table.get_tables("aging")) {
    wire::AgingPass& pass = *spec.add_aging_passes();
    pass.set_bytes(entry.get_size("size", config::kRequired, kRequestSizeRange));
    pass.set_stride_bytes(entry.get_size("stride", pass.bytes(), kRequestSizeRange));
  }
  parse_request_sizes(table, spec);
  parse_request_timing(table, spec);
  if (const auto resolved = workload::resolve_spec(spec); !resolved) {
    table.reject_key("name", resolved.error().message);
  }
  return spec;
}

void parse_disks(const config::Table& table, const Scenario& scenario, VmClass& vm_class) {
  vm_class.disk_count = table.get_integer("disks", 1, {1, wire::kMaxDisksPerGroup});
  vm_class.disk_size = parse_aligned_size(table, "disk_size", 8 * kGiB);
  for (const std::string& name : table.get_strings("images")) {
    const auto index = find_index_by_name(scenario.images, name);
    if (!index) {
      table.reject_key("images", fmt::format("no [[image]] is named {}", quote_text(name)));
    } else if (scenario.images[*index].size > vm_class.disk_size) {
      table.reject_key("disk_size",
                       fmt::format("{} is smaller than image {}", format_size(vm_class.disk_size), name));
    } else {
      vm_class.image_indexes.push_back(*index);
    }
  }
  const wire::WorkloadSpec& workload = vm_class.spec.workload();
  if (workload.base_share() > 0 && vm_class.image_indexes.empty()) {
    table.reject_key("base_share", "requires at least one entry in images");
  }
  if (const uint64_t total_size = vm_class.disk_count * vm_class.disk_size;
      workload.initial_dirty_bytes() > total_size) {
    table.reject_key("initial_dirty",
                     fmt::format("exceeds the {} of the VM's disks", format_size(total_size)));
  }
}

}  // namespace

Image parse_image(const config::Table& table, const Scenario& scenario) {
  Image image{.name = parse_unique_name(table, "image", scenario.images),
              .size = parse_aligned_size(table, "size", config::kRequired),
              .popularity = table.get_number("popularity", 1, kWeightRange)};
  image.hot_set_size = table.get_size("hot_set", std::min(image.size, 16 * kMiB), {kBlockSize, image.size});
  return image;
}

VmClass parse_vm_class(const config::Table& table, const Scenario& scenario) {
  VmClass vm_class{.name = parse_unique_name(table, "vm", scenario.vm_classes),
                   .count = table.get_integer("count", 1, {1, UINT32_MAX}),
                   .hosts = parse_host_indexes(table, "hosts", scenario.fleet)};
  if (vm_class.hosts.empty()) {
    vm_class.hosts.resize(scenario.fleet.get_host_count());
    std::iota(vm_class.hosts.begin(), vm_class.hosts.end(), 0);
  }
  if (table.contains("boot_at")) {
    vm_class.boot_time = table.get_duration("boot_at", config::kRequired, kDurationRange);
  }
  if (table.get_enum<wire::VmSpec::DriverCase>(
          "driver", {{"workload", wire::VmSpec::kWorkload}, {"qemu", wire::VmSpec::kQemu}},
          wire::VmSpec::kWorkload) == wire::VmSpec::kQemu) {
    parse_qemu_class(table, vm_class);
    return vm_class;
  }
  *vm_class.spec.mutable_workload() = parse_workload(table, scenario.fleet);
  parse_disks(table, scenario, vm_class);
  return vm_class;
}

}  // namespace handoff::bench
