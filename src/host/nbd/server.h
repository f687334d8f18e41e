#pragma once

#include <list>
#include <map>
#include <memory>
#include <string>

#include "base/io/block_device.h"
#include "base/io/network.h"
#include "base/io/sync.h"
#include "host/nbd/server_handshake.h"

namespace handoff::nbd {

struct ServerOptions {
  // Further connections are closed as soon as they are accepted.
  size_t max_connection_count = 4096;
  Duration handshake_timeout = 30s;
  // At either limit, the server stops reading requests until the replies to earlier ones are sent. The first
  // is per connection, and the second per export.
  size_t max_in_flight_requests = 256;
  uint64_t max_in_flight_bytes = 64 * kMiB;
  // A connection is closed if its client leaves a payload incomplete or replies unread for this long, while
  // another connection waits for the export's max_in_flight_bytes.
  Duration stall_timeout = 10s;
};

// kRead includes block status. kWrite is every other command, which includes flush.
enum class RequestKind { kRead, kWrite };

class ServerSession;

// What the sessions of one export share.
struct SessionGroup {
  // Both from oldest to newest.
  std::list<ServerSession*> sessions;
  std::list<ServerSession*> capacity_waiters;
  uint64_t in_flight_bytes = 0;
  // See Server::set_hypervisor.
  std::optional<int> hypervisor_process_id;
  std::shared_ptr<BlockDevice> hypervisor_device;
  Condition changed;
};

// Serves named exports on one socket. It runs on one shard, and calls the devices on that shard.
// Destruction closes every connection and cancels its requests.
class Server {
 public:
  // Starts accepting connections on the current executor.
  explicit Server(std::unique_ptr<Listener> listener, ServerOptions options = {});
  ~Server();

  // Fails with kAlreadyExists, or with kInvalidArgument if `name` exceeds 4096 bytes. An exclusive export
  // refuses a connection while it has one, and after set_hypervisor that of any other process.
  Result<> add_export(std::string name, std::shared_ptr<BlockDevice> device, bool is_exclusive = false);
  // Closes the export's connections and cancels their requests. Has no effect if `name` is unknown.
  // Must not be called from inside an operation of the export's device.
  void remove_export(const std::string& name);
  // Like remove_export, but clients can connect again.
  void close_connections(const std::string& name);
  // Makes the export unknown to later handshakes, and keeps its connections.
  void refuse_connections(const std::string& name);
  // From now on, the export serves the requests of the process `process_id` with `device`, which must have
  // the same contents as the export's. Each of its connections has its own max_in_flight_bytes.
  // An exclusive export closes another process's connection, so the conditions of remove_export apply.
  // Has no effect if `name` is unknown.
  void set_hypervisor(const std::string& name, int process_id, std::shared_ptr<BlockDevice> device);
  // Cancels the hypervisor's unanswered requests of `kind`, and answers them with `error`. A cancelled write
  // may have taken effect. The conditions of remove_export apply.
  void fail_hypervisor_requests(const std::string& name, RequestKind kind, const Error& error);

  bool has_connections(const std::string& name) const;
  // Whether one of the export's connections has sent a request.
  bool has_used_connection(const std::string& name) const;
  size_t get_connection_count() const { return connection_count_; }

 private:
  struct Connection;
  using ConnectionList = std::list<std::unique_ptr<Connection>>;

  struct Export {
    std::shared_ptr<BlockDevice> device;
    SessionGroup sessions;
    ConnectionList connections;
    bool accepts_connections = true;
    bool is_exclusive = false;

    bool admits_process(int process_id) const;
    bool can_accept_connection(int process_id) const;
  };

  Task<> accept_connections();
  Task<> negotiate_connection(std::unique_ptr<Connection> connection);
  Task<> serve_connection(Export& target, ConnectionList::iterator connection, NegotiatedOptions negotiated);
  ExportCatalog get_catalog(int peer_process_id) const;

  std::unique_ptr<Listener> listener_;
  ServerOptions options_;
  size_t connection_count_ = 0;
  std::map<std::string, Export> exports_;
  TaskScope scope_;
};

}  // namespace handoff::nbd
