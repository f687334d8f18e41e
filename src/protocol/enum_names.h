#pragma once

#include <google/protobuf/generated_enum_reflection.h>

#include <string>

namespace handoff::wire {

std::string get_enum_name(const google::protobuf::EnumDescriptor& descriptor, int value);

// Returns the name that users see: "completed" for MIGRATION_OUTCOME_COMPLETED.
template <typename Enum>
std::string get_enum_name(Enum value) {
  return get_enum_name(*google::protobuf::GetEnumDescriptor<Enum>(), value);
}

}  // namespace handoff::wire
