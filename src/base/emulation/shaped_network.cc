#include "base/emulation/shaped_network.h"

#include <deque>
#include <utility>

#include "base/io/sync.h"

namespace handoff::daemon {
namespace {

constexpr size_t kMaxHeaderSize = 64;

class ShapedStream final : public Stream {
 public:
  ShapedStream(std::unique_ptr<Stream> stream, ShapedLink& link)
      : stream_(std::move(stream)),
        link_(link),
        send_share_(link.send_direction),
        receive_share_(link.receive_direction) {}

  Task<Result<size_t>> read_some(Buffer destination) override {
    const size_t allowance = co_await receive_share_.wait_for_allowance();
    CO_ASSIGN_OR_RETURN(const size_t size, co_await stream_->read_some(destination.slice(
                                               0, std::min(allowance, destination.size()))));
    receive_share_.charge_bytes(size);
    co_return size;
  }

  Task<Result<>> write_all(BufferList buffers) override {
    for (const Buffer& buffer : buffers) {
      for (size_t offset = 0; offset < buffer.size() && write_status_;) {
        if (delayed_bytes_ >= link_.window_size) {
          co_await window_opened_.wait();
          continue;
        }
        const size_t size = std::min(co_await send_share_.wait_for_allowance(), buffer.size() - offset);
        send_share_.charge_bytes(size);
        segments_.push_back({get_time() + link_.delay, buffer.slice(offset, size)});
        delayed_bytes_ += size;
        if (tasks_.empty()) {
          tasks_.spawn(forward_segments());
        }
        offset += size;
      }
    }
    // A memory channel moves to another thread after its header, so that write must leave no task behind.
    if (!std::exchange(has_written_, true) && get_total_size(buffers) <= kMaxHeaderSize) {
      while (write_status_ && delayed_bytes_ > 0) {
        co_await window_opened_.wait();
      }
    }
    co_return write_status_;
  }

  void close() override { fail_writes(make_error(ErrorCode::kUnavailable, "the stream is closed")); }
  std::optional<PeerIdentity> get_peer_identity() const override { return stream_->get_peer_identity(); }

 private:
  struct Segment {
    TimePoint due_time;
    Buffer bytes;
  };

  void fail_writes(Failure failure) {
    write_status_ = std::move(failure);
    window_opened_.notify_all();
    stream_->close();
  }

  BufferList take_due_segments() {
    BufferList buffers;
    for (const TimePoint now = get_time(); !segments_.empty() && segments_.front().due_time <= now;
         segments_.pop_front()) {
      buffers.push_back(std::move(segments_.front().bytes));
    }
    return buffers;
  }

  Task<> forward_segments() {
    while (write_status_ && !segments_.empty()) {
      BufferList buffers = take_due_segments();
      if (!buffers.empty()) {
        const size_t size = get_total_size(buffers);
        if (Result<> status = co_await stream_->write_all(std::move(buffers)); !status) {
          fail_writes(Failure(std::move(status.error())));
        }
        delayed_bytes_ -= size;
        window_opened_.notify_all();
      } else {
        co_await sleep_until(segments_.front().due_time);
      }
    }
  }

  std::unique_ptr<Stream> stream_;
  const ShapedLink& link_;
  LinkShare send_share_;
  LinkShare receive_share_;
  std::deque<Segment> segments_;
  // The bytes of segments_ and of the write in progress.
  size_t delayed_bytes_ = 0;
  Result<> write_status_;
  bool has_written_ = false;
  Condition window_opened_;
  TaskScope tasks_;
};

Task<Result<std::unique_ptr<Stream>>> shape_stream(Task<Result<std::unique_ptr<Stream>>> pending_stream,
                                                   ShapedLink& link) {
  CO_ASSIGN_OR_RETURN(std::unique_ptr<Stream> stream, co_await pending_stream);
  co_return std::make_unique<ShapedStream>(std::move(stream), link);
}

class ShapedListener final : public Listener {
 public:
  ShapedListener(std::unique_ptr<Listener> listener, ShapedLink& link)
      : listener_(std::move(listener)), link_(link) {}

  Task<Result<std::unique_ptr<Stream>>> accept() override { return shape_stream(listener_->accept(), link_); }
  std::string get_address() const override { return listener_->get_address(); }

 private:
  std::unique_ptr<Listener> listener_;
  ShapedLink& link_;
};

}  // namespace

Task<Result<std::unique_ptr<Stream>>> ShapedNetwork::connect_to_peer(Endpoint endpoint) {
  return shape_stream(network_.connect_to_peer(std::move(endpoint)), link_);
}

Result<std::unique_ptr<Listener>> ShapedNetwork::listen_for_peers(const std::string& address) {
  ASSIGN_OR_RETURN(std::unique_ptr<Listener> listener, network_.listen_for_peers(address));
  return std::make_unique<ShapedListener>(std::move(listener), link_);
}

}  // namespace handoff::daemon
