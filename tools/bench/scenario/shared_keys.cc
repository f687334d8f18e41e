#include <boost/algorithm/string.hpp>
#include <set>

#include "base/common/names.h"
#include "base/common/units.h"
#include "tools/bench/scenario/sections.h"

namespace handoff::bench {
namespace {

constexpr size_t kMaxEntryNameLength = 32;

Result<uint64_t> parse_index(const std::string& text) { return parse_integer(boost::trim_copy(text)); }

}  // namespace

HostIndexes parse_host_indexes(const config::Table& table, std::string_view key, const Fleet& fleet) {
  const std::string text = table.get_string(key, "");
  std::vector<std::string> ranges;
  if (table.contains(key)) {
    boost::split(ranges, text, boost::is_any_of(","));
  }
  std::set<size_t> indexes;
  for (const std::string& range : ranges) {
    const size_t separator = range.find('-');
    const auto first = parse_index(range.substr(0, separator));
    const auto last = separator == std::string::npos ? first : parse_index(range.substr(separator + 1));
    if (!first || !last || *first > *last || *last >= fleet.get_host_count()) {
      table.reject_key(key, fmt::format("{} is not a host index or an ascending range within 0-{}",
                                        quote_text(range), fleet.get_host_count() - 1));
      return {0};
    }
    for (size_t index = *first; index <= *last; ++index) {
      if (!indexes.insert(index).second) {
        table.reject_key(key, fmt::format("host {} is listed twice", index));
        return {0};
      }
    }
  }
  return {indexes.begin(), indexes.end()};
}

Timing parse_timing(const config::Table& table) {
  Timing timing{.starts_with_previous = table.get_bool("with_previous", false),
                .delay = table.get_duration("delay", 0s, kDurationRange),
                .repetition_count = table.get_integer("repeat", 1, {1, 100'000})};
  if (table.contains("at")) {
    timing.start_time = table.get_duration("at", config::kRequired, kDurationRange);
    if (timing.starts_with_previous) {
      table.reject_key("with_previous", "cannot be combined with the key at");
    }
  }
  return timing;
}

std::string parse_name(const config::Table& table, const std::string& default_name) {
  std::string name = table.get_string("name", default_name);
  if (const Result<> status = validate_name("scenario entry", name); !status) {
    table.reject_key("name", status.error().message);
  } else if (name.size() > kMaxEntryNameLength) {
    table.reject_key("name",
                     fmt::format("{} characters exceed the maximum of {}", name.size(), kMaxEntryNameLength));
  }
  return name;
}

}  // namespace handoff::bench
