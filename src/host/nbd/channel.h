#pragma once

#include "base/io/stream_reader.h"
#include "base/io/stream_writer.h"

namespace handoff::nbd {

// The sending side of a stream. A write that fails because the peer has closed leaves the unread input, which
// may end with NBD_CMD_DISC.
class OutputStream final : public Stream {
 public:
  explicit OutputStream(Stream& stream) : stream_(stream) {}

  Task<Result<size_t>> read_some(Buffer destination) override {
    return stream_.read_some(std::move(destination));
  }
  Task<Result<>> write_all(BufferList buffers) override { return stream_.write_all(std::move(buffers)); }
  void close() override {
    if (!stream_.is_peer_closed()) {
      stream_.close();
    }
  }

 private:
  Stream& stream_;
};

// A stream with the buffers that both phases of an NBD connection share.
struct Channel {
  explicit Channel(std::unique_ptr<Stream> owned_stream) : stream(std::move(owned_stream)) {}

  std::unique_ptr<Stream> stream;
  StreamReader reader{*stream};
  OutputStream output{*stream};
  StreamWriter writer{output};
};

}  // namespace handoff::nbd
