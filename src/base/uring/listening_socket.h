#pragma once

#include <sys/types.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/uring/socket_stream.h"

namespace handoff::uring {

// A bound socket from which several shards may accept concurrently.
class ListeningSocket {
 public:
  // A Unix socket gets mode 0600, and replaces a socket file on which no process listens.
  static Result<std::shared_ptr<ListeningSocket>> create(const SocketAddress& address);
  // Makes create keep the sockets of `addresses` in the DescriptorStore, so that clients can connect while
  // the process restarts. It closes the stored sockets of other addresses. Call it once, before create.
  static void retain_sockets(const std::vector<SocketAddress>& addresses);
  // Frees the address immediately, and removes the file of a Unix socket.
  ~ListeningSocket();
  ListeningSocket(const ListeningSocket&) = delete;
  ListeningSocket& operator=(const ListeningSocket&) = delete;

  // Retries while the process is out of descriptors or memory. Cancellation loses no connection.
  // The task must not outlive this object.
  Task<ConnectedSocket> accept(Ring& ring) const;
  std::string get_address() const { return address_.to_string(); }

 private:
  ListeningSocket(SharedDescriptor descriptor, const SocketAddress& address, std::string store_name);

  SharedDescriptor descriptor_;
  SocketAddress address_;
  std::optional<ino_t> socket_file_inode_;
  // Empty unless the socket is retained.
  std::string store_name_;
};

}  // namespace handoff::uring
