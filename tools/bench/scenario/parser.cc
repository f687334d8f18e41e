#include "tools/bench/scenario/parser.h"

#include "base/config/document.h"
#include "tools/bench/scenario/sections.h"

namespace handoff::bench {
namespace {

constexpr size_t kMaxEntryCount = 256;
constexpr size_t kMaxVmCount = 100'000;

std::vector<config::Table> get_entries(const config::Table& root, std::string_view key) {
  std::vector<config::Table> tables = root.get_tables(key);
  if (tables.size() > kMaxEntryCount) {
    root.reject_key(key, fmt::format("{} entries exceed the maximum of {}", tables.size(), kMaxEntryCount));
    tables.clear();
  }
  return tables;
}

void parse_run(const config::Table& table, Scenario& scenario) {
  scenario.warmup_duration = table.get_duration("warmup", 3s, kDurationRange);
  scenario.cooldown_duration = table.get_duration("cooldown", 3s, kDurationRange);
  scenario.step_timeout = table.get_duration("step_timeout", 2min, {1s, kDurationRange.max});
  scenario.allows_io_errors = table.get_bool("allow_io_errors", false);
  scenario.has_cold_audit = table.get_bool("cold_audit", false);
  // Has no effect. Recorded scenarios set it to select the path of a QEMU guest, which is now the only one.
  std::ignore = table.get_bool("two_steps", false);
  scenario.external_fault_duration = table.get_duration("external_fault_duration", 0s, kDurationRange);
}

void parse_vm_classes(const config::Table& root, Scenario& scenario) {
  size_t vm_count = 0;
  for (const config::Table& table : get_entries(root, "vm")) {
    scenario.vm_classes.push_back(parse_vm_class(table, scenario));
    vm_count += scenario.vm_classes.back().count;
    if (vm_count > kMaxVmCount) {
      table.reject_key("count",
                       fmt::format("{} VMs in total exceed the maximum of {}", vm_count, kMaxVmCount));
      scenario.vm_classes.back().count = 1;
    }
  }
  if (vm_count == 0) {
    root.reject_key("vm", "a scenario needs at least one [[vm]] table");
  }
}

void parse_expectations(const config::Table& table, const MetricLookup& has_metric, Scenario& scenario) {
  for (const std::string& path : table.get_keys()) {
    const config::Table bounds = table.get_table(path);
    const auto get_bound = [&](std::string_view key) {
      return bounds.contains(key) ? std::optional(bounds.get_number(key)) : std::nullopt;
    };
    const Expectation expectation{path, get_bound("min"), get_bound("max")};
    if (!has_metric(scenario, path)) {
      table.reject_key(path, "the result has no such number; write a quoted path such as \"pause_ms.p99\"");
    } else if (!expectation.min && !expectation.max) {
      table.reject_key(path, "an expectation needs min, max or both");
    }
    scenario.expectations.push_back(expectation);
  }
}

}  // namespace

Result<Scenario> parse_scenario(std::string text, const std::string& path, const MetricLookup& has_metric) {
  ASSIGN_OR_RETURN(const auto document, config::Document::parse_text(text, path));
  const config::Table root = document.get_root();
  Scenario scenario{.path = path, .text = std::move(text), .fleet = parse_fleet(root.get_table("fleet"))};
  parse_run(root.get_table("run"), scenario);
  for (const config::Table& table : get_entries(root, "image")) {
    scenario.images.push_back(parse_image(table, scenario));
  }
  parse_vm_classes(root, scenario);
  for (const config::Table& table : get_entries(root, "move")) {
    scenario.moves.push_back(parse_move(table, scenario));
  }
  for (const config::Table& table : get_entries(root, "fault")) {
    scenario.faults.push_back(parse_fault(table, scenario));
  }
  parse_expectations(root.get_table("expect"), has_metric, scenario);
  RETURN_IF_ERROR(document.finish());
  return scenario;
}

Result<Scenario> load_scenario(const std::string& path, const MetricLookup& has_metric) {
  ASSIGN_OR_RETURN(std::string text, config::read_text_file(path));
  return parse_scenario(std::move(text), path, has_metric);
}

}  // namespace handoff::bench
