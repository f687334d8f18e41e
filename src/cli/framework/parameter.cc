#include "cli/framework/parameter.h"

#include <fmt/format.h>
#include <google/protobuf/stubs/common.h>

#include <algorithm>

#include "base/common/names.h"
#include "base/common/units.h"
#include "base/config/range.h"

namespace handoff::cli {
namespace {

Result<> validate_path(const std::string& path) {
  return path.empty() ? make_error(ErrorCode::kInvalidArgument, "the path is empty") : Result<>();
}

Result<> validate_text(const std::string& text) {
  if (!google::protobuf::internal::IsStructurallyValidUTF8(text)) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not valid UTF-8", quote_text(text));
  }
  return {};
}

Result<Duration> parse_bounded_duration(const std::string& text) {
  return config::check_range(parse_duration(text), {}, format_duration);
}

}  // namespace

const ValueType kFlagType;
const ValueType kNameType{"NAME", std::bind_front(validate_name, "object"), /*is_comma_separated=*/true};
const ValueType kPathType{"PATH", validate_path};
const ValueType kTextType{"TEXT", validate_text};
const ValueType kSizeType = make_value_type("SIZE", parse_size);
const ValueType kDurationType = make_value_type("DURATION", parse_bounded_duration);
const ValueType kBandwidthType = make_value_type("RATE", parse_bandwidth);
const ValueType kAssignmentType = make_value_type("KEY=VALUE", parse_assignment);

ValueType make_integer_type(uint64_t min, uint64_t max) {
  return make_value_type("N", [min, max](const std::string& text) {
    return config::check_range(parse_integer(text), {min, max}, config::format_number<uint64_t>);
  });
}

ValueType make_choice_type(const std::vector<std::string>& choices) {
  const std::string placeholder = fmt::to_string(fmt::join(choices, "|"));
  return {placeholder, [choices, placeholder](const std::string& text) -> Result<> {
            if (std::ranges::find(choices, text) == choices.end()) {
              return make_error(ErrorCode::kInvalidArgument, "{} is not one of {}", quote_text(text),
                                placeholder);
            }
            return {};
          }};
}

Result<std::pair<std::string, std::string>> parse_assignment(const std::string& text) {
  RETURN_IF_ERROR(validate_text(text));
  const size_t separator = text.find('=');
  if (separator == 0 || separator == std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not KEY=VALUE", quote_text(text));
  }
  return std::pair(text.substr(0, separator), text.substr(separator + 1));
}

Parameters concatenate_parameters(Parameters first, const Parameters& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

}  // namespace handoff::cli
