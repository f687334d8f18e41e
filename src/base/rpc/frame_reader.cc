#include "base/rpc/frame_reader.h"

namespace handoff::rpc {

Task<Result<Frame>> FrameReader::read_frame() {
  std::optional<Buffer> bytes = reader_.try_read_exact(kFrameHeaderSize);
  if (!bytes) {
    CO_ASSIGN_OR_RETURN(bytes, co_await reader_.read_exact(kFrameHeaderSize));
  }
  CO_ASSIGN_OR_RETURN(const FrameHeader header,
                      parse_frame_header(bytes->as_span().first<kFrameHeaderSize>()));
  bytes = reader_.try_read_exact(header.get_body_size());
  if (!bytes) {
    CO_ASSIGN_OR_RETURN(bytes, co_await reader_.read_exact(header.get_body_size()));
  }
  co_return parse_frame_body(header, *bytes);
}

Task<Result<size_t>> FrameReader::ObservedStream::read_some(Buffer destination) {
  CO_ASSIGN_OR_RETURN(const size_t size, co_await stream_.read_some(std::move(destination)));
  report_progress_();
  co_return size;
}

}  // namespace handoff::rpc
