#pragma once

#include <fmt/format.h>

#include <concepts>
#include <cstdint>
#include <functional>
#include <vector>

namespace handoff {

// A 64-bit value that cannot be passed as, assigned to or compared with one that has another Tag. It is
// constructed explicitly, and converts implicitly to uint64_t, as the setters of protobuf messages require.
template <typename Tag>
class TypedInteger {
 public:
  constexpr TypedInteger() = default;
  constexpr explicit TypedInteger(uint64_t value) : value_(value) {}
  template <typename OtherTag>
  explicit TypedInteger(TypedInteger<OtherTag>) = delete;

  constexpr operator uint64_t() const { return value_; }

 private:
  uint64_t value_ = 0;
};

template <typename Tag, typename OtherTag>
  requires(!std::same_as<Tag, OtherTag>)
bool operator==(TypedInteger<Tag>, TypedInteger<OtherTag>) = delete;

template <typename Tag, typename OtherTag>
  requires(!std::same_as<Tag, OtherTag>)
bool operator<=>(TypedInteger<Tag>, TypedInteger<OtherTag>) = delete;

template <typename Tag, typename OtherTag>
  requires(!std::same_as<Tag, OtherTag>)
uint64_t operator-(TypedInteger<Tag>, TypedInteger<OtherTag>) = delete;

// A TypedInteger whose tag derives from this keeps its type when a count is added or subtracted. The
// difference of two values is a count.
struct CounterTag {};

template <std::derived_from<CounterTag> Tag>
constexpr TypedInteger<Tag> operator+(TypedInteger<Tag> value, std::integral auto count) {
  return TypedInteger<Tag>(uint64_t{value} + count);
}

template <std::derived_from<CounterTag> Tag>
constexpr TypedInteger<Tag> operator-(TypedInteger<Tag> value, std::integral auto count) {
  return TypedInteger<Tag>(uint64_t{value} - count);
}

template <std::derived_from<CounterTag> Tag>
constexpr TypedInteger<Tag>& operator++(TypedInteger<Tag>& value) {
  return value = value + 1;
}

template <std::derived_from<CounterTag> Tag>
constexpr TypedInteger<Tag>& operator--(TypedInteger<Tag>& value) {
  return value = value - 1;
}

// Copies a repeated field of a protobuf message.
template <typename Id>
std::vector<Id> decode_ids(const auto& values) {
  return std::vector<Id>(values.begin(), values.end());
}

}  // namespace handoff

template <typename Tag>
struct std::hash<handoff::TypedInteger<Tag>> : std::hash<uint64_t> {};

template <typename Tag>
struct fmt::formatter<handoff::TypedInteger<Tag>> : fmt::formatter<uint64_t> {};
