#pragma once

#include <functional>

#include "base/io/stream_reader.h"
#include "base/rpc/frame.h"

namespace handoff::rpc {

// Reads validated frames from a stream, which must outlive the reader.
class FrameReader {
 public:
  // `report_progress` is called whenever bytes arrive, also in the middle of a frame.
  FrameReader(Stream& stream, std::function<void()> report_progress)
      : stream_(stream, std::move(report_progress)), reader_(stream_) {}

  // A malformed frame is kProtocolError. After any error, the caller must close the stream.
  Task<Result<Frame>> read_frame();

 private:
  class ObservedStream : public Stream {
   public:
    ObservedStream(Stream& stream, std::function<void()> report_progress)
        : stream_(stream), report_progress_(std::move(report_progress)) {}

    Task<Result<size_t>> read_some(Buffer destination) override;
    Task<Result<>> write_all(BufferList buffers) override { return stream_.write_all(std::move(buffers)); }
    void close() override { stream_.close(); }

   private:
    Stream& stream_;
    std::function<void()> report_progress_;
  };

  ObservedStream stream_;
  StreamReader reader_;
};

}  // namespace handoff::rpc
