#include "base/uring/socket_stream.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <system_error>

#include "base/common/log.h"
#include "base/common/sizes.h"
#include "base/uring/close_tracker.h"
#include "base/uring/event_loop.h"
#include "base/uring/splice_writer.h"
#include "base/uring/system_call.h"
#include "base/uring/write_cursor.h"

namespace handoff::uring {
namespace {

// An idle connection to a machine that lost power fails after one minute.
constexpr int kKeepaliveIdleSeconds = 30;
constexpr int kKeepaliveIntervalSeconds = 10;
constexpr int kKeepaliveProbeCount = 3;
// A busy event loop leaves the copy of a send of this size to a kernel thread.
constexpr size_t kMinOffloadedSendSize = 192 * kKiB;
// A shorter transfer does not repay the pipe and the page faults of a SpliceWriter.
constexpr uint64_t kMinSplicedTransferSize = 16 * kMiB;

// Shared with pending operations, which may outlive the Stream.
struct Connection {
  ConnectedSocket socket;
  bool is_closed = false;
  std::unique_ptr<SpliceWriter> splice_writer = nullptr;
};

// A stream belongs to no ring, so it can move to another thread while no operation is pending.
Ring& get_ring() { return EventLoop::get_current().get_ring(); }

Failure make_connection_error(int error_number, std::string_view operation, std::string_view address) {
  return make_error(ErrorCode::kUnavailable, "{} {}: {}", operation, address,
                    std::generic_category().message(error_number));
}

Result<size_t> get_transferred_size(const Connection& connection, int result, std::string_view operation) {
  const std::string& address = connection.socket.peer_address;
  if (connection.is_closed || result == 0) {
    return make_error(ErrorCode::kUnavailable, "{} {}: connection closed {}", operation, address,
                      connection.is_closed ? "locally" : "by peer");
  }
  if (result < 0) {
    return make_connection_error(-result, operation, address);
  }
  return static_cast<size_t>(result);
}

Task<Result<size_t>> receive_some(std::shared_ptr<Connection> connection, Buffer destination) {
  HANDOFF_CHECK(!destination.empty(), "peer_address={}", connection->socket.peer_address);
  const int result =
      co_await get_ring().submit([connection, buffer = std::move(destination)](io_uring_sqe* entry) {
        io_uring_prep_recv(entry, connection->socket.descriptor->get(), buffer.data(), buffer.size(), 0);
      });
  co_return get_transferred_size(*connection, result, "receive from");
}

Task<Result<>> send_all(std::shared_ptr<Connection> connection, BufferList buffers) {
  const bool is_offloaded =
      get_total_size(buffers) >= kMinOffloadedSendSize && EventLoop::get_current().is_busy();
  const auto cursor = std::make_shared<WriteCursor>(std::move(buffers));
  while (!cursor->is_finished()) {
    const int result = co_await get_ring().submit(
        [connection, cursor, is_offloaded, message = msghdr{}](io_uring_sqe* entry) mutable {
          const std::span vectors = cursor->get_next_vectors();
          message.msg_iov = vectors.data();
          message.msg_iovlen = vectors.size();
          io_uring_prep_sendmsg(entry, connection->socket.descriptor->get(), &message,
                                MSG_NOSIGNAL | MSG_WAITALL);
          io_uring_sqe_set_flags(entry, is_offloaded ? IOSQE_ASYNC : 0);
        });
    CO_ASSIGN_OR_RETURN(const size_t sent_size, get_transferred_size(*connection, result, "send to"));
    cursor->advance(sent_size);
    if (connection->splice_writer) {
      connection->splice_writer->record_copied_bytes(sent_size);
    }
  }
  co_return {};
}

Task<Result<>> splice_all(std::shared_ptr<Connection> connection, BufferList buffers) {
  if (const int result = co_await connection->splice_writer->splice_buffers(std::move(buffers)); result < 0) {
    CO_RETURN_IF_ERROR(get_transferred_size(*connection, result, "send to"));
  }
  co_return {};
}

Task<Result<BufferList>> send_by_reference(std::shared_ptr<Connection> connection, BufferList buffers) {
  if (connection->splice_writer && connection->splice_writer->can_splice(buffers)) {
    CO_RETURN_IF_ERROR(co_await splice_all(std::move(connection), buffers));
    co_return std::move(buffers);
  }
  CO_RETURN_IF_ERROR(co_await send_all(std::move(connection), std::move(buffers)));
  co_return BufferList();
}

class SocketStream final : public Stream {
 public:
  explicit SocketStream(ConnectedSocket socket)
      : connection_(std::make_shared<Connection>(std::move(socket))) {}
  ~SocketStream() override {
    if (close_tracker_) {
      close_tracker_->remove_socket(*connection_->socket.descriptor);
    }
    close();
  }

  Task<Result<size_t>> read_some(Buffer destination) override {
    return receive_some(connection_, std::move(destination));
  }
  Task<Result<>> write_all(BufferList buffers) override {
    const SpliceWriter* const writer = connection_->splice_writer.get();
    const bool can_splice = writer != nullptr && writer->retains_buffers() && writer->can_splice(buffers);
    return (can_splice ? splice_all : send_all)(connection_, std::move(buffers));
  }
  Task<Result<BufferList>> write_by_reference(BufferList buffers) override {
    return send_by_reference(connection_, std::move(buffers));
  }

  Buffer allocate_send_buffer(size_t size) override {
    std::unique_ptr<SpliceWriter>& writer = connection_->splice_writer;
    allocated_send_bytes_ += size;
    if (!writer && allocated_send_bytes_ >= kMinSplicedTransferSize) {
      // Without descriptors for a pipe, the writes continue to copy until the next attempt.
      allocated_send_bytes_ = 0;
      writer = SpliceWriter::create(connection_->socket.descriptor).value_or(nullptr);
    }
    std::optional<Buffer> buffer = writer ? writer->allocate_buffer(size) : std::nullopt;
    return buffer ? std::move(*buffer) : Buffer::allocate(size);
  }

  void close() override {
    if (!std::exchange(connection_->is_closed, true)) {
      shutdown(connection_->socket.descriptor->get(), SHUT_RDWR);
    }
  }

  bool is_peer_closed() const override { return uring::is_peer_closed(connection_->socket); }

  Result<> track_close() override {
    ASSIGN_OR_RETURN(close_tracker_, CloseTracker::get_current());
    return close_tracker_->add_socket(*connection_->socket.descriptor);
  }

  std::optional<uint64_t> get_close_index() const override {
    return close_tracker_ ? close_tracker_->find_close_index(*connection_->socket.descriptor) : std::nullopt;
  }

  int get_peer_process_id() const override {
    ucred credentials{};
    socklen_t size = sizeof(credentials);
    getsockopt(connection_->socket.descriptor->get(), SOL_SOCKET, SO_PEERCRED, &credentials, &size);
    return credentials.pid;
  }

 private:
  std::shared_ptr<Connection> connection_;
  std::shared_ptr<CloseTracker> close_tracker_;
  uint64_t allocated_send_bytes_ = 0;
};

Result<> set_tcp_options(const Descriptor& descriptor) {
  const auto set_option = [&](int level, int option, std::string_view name, int value) {
    return check_system_call(setsockopt(descriptor.get(), level, option, &value, sizeof(value)), "set", name);
  };
  RETURN_IF_ERROR(set_option(IPPROTO_TCP, TCP_NODELAY, "TCP_NODELAY", 1));
  RETURN_IF_ERROR(set_option(IPPROTO_TCP, TCP_KEEPIDLE, "TCP_KEEPIDLE", kKeepaliveIdleSeconds));
  RETURN_IF_ERROR(set_option(IPPROTO_TCP, TCP_KEEPINTVL, "TCP_KEEPINTVL", kKeepaliveIntervalSeconds));
  RETURN_IF_ERROR(set_option(IPPROTO_TCP, TCP_KEEPCNT, "TCP_KEEPCNT", kKeepaliveProbeCount));
  // Also on outgoing sockets, whose ephemeral port would otherwise block a restarting listener.
  RETURN_IF_ERROR(set_option(SOL_SOCKET, SO_REUSEADDR, "SO_REUSEADDR", 1));
  return set_option(SOL_SOCKET, SO_KEEPALIVE, "SO_KEEPALIVE", 1);
}

}  // namespace

Result<SharedDescriptor> create_socket(const SocketAddress& address, int flags) {
  const int number = socket(address.storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC | flags, 0);
  RETURN_IF_ERROR(check_system_call(number, "create", "socket"));
  SharedDescriptor descriptor = std::make_shared<Descriptor>(number);
  if (!address.is_unix()) {
    RETURN_IF_ERROR(set_tcp_options(*descriptor));
  }
  if (!address.is_unix() && address.is_local()) {
    // Loopback has no congestion, and an algorithm that paces, such as BBR, costs a timer for each packet.
    // If net.ipv4.tcp_allowed_congestion_control excludes this one, the socket keeps the default.
    constexpr std::string_view kAlgorithm = "reno";
    setsockopt(number, IPPROTO_TCP, TCP_CONGESTION, kAlgorithm.data(), kAlgorithm.size());
  }
  return descriptor;
}

Task<Result<ConnectedSocket>> connect_socket(Ring& ring, SocketAddress address) {
  const std::string peer_address = address.to_string();
  CO_ASSIGN_OR_RETURN(const SharedDescriptor descriptor, create_socket(address, 0));
  const int result = co_await ring.submit([descriptor, address](io_uring_sqe* entry) {
    io_uring_prep_connect(entry, descriptor->get(), address.as_sockaddr(), address.length);
  });
  if (result < 0) {
    co_return make_connection_error(-result, "connect to", peer_address);
  }
  co_return ConnectedSocket{descriptor, peer_address};
}

Task<Result<>> receive_exactly(ConnectedSocket socket, Buffer destination) {
  const auto connection = std::make_shared<Connection>(std::move(socket));
  while (!destination.empty()) {
    CO_ASSIGN_OR_RETURN(const size_t size, co_await receive_some(connection, destination));
    destination = destination.slice(size, destination.size() - size);
  }
  co_return {};
}

bool is_peer_closed(const ConnectedSocket& socket) {
  pollfd entry{.fd = socket.descriptor->get(), .events = POLLRDHUP};
  return poll(&entry, 1, 0) == 1 && (entry.revents & (POLLHUP | POLLRDHUP)) != 0;
}

std::unique_ptr<Stream> make_socket_stream(ConnectedSocket socket) {
  return std::make_unique<SocketStream>(std::move(socket));
}

}  // namespace handoff::uring
