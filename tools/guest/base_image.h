#pragma once

#include "base/io/file_system.h"

namespace handoff::guest {

// Writes `size` bytes of checker::fill_base_image(image_id) to `path`, replacing its contents.
Task<Result<>> write_base_image(FileSystem& file_system, std::string path, uint64_t size, uint64_t image_id);

}  // namespace handoff::guest
