#include "host/migration/chunk_compressor.h"

#include <algorithm>

#include "base/io/executor.h"
#include "base/memory/compression.h"

namespace handoff::migration {
namespace {

// A channel compresses every chunk while it waits for the link for at least 1/this of the time that it
// compresses. Those waits prove that the link is still full.
constexpr int kCreditPerLinkWait = 8;
// The link counts as the bottleneck only if the channel waits twice as long as the destination.
constexpr int kDebitPerHypervisorWait = 2 * kCreditPerLinkWait;
// The encryption and the system calls of a write take less. The rest of its duration is a wait.
constexpr Duration kMaxWriteCpuTimePerByte = 1ns;
// Bounds the time for which a decision outlasts its cause.
constexpr Duration kMaxCredit = 20ms;
// A slow hypervisor reads in bursts, during which the link is full for some milliseconds.
constexpr Duration kMinCredit = -100ms;
// Bounds the value that the destination reports.
constexpr Duration kMaxHypervisorWait = 1s;
// A chunk that shrinks by less than 1/this is not worth the destination's time.
constexpr size_t kMinSavingDivisor = 16;
constexpr size_t kMaxSkipCount = 15;

}  // namespace

void ChunkCompressor::record_link_wait(Duration duration) { credit_ += kCreditPerLinkWait * duration; }

void ChunkCompressor::record_write(Duration duration, size_t size) {
  record_link_wait(std::max<Duration>(duration - kMaxWriteCpuTimePerByte * static_cast<int64_t>(size), 0s));
}

void ChunkCompressor::record_hypervisor_wait(Duration duration) {
  credit_ -= kDebitPerHypervisorWait * std::clamp<Duration>(duration, 0s, kMaxHypervisorWait);
}

Buffer ChunkCompressor::compress_live_chunk(const Buffer& chunk) {
  // Only here, so that the waits of one chunk cancel each other out, however long they are.
  credit_ = std::clamp(credit_, kMinCredit, kMaxCredit);
  if (!budget_) {
    return chunk;
  }
  const TimePoint start_time = get_time();
  Buffer payload = is_compression_allowed() ? compress_chunk(chunk) : chunk;
  credit_ -= get_time() - start_time;
  budget_->record_sent_bytes(payload.size(), start_time);
  return payload;
}

Buffer ChunkCompressor::compress_final_chunk(const Buffer& chunk, uint64_t queued_bytes,
                                             Duration round_trip_time, bool has_bandwidth_limit) {
  // The final pass ignores a bandwidth limit, so a rate that was measured under it is too low.
  if (!budget_ || (has_bandwidth_limit && !budget_->is_link_speed_configured())) {
    return chunk;
  }
  const double link_rate = budget_->get_link_bytes_per_second();
  const double seconds = seconds_per_byte_ * static_cast<double>(chunk.size());
  const bool is_link_busy = link_rate > 0 && static_cast<double>(queued_bytes) >=
                                                 link_rate * (seconds + to_seconds(round_trip_time));
  // Without an earlier chunk, the speed of compression is unknown.
  return is_link_busy && has_shrunk_chunk_ && is_compression_allowed() ? compress_chunk(chunk) : chunk;
}

bool ChunkCompressor::is_compression_allowed() const {
  return budget_->is_forced() || (credit_ > 0s && budget_->has_idle_cpu(get_time()));
}

Buffer ChunkCompressor::compress_chunk(const Buffer& chunk) {
  if (remaining_skip_count_ > 0) {
    --remaining_skip_count_;
    return chunk;
  }
  const TimePoint start_time = get_time();
  const Buffer output = Buffer::allocate(chunk.size() - chunk.size() / kMinSavingDivisor - 1);
  const std::optional<size_t> size = compress_block(chunk.as_span(), output.as_span());
  const Duration duration = get_time() - start_time;
  budget_->record_compression(duration, chunk.size() - size.value_or(chunk.size()));
  if (!size) {
    remaining_skip_count_ = std::exchange(skip_count_, std::min(2 * skip_count_ + 1, kMaxSkipCount));
    return chunk;
  }
  skip_count_ = 0;
  const double sample = to_seconds(duration) / static_cast<double>(chunk.size());
  seconds_per_byte_ += (sample - seconds_per_byte_) / (std::exchange(has_shrunk_chunk_, true) ? 8 : 1);
  return output.slice(0, *size);
}

}  // namespace handoff::migration
