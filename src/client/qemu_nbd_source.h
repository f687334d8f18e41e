#pragma once

#include "client/image_source.h"
#include "io/uring/descriptor.h"

namespace handoff::client {

// Decodes `file` with a qemu-nbd process, which ends with the source.
// Precondition: identify_image_format has accepted the file and returned `format`.
Result<std::unique_ptr<ImageSource>> open_qemu_nbd_source(const uring::Descriptor& file,
                                                          std::string_view format);

}  // namespace handoff::client
