#pragma once

#include "cli/client/image_source.h"

namespace handoff::client {

// Fails, naming the truncation, unless `range` is inside `file`.
Result<> check_file_contains(const ImageSource& file, ByteRange range);

// Checks what `qemu-img check` and `qemu-img map` do not: the header's marks of damage, and that the file
// contains all of its mapping tables and compressed clusters. `file` reads the image's undecoded bytes.
// Precondition: QEMU has accepted the header, which bounds the sizes in it.
Result<> check_image_tables(std::string_view format, ImageSource& file);

}  // namespace handoff::client
