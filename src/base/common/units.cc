#include "base/common/units.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>
#include <limits>
#include <optional>
#include <span>

#include "base/common/names.h"
#include "base/common/sizes.h"

namespace handoff {
namespace {

struct Unit {
  std::string_view name;
  uint64_t multiplier;
};

// In ascending order, for format_quantity.
constexpr auto kSizeUnits = std::to_array<Unit>(
    {{"B", 1}, {"KiB", kKiB}, {"MiB", kMiB}, {"GiB", kGiB}, {"TiB", kTiB}, {"PiB", 1024 * kTiB}});
constexpr auto kDurationUnits = std::to_array<Unit>({{"ns", 1},
                                                     {"us", 1us / 1ns},
                                                     {"ms", 1ms / 1ns},
                                                     {"s", 1s / 1ns},
                                                     {"m", 1min / 1ns},
                                                     {"h", 1h / 1ns},
                                                     {"d", 24h / 1ns}});
// The multipliers are in bytes.
constexpr auto kBitPrefixes =
    std::to_array<Unit>({{"k", 125}, {"m", 125'000}, {"g", 125'000'000}, {"t", 125'000'000'000}});

// Any number of this many digits times any multiplier fits in 128 bits.
constexpr size_t kMaxDigitCount = 22;

// The find_*_multiplier functions take a lower-case unit.
std::optional<uint64_t> find_size_multiplier(std::string_view unit) {
  if (unit.empty() || unit == "b") {
    return 1;
  }
  const size_t prefix_index = std::string_view("kmgtp").find(unit.front());
  const std::string_view suffix = unit.substr(1);
  if (prefix_index == std::string_view::npos ||
      !(suffix.empty() || suffix == "b" || suffix == "i" || suffix == "ib")) {
    return std::nullopt;
  }
  return kSizeUnits[prefix_index + 1].multiplier;
}

std::optional<uint64_t> find_multiplier(std::span<const Unit> units, std::string_view name) {
  const auto unit = std::ranges::find(units, name, &Unit::name);
  return unit == units.end() ? std::nullopt : std::optional(unit->multiplier);
}

std::optional<uint64_t> find_duration_multiplier(std::string_view unit) {
  return find_multiplier(kDurationUnits, unit == "min" ? "m" : unit);
}

std::optional<uint64_t> find_bandwidth_multiplier(std::string_view unit) {
  if (unit.ends_with("/s")) {
    unit.remove_suffix(2);
  }
  if (unit.ends_with("bit") || unit.ends_with("bps")) {
    return find_multiplier(kBitPrefixes, unit.substr(0, unit.size() - 3));
  }
  return find_size_multiplier(unit);
}

struct Quantity {
  std::string_view name;
  std::string_view examples;
  std::optional<uint64_t> (*find_multiplier)(std::string_view unit);
  uint64_t max_value = std::numeric_limits<uint64_t>::max();
};

std::string_view trim_whitespace(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t"), text.size()));
  return text.substr(0, text.find_last_not_of(" \t") + 1);
}

Result<uint64_t> parse_quantity(std::string_view text, const Quantity& quantity) {
  text = trim_whitespace(text);
  const std::string_view number = text.substr(0, text.find_first_not_of("0123456789."));
  std::string unit(trim_whitespace(text.substr(number.size())));
  std::ranges::transform(unit, unit.begin(), [](unsigned char character) { return std::tolower(character); });

  const std::optional<uint64_t> multiplier = text == "0" ? 1 : quantity.find_multiplier(unit);
  const size_t point_count = std::ranges::count(number, '.');
  if (!multiplier || point_count > 1 || point_count == number.size()) {
    return make_error(ErrorCode::kInvalidArgument, "invalid {} {}: expected a value such as {}",
                      quantity.name, quote_text(text), quantity.examples);
  }

  unsigned __int128 mantissa = 0;
  unsigned __int128 divisor = 1;
  bool is_fraction = false;
  for (const char character : number) {
    if (character == '.') {
      is_fraction = true;
    } else {
      mantissa = mantissa * 10 + (character - '0');
      divisor *= is_fraction ? 10 : 1;
    }
  }
  if (number.size() - point_count > kMaxDigitCount || mantissa * *multiplier / divisor > quantity.max_value) {
    return make_error(ErrorCode::kInvalidArgument, "{} {} is too large or has too many digits", quantity.name,
                      quote_text(text));
  }
  const auto value = static_cast<uint64_t>(mantissa * *multiplier / divisor);
  // For a limit or a timeout, 0 can mean none.
  if (value == 0 && mantissa != 0) {
    return make_error(ErrorCode::kInvalidArgument, "{} {} would be rounded to 0: expected a value such as {}",
                      quantity.name, quote_text(text), quantity.examples);
  }
  return value;
}

std::string format_quantity(double value, std::span<const Unit> units) {
  Unit selected = units.front();
  for (const Unit& unit : units) {
    if (std::abs(value) >= static_cast<double>(unit.multiplier)) {
      selected = unit;
    }
  }
  std::string number = fmt::format("{:.2f}", value / static_cast<double>(selected.multiplier));
  number.erase(number.find_last_not_of('0') + 1);
  number.erase(number.find_last_not_of('.') + 1);
  return number.append(selected.name);
}

}  // namespace

Result<uint64_t> parse_integer(std::string_view text) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not an unsigned 64-bit integer", quote_text(text));
  }
  return value;
}

Result<uint64_t> parse_size(std::string_view text) {
  return parse_quantity(text, {"size", "4096, 64M or 1.5GiB", find_size_multiplier});
}

Result<Duration> parse_duration(std::string_view text) {
  ASSIGN_OR_RETURN(const uint64_t nanoseconds,
                   parse_quantity(text, {"duration", "250ms, 5s or 2m", find_duration_multiplier,
                                         Duration::max().count()}));
  return Duration(nanoseconds);
}

Result<uint64_t> parse_bandwidth(std::string_view text) {
  // "Gb/s" conventionally means bits, but a case-insensitive reading would yield bytes.
  for (const std::string_view unit : {"Kb/s", "Mb/s", "Gb/s", "Tb/s"}) {
    if (text.find(unit) != std::string_view::npos) {
      return make_error(ErrorCode::kInvalidArgument, "ambiguous bandwidth {0}: write {1}bit/s or {1}iB/s",
                        quote_text(text), unit.front());
    }
  }
  return parse_quantity(text, {"bandwidth", "200MiB/s or 25Gbit/s", find_bandwidth_multiplier});
}

std::string format_size(uint64_t bytes) { return format_quantity(static_cast<double>(bytes), kSizeUnits); }

std::string format_duration(Duration duration) {
  return duration == 0s ? "0s" : format_quantity(static_cast<double>(duration.count()), kDurationUnits);
}

std::string format_bandwidth(uint64_t bytes_per_second) { return format_size(bytes_per_second) + "/s"; }

}  // namespace handoff
