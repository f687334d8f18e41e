#pragma once

#include <set>

#include "tests/support/simulator/network/socket.h"

namespace handoff::sim {

struct ListenerKey {
  // A port number or "unix:PATH".
  std::string port;
  // Set for a listener of listen_for_peers.
  std::optional<size_t> shard_index;

  friend auto operator<=>(const ListenerKey&, const ListenerKey&) = default;
};

// The listeners and open sockets of one node.
class SocketTable {
 public:
  // `address` is the result of Listener::get_address.
  Result<std::unique_ptr<Listener>> add_listener(const ListenerKey& key, std::string address);
  std::string allocate_port() { return std::to_string(next_port_++); }
  void add_socket(Socket& socket) { sockets_.push_back(socket); }
  size_t get_socket_count() const { return sockets_.size(); }
  bool has_listener(const ListenerKey& key) const;
  // Queues `socket` for Listener::accept. Precondition: has_listener(key).
  void enqueue_connection(const ListenerKey& key, std::shared_ptr<Socket> socket);

  void abort_all(bool should_notify_peers);
  // See Topology.
  void reset_connections(const Node& peer);
  void record_connections(const Node& client) { recordings_[&client]; }
  size_t replay_connections(Topology& topology, Node& client, Node& server);

  // New connections from these nodes are refused, as by a firewall. Connections to them are not affected.
  std::set<const Node*> refused_clients;

 private:
  struct Backlog;
  class BacklogListener;

  struct Recording {
    ListenerKey key;
    std::shared_ptr<BufferList> data = std::make_shared<BufferList>();
  };

  detail::List<Socket> sockets_;
  std::map<ListenerKey, std::weak_ptr<Backlog>> backlogs_;
  std::map<const Node*, std::vector<Recording>> recordings_;
  uint32_t next_port_ = 32768;
};

}  // namespace handoff::sim
