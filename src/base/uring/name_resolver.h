#pragma once

#include <map>

#include "base/io/sync.h"
#include "base/uring/event_loop.h"
#include "base/uring/socket_address.h"

namespace handoff::uring {

// Resolves the addresses of one event loop. A lookup outlives its callers, and its answer is used while later
// lookups are slow or fail, so a name server that is slower than a connection timeout only delays
// connections.
class NameResolver {
 public:
  using Addresses = std::vector<SocketAddress>;

  explicit NameResolver(EventLoop& loop);

  Task<Result<Addresses>> resolve(std::string address);

 private:
  struct Entry {
    // Of the last successful lookup.
    Addresses addresses;
    // At most one runs for each address.
    std::optional<Future<Result<Addresses>>> lookup;
    TimePoint lookup_start_time;
  };

  Task<> run_lookup(std::string address, Entry& entry);

  EventLoop& loop_;
  std::map<std::string, Entry> entries_;
  Semaphore thread_limit_;
  // A separate pool, so that a DNS outage cannot delay file operations.
  WorkerPool workers_;
};

}  // namespace handoff::uring
