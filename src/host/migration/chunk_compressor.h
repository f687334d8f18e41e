#pragma once

#include <array>

#include "base/common/compression_budget.h"
#include "base/memory/buffer.h"
#include "base/memory/compression.h"

namespace handoff::migration {

// Decides for each chunk of one memory channel whether compression shortens the copy, and compresses it.
class ChunkCompressor {
 public:
  struct Payload {
    // The chunk itself, unless it is shorter.
    Buffer bytes;
    Codec codec = Codec::kLz4;
  };

  // With a null `budget`, it never compresses.
  explicit ChunkCompressor(std::shared_ptr<CompressionBudget> budget) : budget_(std::move(budget)) {}

  // The channel has waited for a full link or for the bandwidth limit.
  void record_link_wait(Duration duration);
  // A write to the connection has taken `duration`. A full socket blocks it before the window is full.
  void record_write(Duration duration, size_t size);
  // The destination has waited for its hypervisor. The channel's own waits then say nothing about the link.
  void record_hypervisor_wait(Duration duration);

  // Compresses in time that the channel would spend waiting for the link. A channel that cannot compress as
  // fast as the link sends therefore fills the link with uncompressed chunks. One that still waits with LZ4
  // uses zstd for as many chunks as its waits allow.
  Payload compress_live_chunk(const Buffer& chunk);
  // Compresses only if the link cannot become idle meanwhile, even if it carries nothing but this channel's
  // queued_bytes. The pause therefore does not grow.
  Payload compress_final_chunk(const Buffer& chunk, uint64_t queued_bytes, Duration round_trip_time,
                               bool has_bandwidth_limit);

 private:
  bool is_compression_allowed() const;
  // Whether the channel and the CPUs have time left after LZ4.
  bool is_zstd_allowed() const;
  std::optional<double>& get_seconds_per_byte(Codec codec) {
    return seconds_per_byte_.at(static_cast<size_t>(codec));
  }
  Payload compress_chunk(const Buffer& chunk, Codec codec);

  std::shared_ptr<CompressionBudget> budget_;
  // The time that compression may take.
  Duration credit_{};
  // For each codec, a moving average over the chunks that it has shrunk.
  std::array<std::optional<double>, kCodecCount> seconds_per_byte_;
  // The chunks to skip after one that has not shrunk, and how many of those remain.
  size_t skip_count_ = 0;
  size_t remaining_skip_count_ = 0;
};

}  // namespace handoff::migration
