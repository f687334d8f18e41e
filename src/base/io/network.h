#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/common/clock.h"
#include "base/common/result.h"
#include "base/io/task.h"
#include "base/memory/buffer.h"

namespace handoff {

enum class Role : uint8_t { kOperator, kController, kStorage, kHost };

// The subject of a verified certificate.
struct PeerIdentity {
  Role role;
  std::string name;
};

// A reliable byte stream, with at most one read and one write pending. Destruction closes it.
// After a cancelled read or write the stream position is undefined, so the caller must close it.
class Stream {
 public:
  virtual ~Stream() = default;

  // Reads at least one byte into `destination`. End of stream is kUnavailable.
  virtual Task<Result<size_t>> read_some(Buffer destination) = 0;
  virtual Task<Result<>> write_all(BufferList buffers) = 0;
  // Returns memory for a later write. A socket can pass it to the kernel without a copy: a Unix socket in any
  // write, and a TCP socket in write_by_reference. For long bulk transfers.
  virtual Buffer allocate_send_buffer(size_t size) { return Buffer::allocate(size); }
  // Like read_some, into memory from another stream's allocate_send_buffer. TLS decrypts directly into it.
  virtual Task<Result<size_t>> read_for_relay(Buffer destination) {
    return read_some(std::move(destination));
  }
  // Like write_all, but the kernel may still refer to the returned buffers. The caller must keep them until
  // the peer has confirmed that it has read the bytes, or until the caller's last write.
  virtual Task<Result<BufferList>> write_by_reference(BufferList buffers) {
    CO_RETURN_IF_ERROR(co_await write_all(std::move(buffers)));
    co_return BufferList();
  }
  // Makes pending and later operations fail with kUnavailable.
  virtual void close() = 0;
  // True if the peer is known to have closed the connection, even while received data is still unread.
  virtual bool is_peer_closed() const { return false; }
  // Makes get_close_index available. A stream that is already closed counts as closed now.
  virtual Result<> track_close() { return {}; }
  // Returns nullopt until either side has closed the connection. The indexes of one shard's streams rise in
  // the order of the closes, even if the process did not run between them.
  virtual std::optional<uint64_t> get_close_index() const { return std::nullopt; }
  // Returns the ID of the process that connected a Unix socket, or 0 if it is unknown.
  virtual int get_peer_process_id() const { return 0; }
  // Returns nullopt on a connection without TLS, which is possible only inside one machine.
  virtual std::optional<PeerIdentity> get_peer_identity() const { return std::nullopt; }
};

class Listener {
 public:
  virtual ~Listener() = default;

  // Cancel a pending accept before destroying the listener.
  virtual Task<Result<std::unique_ptr<Stream>>> accept() = 0;
  // The bound address, with the assigned port if port 0 was requested.
  virtual std::string get_address() const = 0;
};

// One event-loop shard of another daemon.
struct Endpoint {
  std::string address;
  // The connection is served by shard `shard_key % shard_count`.
  uint64_t shard_key = 0;
  // With TLS, the peer must have this role, and this name unless it is empty.
  PeerIdentity expected_peer{};
  // Limits the time until the peer's kernel has accepted the connection, but not the TLS handshake.
  std::optional<Duration> connect_timeout{};
};

// Addresses are "host:port", "[ipv6]:port" or "unix:PATH".
class Network {
 public:
  virtual ~Network() = default;

  // Connections between daemons: routed to a shard, and authenticated if TLS is configured.
  // Every shard of a daemon listens on the same address and accepts the connections routed to it.
  // kLimitExceeded means that the peer has refused the handshake, because it is overloaded.
  virtual Task<Result<std::unique_ptr<Stream>>> connect_to_peer(Endpoint endpoint) = 0;
  virtual Result<std::unique_ptr<Listener>> listen_for_peers(const std::string& address) = 0;

  // Plain sockets, for NBD, QMP and the stand-in guests. Unix sockets are private to their owner.
  virtual Task<Result<std::unique_ptr<Stream>>> connect(std::string address) = 0;
  virtual Result<std::unique_ptr<Listener>> listen(const std::string& address) = 0;
};

}  // namespace handoff
