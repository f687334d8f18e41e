#include "tools/guest/base_image.h"

#include "base/common/sizes.h"
#include "tools/checker/format/sector.h"

namespace handoff::guest {

Task<Result<>> write_base_image(FileSystem& file_system, std::string path, uint64_t size, uint64_t image_id) {
  if (size == 0 || size % kSectorSize != 0 || size > kMaxDiskSize) {
    co_return make_error(ErrorCode::kInvalidArgument, "size={} must be a positive multiple of {}, at most {}",
                         size, kSectorSize, kMaxDiskSize);
  }
  CO_ASSIGN_OR_RETURN(const auto file,
                      co_await file_system.open_file(path, {.create = true, .truncate = true}));
  for (uint64_t offset = 0; offset < size; offset += kMiB) {
    const Buffer data = Buffer::allocate(std::min(kMiB, size - offset));
    checker::fill_base_image(data.as_span(), image_id, offset);
    CO_RETURN_IF_ERROR(co_await file->write_at(offset, {data}));
  }
  co_return {};
}

}  // namespace handoff::guest
