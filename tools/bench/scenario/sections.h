#pragma once

// The parsers of a scenario's tables. They record errors in the table's document. `scenario` has the
// tables that precede theirs in this file.

#include "base/config/table.h"
#include "tools/bench/scenario/scenario.h"

namespace handoff::bench {

inline constexpr config::Range<Duration> kDurationRange{0s, 24h};

Fleet parse_fleet(const config::Table& table);
Image parse_image(const config::Table& table, const Scenario& scenario);
VmClass parse_vm_class(const config::Table& table, const Scenario& scenario);
void parse_qemu_class(const config::Table& table, const Fleet& fleet, VmClass& vm_class);
Move parse_move(const config::Table& table, const Scenario& scenario);
// Also sets the hold phase of the move that the fault names.
Fault parse_fault(const config::Table& table, Scenario& scenario);

// Reads indexes such as "0-39,50". An absent key yields an empty list.
HostIndexes parse_host_indexes(const config::Table& table, std::string_view key, const Fleet& fleet);
Timing parse_timing(const config::Table& table);
// Reads the key "name", which must leave room for the prefixes and suffixes of resource names.
std::string parse_name(const config::Table& table, const std::string& default_name);

template <typename Entry>
std::optional<size_t> find_index_by_name(const std::vector<Entry>& entries, const std::string& name) {
  const auto entry = std::ranges::find(entries, name, &Entry::name);
  return entry == entries.end() ? std::nullopt : std::optional<size_t>(entry - entries.begin());
}

// The default is `kind` followed by the entry's index.
template <typename Entry>
std::string parse_unique_name(const config::Table& table, std::string_view kind,
                              const std::vector<Entry>& earlier_entries) {
  std::string name = parse_name(table, fmt::format("{}{}", kind, earlier_entries.size()));
  if (find_index_by_name(earlier_entries, name)) {
    table.reject_key("name", fmt::format("an earlier [[{}]] is also named {}", kind, name));
  }
  return name;
}

}  // namespace handoff::bench
