#include "cli/report/quantities.h"

#include <cmath>
#include <nlohmann/json.hpp>

#include "base/common/units.h"

namespace handoff::report {

using client::Json;

std::string format_quantity(double value, Unit unit) {
  switch (unit) {
    case Unit::kSeconds:
      return (value < 0 ? "-" : "") + format_duration(Duration(std::llround(std::abs(value) * 1e9)));
    case Unit::kBytes:
      return format_size(std::llround(value));
    case Unit::kBytesPerSecond:
      return format_bandwidth(std::llround(value));
    case Unit::kPercent:
      return fmt::format("{}%", std::llround(value));
    case Unit::kCount:
      break;
  }
  return std::to_string(std::llround(value));
}

const Json* find_field(const Json& document, const std::string& path) {
  const Json* value = &document;
  for (size_t start = 0, end = 0; end != std::string::npos; start = end + 1) {
    end = path.find('.', start);
    const std::string_view key = std::string_view(path).substr(start, end - start);
    const auto member =
        value->is_array() ? value->begin() + std::min(parse_integer(key).value_or(UINT64_MAX), value->size())
                          : value->find(key);
    if (member == value->end()) {
      return nullptr;
    }
    value = &*member;
  }
  return value;
}

std::string format_number_field(std::string_view path, const Json& number) {
  const auto contains = [path](std::string_view part) { return path.find(part) != std::string_view::npos; };
  const double value = number;
  if (contains("bytes") || (path.ends_with("size") && path != "wave_size")) {
    return format_quantity(value, contains("per_second") ? Unit::kBytesPerSecond : Unit::kBytes);
  }
  if (path.ends_with("iops")) {
    return fmt::format("{}", value < 10 ? std::round(10 * value) / 10 : std::round(value));
  }
  if (path.ends_with("percentage")) {
    return format_quantity(value, Unit::kPercent);
  }
  if (!path.ends_with("count") && (contains("_ms") || contains("_seconds"))) {
    return format_quantity(contains("_ms") ? value / 1e3 : value, Unit::kSeconds);
  }
  return number.is_number_integer() ? number.dump() : fmt::format("{:.{}f}", value, value < 100 ? 3 : 0);
}

}  // namespace handoff::report
