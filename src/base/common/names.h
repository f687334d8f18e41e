#pragma once

#include <string>
#include <string_view>

#include "base/common/result.h"

namespace handoff {

inline constexpr size_t kMaxNameLength = 63;

// Accepts 1 to kMaxNameLength ASCII letters, digits, '-', '_' and '.', starting with a letter or digit.
// Such a name needs no escaping in a path component, etcd key, URI, QEMU argument or metrics label.
// `kind` ("disk", "host") appears in the kInvalidArgument message.
Result<> validate_name(std::string_view kind, std::string_view name);

// Returns untrusted text in double quotes, escaped and truncated, for an error or log message.
std::string quote_text(std::string_view text);

}  // namespace handoff
