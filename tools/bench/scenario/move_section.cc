#include <set>

#include "base/common/names.h"
#include "tools/bench/scenario/sections.h"

namespace handoff::bench {
namespace {

// Each entry of "migrate" names a VM class or one VM.
std::vector<std::string> parse_migrated_vms(const config::Table& table, const Scenario& scenario) {
  const std::vector<std::string> entries = table.get_strings("migrate");
  const std::set<std::string> selected_names(entries.begin(), entries.end());
  std::set<std::string> unknown_names = selected_names;
  std::vector<std::string> vm_names;
  for (const VmClass& vm_class : scenario.vm_classes) {
    unknown_names.erase(vm_class.name);
    for (size_t index = 0; index < vm_class.count && !entries.empty(); ++index) {
      std::string vm_name = vm_class.get_vm_name(index);
      if (unknown_names.erase(vm_name) > 0 || selected_names.contains(vm_class.name)) {
        vm_names.push_back(std::move(vm_name));
      }
    }
  }
  if (!unknown_names.empty()) {
    table.reject_key("migrate",
                     fmt::format("no VM or VM class is named {}", quote_text(*unknown_names.begin())));
  }
  return vm_names;
}

void parse_drain(const config::Table& table, Move& move) {
  move.wave_size = table.get_integer("wave_size", move.drained_hosts.size(), {1, move.drained_hosts.size()});
  move.should_reboot = table.get_bool("reboot", false);
  if (move.should_reboot) {
    move.reboot_duration = table.get_duration("reboot_duration", 0s, kDurationRange);
  }
  if (!move.should_reboot || move.wave_size == move.drained_hosts.size()) {
    move.has_dry_run = table.get_bool("dry_run", false);
  }
  const bool reuses_hosts = move.should_reboot || move.should_return || move.timing.repetition_count > 1 ||
                            move.wave_size < move.drained_hosts.size();
  move.should_uncordon = table.get_bool("uncordon", reuses_hosts);
  if (move.should_return && !move.should_uncordon) {
    table.reject_key("uncordon", "VMs cannot return to a cordoned host");
  }
  if (move.should_reboot && move.wave_size < move.drained_hosts.size() && !move.should_uncordon) {
    table.reject_key("uncordon", "a rollout uncordons each host after its reboot");
  }
  v1::DrainRequest& request = move.request;
  request.set_max_per_source(table.get_integer("max_per_source", 0, {0, 1024}));
  request.set_max_per_destination(table.get_integer("max_per_destination", 0, {0, 1024}));
  request.set_max_attempts(table.get_integer("max_attempts", 0, {0, 1000}));
  request.set_timeout_ns(table.get_duration("timeout", 1h, {1ms, kDurationRange.max}).count());
  request.set_max_bytes_per_second(table.get_bandwidth("max_bandwidth", 0));
}

}  // namespace

Move parse_move(const config::Table& table, const Scenario& scenario) {
  Move move{.name = parse_unique_name(table, "move", scenario.moves),
            .timing = parse_timing(table),
            .drained_hosts = parse_host_indexes(table, "drain", scenario.fleet),
            .migrated_vms = parse_migrated_vms(table, scenario),
            .destinations = parse_host_indexes(table, "to", scenario.fleet),
            .should_return = table.get_bool("return", false)};
  if (move.drained_hosts.empty() == move.migrated_vms.empty()) {
    table.reject_key("drain", "a move needs exactly one of the keys drain and migrate");
  }
  if (table.contains("cancel_after")) {
    move.cancel_delay = table.get_duration("cancel_after", config::kRequired, kDurationRange);
  }
  wire::MigrationOptions& options = *move.request.mutable_options();
  options.set_pause_deadline_ns(table.get_duration("pause_deadline", 0s, kDurationRange).count());
  options.set_converge_timeout_ns(table.get_duration("converge_timeout", 0s, kDurationRange).count());
  if (move.drained_hosts.empty()) {
    options.set_max_bytes_per_second(table.get_bandwidth("max_bandwidth", 0));
    return move;
  }
  parse_drain(table, move);
  if (move.wave_size == scenario.fleet.get_host_count()) {
    table.reject_key("drain", "draining every host at once leaves no destination; set wave_size");
  }
  return move;
}

}  // namespace handoff::bench
