#include "cli/framework/time_option.h"

#include <absl/time/time.h>

#include "base/common/names.h"
#include "base/common/units.h"
#include "cli/client/wall_time.h"

namespace handoff::cli {
namespace {

constexpr absl::Duration kMaxDistance = absl::Hours(365 * 24);

// A time of day alone is not accepted: a command line that is repeated after it would mean the next day.
Result<int64_t> parse_time(const std::string& text, TimeDirection direction) {
  const absl::Time now = absl::FromUnixNanos(client::get_wall_time_ns());
  std::optional<absl::Time> result;
  if (const Result<Duration> duration = parse_duration(text)) {
    result = now + absl::FromChrono(direction == TimeDirection::kPast ? -*duration : *duration);
  }
  for (const char* format :
       {"%Y-%m-%d %H:%M", "%Y-%m-%d %H:%M:%S", "%Y-%m-%d%ET%H:%M", "%Y-%m-%d%ET%H:%M:%E*S%Ez"}) {
    if (absl::Time time; absl::ParseTime(format, text, absl::LocalTimeZone(), &time, nullptr)) {
      result = time;
    }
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
