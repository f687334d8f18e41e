#include "cli/report/markup.h"

namespace handoff::report {

std::string Markup::encode_argument(std::string_view text) {
  constexpr std::string_view kSpecialCharacters = "&<>\"'";
  std::string source;
  for (const char character : text) {
    if (kSpecialCharacters.find(character) == std::string_view::npos) {
      source += character;
    } else {
      source += fmt::format("&#{};", static_cast<int>(character));
    }
  }
  return source;
}

}  // namespace handoff::report
