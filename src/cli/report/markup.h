#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>
#include <type_traits>

namespace handoff::report {

// HTML or SVG source. Text can enter it only through `append`, which escapes it.
class Markup {
 public:
  // Numbers and Markup arguments are inserted as they are, and strings are escaped.
  template <size_t kSize, typename... Args>
  Markup& append(const char (&format)[kSize], const Args&... args) {
    source_ += fmt::format(fmt::runtime(format), encode_argument(args)...);
    return *this;
  }

  const std::string& get_source() const { return source_; }

 private:
  static std::string encode_argument(std::string_view text);
  static const std::string& encode_argument(const Markup& markup) { return markup.source_; }
  template <typename Number>
    requires std::is_arithmetic_v<Number>
  static Number encode_argument(Number number) {
    return number;
  }

  std::string source_;
};

}  // namespace handoff::report
