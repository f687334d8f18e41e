#include "base/common/names.h"

#include <algorithm>

namespace handoff {
namespace {

constexpr size_t kMaxQuotedLength = 100;

bool is_alphanumeric(char character) {
  return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z') ||
         (character >= '0' && character <= '9');
}

bool is_name_character(char character) {
  return is_alphanumeric(character) || character == '-' || character == '_' || character == '.';
}

}  // namespace

Result<> validate_name(std::string_view kind, std::string_view name) {
  if (name.empty() || name.size() > kMaxNameLength || !is_alphanumeric(name.front()) ||
      !std::ranges::all_of(name, is_name_character)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid {} name {}: expected 1 to {} ASCII letters, digits, '-', '_' or '.', starting "
                      "with a letter or digit",
                      kind, quote_text(name), kMaxNameLength);
  }
  return {};
}

std::string quote_text(std::string_view text) {
  std::string quoted = "\"";
  for (const unsigned char character : text.substr(0, kMaxQuotedLength)) {
    if (character < ' ' || character > '~' || character == '"' || character == '\\') {
      quoted += fmt::format("\\x{:02x}", character);
    } else {
      quoted += static_cast<char>(character);
    }
  }
  return quoted + (text.size() > kMaxQuotedLength ? "\"..." : "\"");
}

}  // namespace handoff
