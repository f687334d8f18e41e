#pragma once

// Quantities as users type and read them. Units are case-insensitive, may follow a space, and accept
// decimal fractions. Errors are kInvalidArgument and quote `text`.

#include <cstdint>
#include <string>
#include <string_view>

#include "base/common/clock.h"
#include "base/common/result.h"

namespace handoff {

// Decimal digits only.
Result<uint64_t> parse_integer(std::string_view text);
// "4096", "512B", "64M", "64MB", "64MiB", "1.5g". Every prefix is binary. Rounds down to a byte.
Result<uint64_t> parse_size(std::string_view text);
// "0", "250ms", "1.5s", "2m". Units: ns, us, ms, s, m or min, h, d.
Result<Duration> parse_duration(std::string_view text);
// Returns bytes per second. A size with an optional "/s" ("200MiB/s"), or bits with a decimal prefix,
// as links are rated ("25Gbit/s", "25Gbps"). "25Gb/s" is rejected as ambiguous.
Result<uint64_t> parse_bandwidth(std::string_view text);

// The results have at most two decimals and can be parsed: "1.5GiB", "250ms", "200MiB/s".
std::string format_size(uint64_t bytes);
std::string format_duration(Duration duration);
std::string format_bandwidth(uint64_t bytes_per_second);

}  // namespace handoff
