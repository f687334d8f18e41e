#pragma once

#include <string>
#include <string_view>

#include "base/common/result.h"

namespace handoff::nbd {

// The decoded parts of "nbd+unix:///EXPORT?socket=PATH".
struct Uri {
  std::string export_name;
  std::string socket_path;

  friend bool operator==(const Uri&, const Uri&) = default;
};

// Percent-encodes every byte except '/' and the unreserved characters of RFC 3986.
std::string format_uri(const Uri& uri);
// Fails with kInvalidArgument on another scheme, an authority, or any parameter other than one `socket`.
Result<Uri> parse_uri(std::string_view text);

}  // namespace handoff::nbd
