#include "migration/memory_sender.h"

#include <algorithm>
#include <cstring>

#include "common/checksum.h"
#include "io/sync.h"
#include "protocol/migration_methods.h"
#include "rpc/client.h"

namespace handoff::migration {
namespace {

constexpr Duration kRequestTimeout = 5s;
// The window follows the round-trip time. Queued bytes delay the switchover requests that share the link, and
// they lengthen the pause, because the hypervisor counts them as sent.
constexpr Duration kTargetQueueDelay = 2ms;
constexpr size_t kMinWindowSize = 128 * kKiB;
constexpr size_t kMaxWindowSize = 16 * kMiB;

class MemorySender final : public PausableStream {
 public:
  MemorySender(Runtime& runtime, Endpoint destination, wire::HandoffId id)
      : client_(runtime, std::move(destination)), id_(std::move(id)) {}

  Task<Result<size_t>> read_some(Buffer destination) override {
    while (unread_bytes_.empty()) {
      CO_RETURN_IF_ERROR(status_);
      CO_ASSIGN_OR_RETURN(auto reply, co_await client_.call(wire::kReadMemoryStream, id_, kRequestTimeout));
      unread_bytes_ = std::move(*reply.message.mutable_data());
    }
    const size_t size = std::min(destination.size(), unread_bytes_.size());
    std::memcpy(destination.data(), unread_bytes_.data(), size);
    unread_bytes_.erase(0, size);
    co_return size;
  }

  // Returns before the destination has the bytes. A later call reports a failure.
  Task<Result<>> write_all(BufferList buffers) override {
    for (Buffer& buffer : buffers) {
      while (status_ && !buffer.empty()) {
        const size_t size = std::min(buffer.size(), window_size_ / 2);
        requests_.spawn(
            send_chunk(std::exchange(write_offset_, write_offset_ + size), buffer.slice(0, size)));
        buffer = buffer.slice(size, buffer.size() - size);
        in_flight_bytes_ += size;
        while (status_ && (is_paused_ || in_flight_bytes_ >= window_size_)) {
          co_await window_opened_.wait();
        }
      }
    }
    co_return status_;
  }

  void set_paused(bool is_paused) override {
    is_paused_ = is_paused;
    window_opened_.notify_all();
  }

  void close() override { fail_stream({ErrorCode::kUnavailable, "the memory stream is closed"}); }

 private:
  Task<> send_chunk(uint64_t offset, Buffer chunk) {
    wire::WriteMemoryStreamRequest request;
    *request.mutable_id() = id_;
    request.set_offset(offset);
    request.set_payload_crc32c(compute_crc32c(chunk.as_span()));
    const TimePoint start_time = get_time();
    const auto reply = co_await client_.call(wire::kWriteMemoryStream, std::move(request), kRequestTimeout,
                                             BufferList(1, chunk));
    if (!reply) {
      co_return fail_stream(reply.error());
    }
    in_flight_bytes_ -= chunk.size();
    adjust_window(chunk.size(), get_time() - start_time);
    window_opened_.notify_all();
  }

  void adjust_window(size_t acknowledged_bytes, Duration round_trip_time) {
    min_round_trip_time_ = std::min(min_round_trip_time_, round_trip_time);
    const size_t step = std::min(acknowledged_bytes / 2, window_size_);
    const bool is_queue_short = round_trip_time < min_round_trip_time_ + kTargetQueueDelay;
    window_size_ = std::clamp(is_queue_short ? window_size_ + step : window_size_ - step, kMinWindowSize,
                              kMaxWindowSize);
  }

  void fail_stream(const Error& error) {
    if (status_) {
      status_ = Failure(error);
    }
    window_opened_.notify_all();
  }

  rpc::Client client_;
  wire::HandoffId id_;
  Result<> status_;
  bool is_paused_ = false;
  std::string unread_bytes_;
  uint64_t write_offset_ = 0;
  size_t in_flight_bytes_ = 0;
  size_t window_size_ = kMinWindowSize;
  Duration min_round_trip_time_ = kRequestTimeout;
  Condition window_opened_;
  TaskScope requests_;
};

}  // namespace

std::shared_ptr<PausableStream> create_memory_sender(Runtime& runtime, Endpoint destination,
                                                     wire::HandoffId id) {
  return std::make_shared<MemorySender>(runtime, std::move(destination), std::move(id));
}

}  // namespace handoff::migration
