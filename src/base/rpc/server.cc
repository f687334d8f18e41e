#include "base/rpc/server.h"

#include "base/common/log.h"
#include "base/common/names.h"
#include "base/io/stream_writer.h"
#include "base/rpc/frame_reader.h"

namespace handoff::rpc {
namespace {

constexpr Duration kAcceptRetryDelay = 100ms;
// A ping cannot be read behind a large request or under backpressure. In both cases the server sends
// unsolicited pongs at this interval, so that the client keeps the connection.
constexpr Duration kPongInterval = 250ms;

}  // namespace

class Server::Connection {
 public:
  Connection(const Server& server, Stream& stream)
      : server_(server), stream_(stream), peer_(stream.get_peer_identity()), writer_(stream) {}

  // Returns once the stream has ended and every handler has returned.
  Task<> serve_requests() {
    const Result<> status = co_await receive_requests();
    if (status.error().code != ErrorCode::kUnavailable) {
      log_warning("closing RPC connection: peer={} cause={}", peer_ ? quote_text(peer_->name) : "local",
                  status.error().message);
    }
    stream_.close();
    while (request_count_ > 0) {
      co_await request_finished_.wait();
    }
  }

 private:
  // Returns only with an error.
  Task<Result<>> receive_requests() {
    const ServerLimits& limits = server_.limits_;
    FrameReader reader(stream_, [this] { acknowledge_progress(); });
    while (true) {
      while (request_count_ >= limits.max_in_flight_request_count ||
             request_bytes_ >= limits.max_in_flight_bytes) {
        if (!co_await request_finished_.wait_until(get_time() + kPongInterval)) {
          send_pong();
        }
      }
      if (writer_.get_queued_bytes() > limits.max_in_flight_bytes) {
        CO_RETURN_IF_ERROR(co_await writer_.wait_for_capacity(limits.max_in_flight_bytes));
      }
      CO_ASSIGN_OR_RETURN(Frame frame, co_await reader.read_frame());
      CO_RETURN_IF_ERROR(dispatch_frame(std::move(frame)));
    }
  }

  Result<> dispatch_frame(Frame frame) {
    switch (frame.header.kind) {
      case FrameKind::kRequest:
        ++request_count_;
        request_bytes_ += frame.header.get_body_size();
        handlers_.spawn(handle_request(std::move(frame)));
        return {};
      case FrameKind::kPing:
        send_pong();
        return {};
      default:
        return make_error(ErrorCode::kProtocolError, "a server received frame kind {}",
                          static_cast<int>(frame.header.kind));
    }
  }

  Task<> handle_request(Frame frame) {
    const FrameHeader header = frame.header;
    if (const auto method = server_.find_method(header.code, peer_)) {
      Result<BufferList> reply = co_await (*method)->handle_frame(std::move(frame), peer_);
      send_frame(reply ? std::move(*reply) : encode_error(header.call_id, reply.error()));
    } else {
      send_frame(encode_error(header.call_id, method.error()));
    }
    --request_count_;
    request_bytes_ -= header.get_body_size();
    request_finished_.notify_all();
  }

  void acknowledge_progress() {
    const TimePoint now = get_time();
    if (now >= pong_deadline_) {
      send_pong();
    }
    pong_deadline_ = std::min(pong_deadline_, now + kPongInterval);
  }

  void send_pong() {
    // Any queued frame serves the same purpose.
    if (writer_.get_queued_bytes() == 0) {
      send_frame(encode_keepalive(FrameKind::kPong));
    }
  }

  void send_frame(BufferList frame) {
    writer_.enqueue(std::move(frame));
    pong_deadline_ = kNoDeadline;
  }

  const Server& server_;
  Stream& stream_;
  const std::optional<PeerIdentity> peer_;
  StreamWriter writer_;
  TimePoint pong_deadline_ = kNoDeadline;
  size_t request_count_ = 0;
  uint64_t request_bytes_ = 0;
  Condition request_finished_;
  TaskScope handlers_;
};

Result<std::string> Server::listen(const std::string& address) {
  ASSIGN_OR_RETURN(std::unique_ptr<Listener> listener, runtime_.get_network().listen_for_peers(address));
  std::string bound_address = listener->get_address();
  accept_from(std::move(listener));
  return bound_address;
}

void Server::add_method(uint16_t method_id, RegisteredMethod method) {
  const auto [entry, is_new] = methods_.emplace(method_id, std::move(method));
  HANDOFF_CHECK(is_new, "method_id={} is already registered as {}", method_id, entry->second.name);
}

Result<const Server::RegisteredMethod*> Server::find_method(uint16_t method_id,
                                                            const std::optional<PeerIdentity>& peer) const {
  const auto entry = methods_.find(method_id);
  if (entry == methods_.end()) {
    return make_error(ErrorCode::kProtocolError, "the server has no handler for method_id={}", method_id);
  }
  if (peer && !entry->second.allowed_roles.contains(peer->role)) {
    return make_error(ErrorCode::kPermissionDenied, "the role of peer {} may not call {}",
                      quote_text(peer->name), entry->second.name);
  }
  return &entry->second;
}

Task<> Server::accept_connections(std::shared_ptr<Listener> listener) {
  while (true) {
    Result<std::unique_ptr<Stream>> stream = co_await listener->accept();
    if (!stream) {
      log_warning("accept failed: address={} cause={}", listener->get_address(), stream.error().message);
      co_await sleep_for(kAcceptRetryDelay);
    } else if (connection_count_ < limits_.max_connection_count) {
      tasks_.spawn(serve_connection(std::move(*stream)));
      if (++connection_count_ == limits_.max_connection_count) {
        log_warning("refusing further RPC connections: address={} connection_count={}",
                    listener->get_address(), connection_count_);
      }
    }
  }
}

Task<> Server::serve_connection(std::unique_ptr<Stream> stream) {
  Connection connection(*this, *stream);
  co_await connection.serve_requests();
  --connection_count_;
}

}  // namespace handoff::rpc
