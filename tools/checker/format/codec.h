#pragma once

// Integers and enumerators are unsigned LEB128. Strings and vectors are preceded by their length.

#include <cstdint>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

namespace handoff::checker {

// Appends values to `output`.
class Encoder {
 public:
  explicit Encoder(std::string& output) : output_(output) {}

  void operator()(auto&... values) { (encode_value(values), ...); }

 private:
  void encode_integer(uint64_t value) {
    for (; value >= 0x80; value >>= 7) {
      output_.push_back(static_cast<char>(value | 0x80));
    }
    output_.push_back(static_cast<char>(value));
  }

  template <typename T>
  void encode_value(T& value) {
    if constexpr (std::is_scalar_v<T>) {
      encode_integer(static_cast<uint64_t>(value));
    } else if constexpr (std::is_convertible_v<T, std::string_view>) {
      encode_integer(value.size());
      output_.append(value);
    } else if constexpr (requires { value.size(); }) {
      encode_integer(value.size());
      for (auto& element : value) {
        encode_value(element);
      }
    } else {
      transfer_fields(*this, value);
    }
  }

  std::string& output_;
};

// Consumes values from `input`. After malformed input, the values are unspecified and has_failed() is true.
class Decoder {
 public:
  explicit Decoder(std::string_view input) : input_(input) {}

  void operator()(auto&... values) { (decode_value(values), ...); }
  bool has_input() const { return !input_.empty(); }
  bool has_failed() const { return has_failed_; }

 private:
  uint64_t decode_integer() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64 && has_input(); shift += 7) {
      const auto byte = static_cast<uint8_t>(input_.front());
      input_.remove_prefix(1);
      value |= static_cast<uint64_t>(byte & 0x7f) << shift;
      if (byte < 0x80) {
        return value;
      }
    }
    has_failed_ = true;
    return 0;
  }

  size_t decode_length() {
    const uint64_t length = decode_integer();
    has_failed_ |= length > input_.size();
    return has_failed_ ? 0 : length;
  }

  template <typename T>
  void decode_value(T& value) {
    if constexpr (std::is_scalar_v<T>) {
      value = static_cast<T>(decode_integer());
    } else if constexpr (std::is_convertible_v<T, std::string_view>) {
      const size_t length = decode_length();
      value = input_.substr(0, length);
      input_.remove_prefix(length);
    } else if constexpr (requires { value.size(); }) {
      value.assign(decode_length(), {});
      for (auto& element : value) {
        decode_value(element);
      }
    } else {
      transfer_fields(*this, value);
    }
  }

  std::string_view input_;
  bool has_failed_ = false;
};

}  // namespace handoff::checker
