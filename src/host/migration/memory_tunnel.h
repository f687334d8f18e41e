#pragma once

#include "base/io/stream_writer.h"
#include "protocol/migration.pb.h"

namespace handoff::migration {

// Connects the RPCs in which a source of version 0.2 sends memory to the incoming QEMU.
// It must outlive its calls.
class MemoryTunnel {
 public:
  explicit MemoryTunnel(std::shared_ptr<Stream> stream) : stream_(std::move(stream)), writer_(*stream_) {}

  // Returns when the hypervisor's socket has accepted `payload`. Refuses a gap, a repetition and a bad
  // checksum, so the hypervisor receives a prefix of the sender's bytes.
  Task<Result<>> write_chunk(wire::WriteMemoryStreamRequest request, Buffer payload);
  // Returns the hypervisor's next output, or an empty string if it has none within a second.
  Task<Result<std::string>> read_chunk();
  // Makes pending and later calls fail.
  void close() { stream_->close(); }

 private:
  Task<Result<std::string>> read_stream();

  std::shared_ptr<Stream> stream_;
  StreamWriter writer_;
  uint64_t write_offset_ = 0;
  // The result of a read that continues across calls of read_chunk.
  std::optional<Future<Result<std::string>>> pending_read_;
  TaskScope reader_;
};

}  // namespace handoff::migration
