#include "protocol/enum_names.h"

#include <google/protobuf/descriptor.h>

#include <algorithm>
#include <cctype>

namespace handoff::wire {

std::string get_enum_name(const google::protobuf::EnumDescriptor& descriptor, int value) {
  const google::protobuf::EnumValueDescriptor* found = descriptor.FindValueByNumber(value);
  if (found == nullptr) {
    return std::to_string(value);
  }
  // The prefix is the type's name with an underscore after each word.
  const size_t word_count =
      std::ranges::count_if(descriptor.name(), [](char letter) { return std::isupper(letter); });
  std::string name = found->name().substr(descriptor.name().size() + word_count);
  std::ranges::transform(name, name.begin(), [](char letter) { return std::tolower(letter); });
  return name;
}

}  // namespace handoff::wire
