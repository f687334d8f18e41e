#pragma once

#include "base/uring/descriptor.h"
#include "cli/client/image_source.h"

namespace handoff::client {

// Decodes `file`, which raw_source reads, with a qemu-nbd process that ends with the source. Fails if the
// image is inconsistent or truncated.
// Precondition: identify_image_format has accepted the file and returned `format`.
Result<std::unique_ptr<ImageSource>> open_qemu_nbd_source(std::unique_ptr<ImageSource> raw_source,
                                                          const uring::Descriptor& file,
                                                          std::string_view format);

}  // namespace handoff::client
