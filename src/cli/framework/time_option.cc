#include "cli/framework/time_option.h"

#include <absl/time/time.h>

#include <algorithm>
#include <ctime>

#include "base/common/names.h"
#include "base/common/units.h"
#include "cli/client/wall_time.h"

namespace handoff::cli {
namespace {

constexpr absl::Duration kMaxDistance = absl::Hours(365 * 24);

// Unlike absl::LocalTimeZone, which then silently uses UTC, mktime understands a TZ of the POSIX form.
// A time that a change of daylight saving time repeats or skips has two readings. The earlier one is
// returned.
absl::Time convert_local_time(absl::CivilSecond local_time) {
  const std::tm fields = absl::ToTM(absl::FromCivil(local_time, absl::UTCTimeZone()), absl::UTCTimeZone());
  // mktime changes the time of day if tm_isdst does not apply at that time.
  const auto read_time = [&](int is_daylight_saving_time) {
    std::tm result = fields;
    result.tm_isdst = is_daylight_saving_time;
    const std::time_t time = std::mktime(&result);
    const bool is_changed = result.tm_hour != fields.tm_hour || result.tm_min != fields.tm_min;
    return std::pair(is_changed, time);
  };
  return absl::FromTimeT(std::min(read_time(0), read_time(1)).second);
}

// A time of day alone is not accepted: a command line that is repeated after it would mean the next day.
Result<int64_t> parse_time(const std::string& text, TimeDirection direction) {
  const absl::Time now = absl::FromUnixNanos(client::get_wall_time_ns());
  std::optional<absl::Time> result;
  if (const Result<Duration> duration = parse_duration(text)) {
    result = now + absl::FromChrono(direction == TimeDirection::kPast ? -*duration : *duration);
  }
  for (const char* format : {"%Y-%m-%d %H:%M", "%Y-%m-%d %H:%M:%S", "%Y-%m-%d%ET%H:%M"}) {
    if (absl::Time time; absl::ParseTime(format, text, &time, nullptr)) {
      result = convert_local_time(absl::ToCivilSecond(time, absl::UTCTimeZone()));
    }
  }
  if (absl::Time time; absl::ParseTime(absl::RFC3339_full, text, &time, nullptr)) {
    result = time;
  }
  if (!result || absl::AbsDuration(*result - now) > kMaxDistance) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "{} is not a time within a year; expected a duration such as 4h, YYYY-MM-DD HH:MM in the "
        "local time zone, or RFC 3339",
        quote_text(text));
  }
  return absl::ToUnixNanos(*result);
}

}  // namespace

ValueType make_time_type() {
  return make_value_type("TIME",
                         [](const std::string& text) { return parse_time(text, TimeDirection::kFuture); });
}

std::optional<int64_t> get_time_option_ns(const Invocation& invocation, std::string_view name,
                                          TimeDirection direction) {
  if (!invocation.has_argument(name)) {
    return std::nullopt;
  }
  return *parse_time(invocation.get_string(name), direction);
}

}  // namespace handoff::cli
