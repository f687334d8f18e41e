#include "host/nbd/uri.h"

#include <cctype>
#include <charconv>
#include <optional>

namespace handoff::nbd {
namespace {

constexpr std::string_view kPrefix = "nbd+unix:///";
constexpr std::string_view kSocketParameter = "?socket=";

std::string encode_component(std::string_view text) {
  std::string encoded;
  for (const unsigned char byte : text) {
    const bool is_literal =
        std::isalnum(byte) != 0 || std::string_view("-._~/").find(byte) != std::string_view::npos;
    encoded += is_literal ? std::string(1, byte) : fmt::format("%{:02X}", byte);
  }
  return encoded;
}

// Returns nullopt if an escape is malformed or encodes NUL, which neither a name nor a path may contain.
std::optional<std::string> decode_component(std::string_view text) {
  std::string decoded;
  for (size_t index = 0; index < text.size(); ++index) {
    unsigned char byte = text[index];
    if (byte == '%') {
      const std::string_view digits = text.substr(index + 1, 2);
      if (digits.size() != 2 || std::from_chars(digits.begin(), digits.end(), byte, 16).ptr != digits.end()) {
        return std::nullopt;
      }
      index += digits.size();
    }
    if (byte == 0) {
      return std::nullopt;
    }
    decoded.push_back(byte);
  }
  return decoded;
}

}  // namespace

std::string format_uri(const Uri& uri) {
  return fmt::format("{}{}{}{}", kPrefix, encode_component(uri.export_name), kSocketParameter,
                     encode_component(uri.socket_path));
}

Result<Uri> parse_uri(std::string_view text) {
  const size_t query_index = std::min(text.find('?'), text.size());
  const std::string_view query = text.substr(query_index);
  if (text.starts_with(kPrefix) && query.starts_with(kSocketParameter) &&
      query.find('&') == std::string_view::npos && text.find('#') == std::string_view::npos) {
    const auto export_name = decode_component(text.substr(kPrefix.size(), query_index - kPrefix.size()));
    const auto socket_path = decode_component(query.substr(kSocketParameter.size()));
    if (export_name && socket_path && !socket_path->empty()) {
      return Uri{*export_name, *socket_path};
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "expected a percent-encoded nbd+unix:///EXPORT?socket=PATH: uri={:?}", text);
}

}  // namespace handoff::nbd
