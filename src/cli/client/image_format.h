#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/common/result.h"
#include "base/common/sizes.h"

namespace handoff::client {

inline constexpr std::string_view kRawFormat = "raw";
inline constexpr std::string_view kQcow2Format = "qcow2";
inline constexpr size_t kImageHeaderSize = 64 * kKiB;

// QEMU's names of the formats that can be imported.
std::vector<std::string> list_image_formats();

// Returns the format that the extension of `path` names, or else raw.
std::string_view get_format_of_path(std::string_view path);

struct ImageFile {
  std::string_view path;
  // The first kImageHeaderSize bytes and the last sector, or less of a smaller file.
  std::string_view header;
  std::string_view footer;
};

// Returns requested_format or, if that is empty, the format on which the file's name and signature agree.
// Fails if the signature contradicts the format, or if the image refers to other files. QEMU cannot make that
// check, because it opens some of those files merely to describe the image.
Result<std::string_view> identify_image_format(const ImageFile& file, std::string_view requested_format);

// Returns the size of a fixed VHD, which consists of that much raw data and a footer, or nullopt for another
// VHD. QEMU would prefer a header to the footer, although the first sector of a fixed VHD is the guest's.
Result<std::optional<uint64_t>> read_fixed_vhd_size(const ImageFile& file);

}  // namespace handoff::client
