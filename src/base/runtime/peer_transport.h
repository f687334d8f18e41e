#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/io/sync.h"
#include "base/security/tls_stream.h"
#include "base/uring/event_loop.h"
#include "base/uring/socket_stream.h"

namespace handoff::uring {

// The connections of one listener on one shard that have yet to send their preamble or to begin TLS.
inline constexpr size_t kMaxHandshakeCount = 1024;

// Routes peer connections to shards and authenticates them. All shards of a group share one instance.
class PeerTransport {
 public:
  // `loops` is indexed by shard.
  PeerTransport(std::vector<EventLoop*> loops, std::optional<security::TlsContext> tls)
      : loops_(std::move(loops)), tls_(std::move(tls)), handshake_workers_(loops_.size()) {}

  bool has_tls() const { return tls_.has_value(); }

  // Sends the preamble on a new connection and performs the client's TLS handshake.
  Task<Result<std::unique_ptr<Stream>>> perform_client_handshake(size_t shard_index,
                                                                 std::unique_ptr<Stream> stream,
                                                                 Endpoint endpoint);

  // Joins the socket that another shard bound for the same `address_text`, or binds `address`.
  // A connection that is routed to a shard without a listener is closed.
  Result<std::unique_ptr<Listener>> listen(size_t shard_index, const std::string& address_text,
                                           const SocketAddress& address);

 private:
  struct SharedPort;
  class ShardListener;

  // Keeps a burst of TLS handshakes from stalling the shard or its other blocking calls.
  struct HandshakeWorker {
    static constexpr size_t kMaxThreadCount = 4;
    // Steps wait here, where a cancellation removes them, and not in the pool's queue.
    Semaphore free_threads{kMaxThreadCount};
    WorkerPool pool{kMaxThreadCount};
  };

  security::StepRunner make_step_runner(size_t shard_index);

  const std::vector<EventLoop*> loops_;
  const std::optional<security::TlsContext> tls_;
  // Indexed by shard.
  std::vector<HandshakeWorker> handshake_workers_;
  std::mutex ports_mutex_;
  std::multimap<std::string, std::shared_ptr<SharedPort>> ports_;
};

}  // namespace handoff::uring
