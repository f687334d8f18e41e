#include <fmt/format.h>

#include <numeric>

#include "base/common/names.h"
#include "base/common/units.h"
#include "host/hypervisor/workload/workload_settings.h"
#include "host/hypervisor/workload/workload_spec.h"
#include "protocol/limits.h"
#include "tools/bench/scenario/sections.h"

namespace handoff::bench {
namespace {

constexpr config::Range<double> kWeightRange{1e-9, 1e9};
constexpr config::Range<uint64_t> kDiskSizeRange{kBlockSize, kMaxDiskSize};

uint64_t parse_aligned_size(const config::Table& table, std::string_view key,
                            std::optional<uint64_t> default_size) {
  const uint64_t size = table.get_size(key, default_size, kDiskSizeRange);
  if (size % kSectorSize != 0) {
    table.reject_key(key, fmt::format("{} is not a multiple of {}", size, kSectorSize));
  }
  return size;
}

// Returns the text of the workload setting for `key`.
std::string read_setting(const config::Table& table, const std::string& key) {
  std::vector<std::string> entries;
  if (key == "sizes") {
    const config::Table sizes = table.get_table(key);
    for (const std::string& size : sizes.get_keys()) {
      entries.push_back(size + ":" + sizes.get_scalar_text(size));
    }
  } else if (key == "aging") {
    for (const config::Table& pass : table.get_tables(key)) {
      entries.push_back(pass.get_scalar_text("size") + ":" +
                        pass.get_scalar_text(pass.contains("stride") ? "stride" : "size"));
    }
  } else {
    return table.get_scalar_text(key);
  }
  return fmt::to_string(fmt::join(entries, ","));
}

// Validates the setting by itself, so that an error has the line of its key.
Result<> merge_setting(wire::WorkloadSpec& spec, std::string_view name, const std::string& text) {
  wire::WorkloadSpec setting;
  RETURN_IF_ERROR(workload::apply_setting(setting, name, text));
  RETURN_IF_ERROR(workload::resolve_spec(setting));
  return workload::apply_setting(spec, name, text);
}

void parse_workload(const config::Table& table, const Fleet& fleet, wire::VmSpec& vm_spec) {
  wire::WorkloadSpec& spec = *vm_spec.mutable_workload();
  spec.set_base_share(table.contains("images") ? 0.3 : 0);
  spec.set_precopy_duration_ns(fleet.precopy_duration.count());
  for (const std::string& key : table.get_keys()) {
    const std::string name = key == "rate" ? "requests_per_second" : key == "aging" ? "aging_passes" : key;
    // The run sets the seed, and the image its hot set.
    if (!workload::is_setting_key(name) || name == "seed" || name.starts_with("base_hot_set")) {
      continue;
    }
    if (const Result<> merged = merge_setting(spec, name, read_setting(table, key)); !merged) {
      table.reject_key(key, merged.error().message);
    }
  }
  vm_spec.set_memory_bytes(table.get_size("memory", 0, {0, 1 * kTiB}));
  if (const Result<> populated = workload::populate_memory(vm_spec); !populated) {
    table.reject_key("populated_memory", populated.error().message);
  }
  if (const auto resolved = workload::resolve_spec(spec)) {
    spec = *resolved;
  } else {
    table.reject_key("name", resolved.error().message);
  }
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
    parse_qemu_class(table, scenario.fleet, vm_class);
    return vm_class;
  }
  parse_workload(table, scenario.fleet, vm_class.spec);
  vm_class.populated_memory_bytes = vm_class.spec.workload().populated_memory_bytes();
  parse_disks(table, scenario, vm_class);
  return vm_class;
}

}  // namespace handoff::bench
