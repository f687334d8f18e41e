#include "tests/support/simulator/network/socket.h"

#include <algorithm>

#include "base/memory/checksum.h"
#include "tests/support/simulator/elided_bytes.h"
#include "tests/support/simulator/network/socket_table.h"
#include "tests/support/simulator/node.h"

namespace handoff::sim {
namespace {

constexpr size_t kMaxSegmentSize = 64 * kKiB;
// Splitting segments at random offsets exercises the handling of short reads.
constexpr double kSegmentSplitProbability = 0.05;

void assign_close_index(std::optional<uint64_t>& close_index) {
  thread_local uint64_t close_count = 0;
  close_index = close_index.value_or(close_count++);
}

class SocketStream final : public Stream {
 public:
  SocketStream(std::shared_ptr<Socket> socket, bool is_authenticated)
      : socket_(std::move(socket)), is_authenticated_(is_authenticated) {}
  ~SocketStream() override { socket_->close(); }

  Task<Result<size_t>> read_some(Buffer destination) override {
    return socket_->read_some(std::move(destination));
  }
  Task<Result<>> write_all(BufferList buffers) override { return socket_->write_all(std::move(buffers)); }
  void close() override { socket_->close(); }
  bool is_peer_closed() const override { return socket_->is_peer_closed(); }
  std::optional<uint64_t> get_close_index() const override { return socket_->get_close_index(); }
  std::optional<PeerIdentity> get_peer_identity() const override {
    return is_authenticated_ ? socket_->get_peer_node().get_options().identity : std::nullopt;
  }

 private:
  std::shared_ptr<Socket> socket_;
  bool is_authenticated_;
};

}  // namespace

Socket::Pair Socket::create_pair(Topology& topology, Node& client, Node& server) {
  const auto ends = std::make_shared<std::pair<Socket, Socket>>(
      std::piecewise_construct, std::tie(topology, topology.get_link(server, client)),
      std::tie(topology, topology.get_link(client, server)));
  const auto register_end = [&](Socket& end, Socket& peer, Node& node) {
    std::shared_ptr<Socket> socket(ends, &end);
    end.self_ = socket;
    end.peer_ = &peer;
    node.get_sockets().add_socket(end);
    return socket;
  };
  return {register_end(ends->first, ends->second, client), register_end(ends->second, ends->first, server)};
}

std::unique_ptr<Stream> Socket::create_stream(std::shared_ptr<Socket> socket, bool is_authenticated) {
  return std::make_unique<SocketStream>(std::move(socket), is_authenticated);
}

Task<Result<size_t>> Socket::read_some(Buffer destination) {
  const std::shared_ptr<Socket> self = self_.lock();
  while (received_segments_.empty()) {
    if (is_closed_ || has_input_ended_) {
      co_return make_closed_error();
    }
    co_await readable_.wait();
  }
  size_t read_size = 0;
  while (!received_segments_.empty() && read_size < destination.size()) {
    Buffer& data = received_segments_.front().data;
    const size_t size = std::min(data.size(), destination.size() - read_size);
    if (!is_elided(data)) {
      std::copy_n(data.data(), size, destination.data() + read_size);
    }
    read_size += size;
    if (size == data.size()) {
      received_segments_.pop_front();
    } else {
      data = data.slice(size, data.size() - size);
    }
  }
  release_window(read_size);
  co_return read_size;
}

Task<Result<>> Socket::write_all(BufferList buffers) {
  const std::shared_ptr<Socket> self = self_.lock();
  // Always copies, as the kernel does: the owners of `buffers` may not outlive their process.
  BufferList parts = copy_around_elided_bytes(buffers, /*should_keep_markers=*/true);
  for (auto part = parts.begin(); part != parts.end();) {
    if (is_closed_ || has_received_reset_) {
      co_return make_closed_error();
    }
    const size_t window_size = topology_.get_link_options(peer_->inbound_link_).window_size;
    if (peer_->unread_size_ >= window_size) {
      co_await writable_.wait();
      continue;
    }
    // Elided bytes fill the window with one segment instead of several, which saves events.
    const size_t max_size =
        is_elided(*part) ? align_up(window_size - peer_->unread_size_, kMaxSegmentSize) : kMaxSegmentSize;
    const size_t size = std::min({part->size(), window_size, max_size});
    send_data(part->slice(0, size));
    *part = part->slice(size, part->size() - size);
    part += part->empty() ? 1 : 0;
  }
  co_return {};
}

void Socket::send_data(const Buffer& data) {
  Scheduler& scheduler = topology_.get_scheduler();
  scheduler.add_to_trace(compute_crc32c(data.as_span()));
  if (peer_->recording_) {
    peer_->recording_->push_back(data);
  }
  const size_t split_offset =
      scheduler.generate_bool(kSegmentSplitProbability) ? scheduler.generate_below(data.size()) : 0;
  if (split_offset > 0) {
    send_segment(SegmentType::kData, data.slice(0, split_offset));
  }
  send_segment(SegmentType::kData, data.slice(split_offset, data.size() - split_offset));
}

void Socket::send_segment(SegmentType type, Buffer data) {
  peer_->unread_size_ += data.size();
  const Duration arrival_time =
      topology_.reserve_transmission(peer_->inbound_link_, data.size(), peer_->unread_size_);
  peer_->in_flight_segments_.push_back({type, arrival_time, std::move(data)});
  topology_.get_scheduler().schedule_event(
      arrival_time, [receiver = peer_->self_.lock()] { receiver->deliver_segments(); });
}

void Socket::deliver_segments() {
  if (topology_.is_blocked(inbound_link_)) {
    return defer_delivery();
  }
  Scheduler& scheduler = topology_.get_scheduler();
  while (!in_flight_segments_.empty() &&
         in_flight_segments_.front().arrival_time <= scheduler.get_elapsed_time()) {
    const LinkOptions& options = topology_.get_link_options(inbound_link_);
    if (in_flight_segments_.front().data.size() > options.max_delivered_size) {
      return defer_delivery();
    }
    if (scheduler.generate_bool(options.reset_probability)) {
      reset();
    }
    receive_first_segment();
    readable_.notify_all();
  }
}

void Socket::defer_delivery() {
  if (!std::exchange(is_delivery_deferred_, true)) {
    topology_.defer_until_change([self = self_.lock()] {
      self->is_delivery_deferred_ = false;
      self->deliver_segments();
    });
  }
}

void Socket::receive_first_segment() {
  const Segment& segment = in_flight_segments_.front();
  if (segment.type != SegmentType::kData) {
    has_input_ended_ = true;
    assign_close_index(close_index_);
    has_received_reset_ |= segment.type == SegmentType::kReset;
    writable_.notify_all();
  } else if (is_closed_) {
    send_segment(SegmentType::kReset);
  } else if (is_discarding_input_) {
    release_window(segment.data.size());
  } else {
    received_segments_.splice(received_segments_.end(), in_flight_segments_, in_flight_segments_.begin());
    return;
  }
  in_flight_segments_.pop_front();
}

void Socket::close() {
  if (!is_closed_) {
    send_segment(received_segments_.empty() ? SegmentType::kEndOfStream : SegmentType::kReset);
    close_silently();
  }
}

void Socket::abort(bool should_notify_peer) {
  std::list<Segment>& sent_segments = peer_->in_flight_segments_;
  sent_segments.resize(topology_.get_scheduler().generate_below(sent_segments.size() + 1));
  if (should_notify_peer) {
    send_segment(SegmentType::kReset);
  }
  close_silently();
}

void Socket::reset() {
  close_silently();
  peer_->close_silently();
}

void Socket::close_silently() {
  is_closed_ = true;
  assign_close_index(close_index_);
  unlink();
  for (const Segment& segment : std::exchange(received_segments_, {})) {
    release_window(segment.data.size());
  }
  readable_.notify_all();
  writable_.notify_all();
}

void Socket::release_window(size_t size) {
  unread_size_ -= size;
  peer_->writable_.notify_all();
}

Failure Socket::make_closed_error() const {
  return make_error(ErrorCode::kUnavailable, "connection closed: peer={}", get_peer_node().get_name());
}

}  // namespace handoff::sim
