#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "common/sizes.h"

namespace handoff::client {

inline constexpr std::string_view kRawFormat = "raw";
inline constexpr size_t kImageHeaderSize = 64 * kKiB;

// QEMU's names of the formats that can be imported.
std::vector<std::string> list_image_formats();

// Returns the format of the image whose first kImageHeaderSize bytes are `header`: requested_format, or if
// that is empty the one whose signature matches, or else raw. Fails if the signature contradicts
// requested_format, or if the image refers to other files. QEMU cannot make this check, because it opens
// some of those files merely to describe the image.
Result<std::string_view> identify_image_format(std::string_view header, std::string_view requested_format);

}  // namespace handoff::client
