#include "host/migration/memory_tunnel.h"

#include "base/common/sizes.h"
#include "base/memory/checksum.h"

namespace handoff::migration {
namespace {

constexpr Duration kReadTimeout = 1s;
constexpr size_t kReadSize = 4 * kKiB;

}  // namespace

Task<Result<>> MemoryTunnel::write_chunk(wire::WriteMemoryStreamRequest request, Buffer payload) {
  if (request.offset() != write_offset_ || compute_crc32c(payload.as_span()) != request.payload_crc32c()) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "a chunk of guest memory has a bad offset or checksum: offset={} expected_offset={}",
                         request.offset(), write_offset_);
  }
  write_offset_ += payload.size();
  writer_.enqueue(std::move(payload));
  co_return co_await writer_.flush();
}

Task<Result<std::string>> MemoryTunnel::read_chunk() {
  if (!pending_read_) {
    reader_.spawn(
        [this, result = pending_read_.emplace()]() -> Task<> { result.set_value(co_await read_stream()); });
  }
  std::optional<Result<std::string>> result = co_await pending_read_->wait_until(get_time() + kReadTimeout);
  if (!result) {
    co_return "";
  }
  pending_read_.reset();
  co_return std::move(*result);
}

Task<Result<std::string>> MemoryTunnel::read_stream() {
  const Buffer buffer = Buffer::allocate(kReadSize);
  CO_ASSIGN_OR_RETURN(const size_t size, co_await stream_->read_some(buffer));
  co_return std::string(buffer.as_string_view().substr(0, size));
}

}  // namespace handoff::migration
