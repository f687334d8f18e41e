#include "base/runtime/peer_transport.h"

#include <deque>
#include <list>

#include "base/common/log.h"
#include "base/io/combinators.h"
#include "base/runtime/handshake_queue.h"
#include "base/runtime/peer_preamble.h"
#include "base/uring/listening_socket.h"

namespace handoff::uring {
namespace {

constexpr Duration kHandshakeTimeout = 10s;
// Established connections that one shard has not accepted yet.
constexpr size_t kMaxQueuedStreamCount = 1024;

}  // namespace

struct PeerTransport::SharedPort {
  // Only the listeners own the socket, so that the address is free once they are destroyed.
  std::weak_ptr<ListeningSocket> socket;
  // Indexed by shard. Each shard accesses only its own element.
  std::vector<ShardListener*> listeners;
};

// Every shard accepts from the shared socket, reads the preamble and passes the socket to the serving shard.
class PeerTransport::ShardListener final : public Listener {
 public:
  ShardListener(PeerTransport& transport, size_t shard_index, std::shared_ptr<SharedPort> port,
                std::shared_ptr<ListeningSocket> socket)
      : transport_(transport),
        shard_index_(shard_index),
        ring_(transport.loops_[shard_index]->get_ring()),
        port_(std::move(port)),
        socket_(std::move(socket)) {
    port_->listeners[shard_index_] = this;
    scope_.spawn(accept_sockets());
  }
  ~ShardListener() override { port_->listeners[shard_index_] = nullptr; }

  Task<Result<std::unique_ptr<Stream>>> accept() override {
    while (streams_.empty()) {
      co_await stream_queued_.wait();
    }
    std::unique_ptr<Stream> stream = std::move(streams_.front());
    streams_.pop_front();
    co_return std::move(stream);
  }

  std::string get_address() const override { return socket_->get_address(); }

 private:
  Task<> accept_sockets() {
    while (true) {
      const ConnectedSocket socket = co_await socket_->accept(ring_);
      wait_for_client(route_socket(socket), socket.peer_address);
    }
  }

  static Task<> run_handshake_phase(Task<Result<>> phase, std::string peer_address) {
    const Result<> result = co_await run_with_timeout(std::move(phase), kHandshakeTimeout, "handshake");
    // kUnavailable means that the client disconnected, as every TCP health check does.
    if (!result && result.error().code != ErrorCode::kUnavailable) {
      log_warning("peer connection rejected: peer_address={} error={}", peer_address, result.error().message);
    }
  }

  // At the limit the oldest connection is closed, so that silent clients cannot exclude new ones. It has cost
  // no computation yet.
  void wait_for_client(Task<Result<>> phase, const std::string& peer_address) {
    if (silent_clients_.size() == kMaxHandshakeCount) {
      log_warning("oldest silent peer connection closed: address={} connection_count={}", get_address(),
                  silent_clients_.size());
      silent_clients_.pop_front();
    }
    const auto scope = silent_clients_.emplace(silent_clients_.end());
    scope->spawn([this, scope, peer_address, task = std::move(phase)]() mutable -> Task<> {
      co_await run_handshake_phase(std::move(task), peer_address);
      silent_clients_.erase(scope);
    });
  }

  Task<Result<>> route_socket(ConnectedSocket socket) {
    const Buffer preamble = Buffer::allocate(kPreambleSize);
    CO_RETURN_IF_ERROR(co_await receive_exactly(socket, preamble));
    CO_ASSIGN_OR_RETURN(const uint64_t shard_key, decode_preamble(preamble));
    const size_t target_index = shard_key % transport_.loops_.size();
    transport_.loops_[target_index]->post([port = port_, target_index, socket] {
      if (ShardListener* target = port->listeners[target_index]) {
        target->wait_for_client(target->admit_socket(socket), socket.peer_address);
      }
    });
    co_return {};
  }

  Task<Result<>> admit_socket(ConnectedSocket socket) {
    if (!transport_.tls_) {
      co_return queue_stream(make_socket_stream(std::move(socket)));
    }
    co_await ring_.wait_until_readable(socket.descriptor);
    handshakes_.add_socket(std::move(socket));
    co_return {};
  }

  Task<Result<>> accept_tls(ConnectedSocket socket, Semaphore::Permit starting) {
    const security::StepRunner run_step = transport_.make_step_runner(shard_index_);
    const auto run_step_and_release = [&](std::function<void()> step) -> Task<> {
      co_await run_step(std::move(step));
      starting.reset();
    };
    CO_ASSIGN_OR_RETURN(auto stream,
                        co_await security::accept_tls(*transport_.tls_, make_socket_stream(std::move(socket)),
                                                      run_step_and_release));
    co_return queue_stream(std::move(stream));
  }

  Result<> queue_stream(std::unique_ptr<Stream> stream) {
    if (streams_.size() == kMaxQueuedStreamCount) {
      return make_error(ErrorCode::kLimitExceeded, "accept queue is full: stream_count={}", streams_.size());
    }
    streams_.push_back(std::move(stream));
    stream_queued_.notify_all();
    return {};
  }

  PeerTransport& transport_;
  const size_t shard_index_;
  Ring& ring_;
  const std::shared_ptr<SharedPort> port_;
  const std::shared_ptr<ListeningSocket> socket_;
  std::deque<std::unique_ptr<Stream>> streams_;
  Condition stream_queued_;
  HandshakeQueue handshakes_{{}, [this](const ConnectedSocket& socket, Semaphore::Permit starting) {
                               return run_handshake_phase(accept_tls(socket, std::move(starting)),
                                                          socket.peer_address);
                             }};
  std::list<TaskScope> silent_clients_;
  TaskScope scope_;
};

security::StepRunner PeerTransport::make_step_runner(size_t shard_index) {
  return [this, shard_index](std::function<void()> step) -> Task<> {
    HandshakeWorker& worker = handshake_workers_[shard_index];
    const Semaphore::Permit thread = co_await worker.free_threads.acquire();
    co_await loops_[shard_index]->run_blocking(worker.pool, std::move(step));
  };
}

Task<Result<std::unique_ptr<Stream>>> PeerTransport::perform_client_handshake(size_t shard_index,
                                                                              std::unique_ptr<Stream> stream,
                                                                              Endpoint endpoint) {
  CO_RETURN_IF_ERROR(co_await stream->write_all({encode_preamble(endpoint.shard_key)}));
  if (!tls_) {
    co_return std::move(stream);
  }
  auto result = co_await run_with_timeout(
      security::connect_tls(*tls_, std::move(stream), endpoint, make_step_runner(shard_index)),
      kHandshakeTimeout, "TLS handshake");
  if (!result) {
    co_return make_error(result.error().code, "connect to {}: {}", endpoint.address, result.error().message);
  }
  co_return std::move(result);
}

Result<std::unique_ptr<Listener>> PeerTransport::listen(size_t shard_index, const std::string& address_text,
                                                        const SocketAddress& address) {
  const std::lock_guard lock(ports_mutex_);
  std::erase_if(ports_, [](const auto& entry) { return entry.second->socket.expired(); });
  for (auto [entry, end] = ports_.equal_range(address_text); entry != end; ++entry) {
    const std::shared_ptr<SharedPort>& port = entry->second;
    if (auto socket = port->socket.lock(); socket && port->listeners[shard_index] == nullptr) {
      return std::make_unique<ShardListener>(*this, shard_index, port, std::move(socket));
    }
  }
  ASSIGN_OR_RETURN(auto socket, ListeningSocket::create(address));
  const auto port = std::make_shared<SharedPort>(socket, std::vector<ShardListener*>(loops_.size()));
  ports_.emplace(address_text, port);
  return std::make_unique<ShardListener>(*this, shard_index, port, std::move(socket));
}

}  // namespace handoff::uring
