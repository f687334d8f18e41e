#pragma once

#include <memory>
#include <string>

#include "base/io/network.h"
#include "base/uring/ring.h"
#include "base/uring/socket_address.h"

namespace handoff::uring {

// Belongs to no ring, so it can be passed to another shard.
struct ConnectedSocket {
  SharedDescriptor descriptor;
  // For error messages.
  std::string peer_address;
};

// Returns a stream socket of the family of `address`. A TCP socket has TCP_NODELAY, SO_REUSEADDR and
// keepalive, which the sockets accepted from it inherit.
Result<SharedDescriptor> create_socket(const SocketAddress& address, int flags);

Task<Result<ConnectedSocket>> connect_socket(Ring& ring, SocketAddress address);

// Fills `destination` and reads nothing beyond it.
Task<Result<>> receive_exactly(ConnectedSocket socket, Buffer destination);

// See Stream::is_peer_closed.
bool is_peer_closed(const ConnectedSocket& socket);

std::unique_ptr<Stream> make_socket_stream(ConnectedSocket socket);

}  // namespace handoff::uring
