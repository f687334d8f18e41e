#pragma once

#include "base/common/compression_budget.h"
#include "base/memory/buffer.h"

namespace handoff::migration {

// Decides for each chunk of one memory channel whether compression shortens the copy, and compresses it.
// Both compress methods return the payload, which is the chunk itself unless it is shorter.
class ChunkCompressor {
 public:
  // With a null `budget`, it never compresses.
  explicit ChunkCompressor(std::shared_ptr<CompressionBudget> budget) : budget_(std::move(budget)) {}

  // The channel has waited for a full link or for the bandwidth limit.
  void record_link_wait(Duration duration);
  // A write to the connection has taken `duration`. A full socket blocks it before the window is full.
  void record_write(Duration duration, size_t size);
  // The destination has waited for its hypervisor. The channel's own waits then say nothing about the link.
  void record_hypervisor_wait(Duration duration);

  // Compresses in time that the channel would spend waiting for the link. A channel that cannot compress as
  // fast as the link sends therefore fills the link with uncompressed chunks.
  Buffer compress_live_chunk(const Buffer& chunk);
  // Compresses only if the link cannot become idle meanwhile, even if it carries nothing but this channel's
  // queued_bytes. The pause therefore does not grow.
  Buffer compress_final_chunk(const Buffer& chunk, uint64_t queued_bytes, Duration round_trip_time,
                              bool has_bandwidth_limit);

 private:
  bool is_compression_allowed() const;
  Buffer compress_chunk(const Buffer& chunk);

  std::shared_ptr<CompressionBudget> budget_;
  // The time that compression may take.
  Duration credit_{};
  bool has_shrunk_chunk_ = false;
  // A moving average over those chunks.
  double seconds_per_byte_ = 0;
  // The chunks to skip after one that has not shrunk, and how many of those remain.
  size_t skip_count_ = 0;
  size_t remaining_skip_count_ = 0;
};

}  // namespace handoff::migration
