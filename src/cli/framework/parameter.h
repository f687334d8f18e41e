#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/common/result.h"

namespace handoff::cli {

// The syntax of an argument. An argument that fails `validate` is a usage error.
struct ValueType {
  // Shown by --help. Empty for a flag, which has no value.
  std::string placeholder;
  std::function<Result<>(const std::string&)> validate;
  // A repeatable option also accepts a comma-separated list.
  bool is_comma_separated = false;
};

// `parse` maps a string to any Result.
ValueType make_value_type(std::string placeholder, auto parse) {
  return {std::move(placeholder), [parse](const std::string& text) -> Result<> {
            RETURN_IF_ERROR(parse(text));
            return {};
          }};
}
ValueType make_integer_type(uint64_t min, uint64_t max);
ValueType make_choice_type(const std::vector<std::string>& choices);

extern const ValueType kFlagType;
extern const ValueType kNameType;
extern const ValueType kPathType;
// Valid UTF-8.
extern const ValueType kTextType;
extern const ValueType kSizeType;
extern const ValueType kDurationType;
extern const ValueType kBandwidthType;
extern const ValueType kAssignmentType;

// Splits "KEY=VALUE" at the first '='.
Result<std::pair<std::string, std::string>> parse_assignment(const std::string& text);

enum class Arity { kOptional, kRequired, kZeroOrMore, kOneOrMore };

struct Parameter {
  // "--size" for an option, "NAME" for a positional argument.
  std::string name;
  ValueType type;
  std::string help;
  Arity arity = Arity::kOptional;
};

using Parameters = std::vector<Parameter>;

Parameters concatenate_parameters(Parameters first, const Parameters& second);

}  // namespace handoff::cli
