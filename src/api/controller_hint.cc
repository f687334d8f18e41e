#include "api/controller_hint.h"

#include <fmt/format.h>

#include <boost/algorithm/string/split.hpp>

namespace handoff::api {
namespace {

constexpr std::string_view kHintPrefix = ": controllers=";

}  // namespace

std::string format_controller_hint(std::span<const std::string> addresses) {
  return addresses.empty() ? "" : fmt::format("{}{}", kHintPrefix, fmt::join(addresses, ","));
}

std::vector<std::string> parse_controller_hint(std::string_view message) {
  std::vector<std::string> addresses;
  if (const size_t index = message.rfind(kHintPrefix); index != std::string_view::npos) {
    boost::split(addresses, message.substr(index + kHintPrefix.size()),
                 [](char character) { return character == ','; });
  }
  return addresses;
}

}  // namespace handoff::api
