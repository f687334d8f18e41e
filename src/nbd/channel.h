#pragma once

#include "io/stream_reader.h"
#include "io/stream_writer.h"

namespace handoff::nbd {

// A stream with the buffers that both phases of an NBD connection share.
struct Channel {
  explicit Channel(std::unique_ptr<Stream> owned_stream) : stream(std::move(owned_stream)) {}

  std::unique_ptr<Stream> stream;
  StreamReader reader{*stream};
  StreamWriter writer{*stream};
};

}  // namespace handoff::nbd
