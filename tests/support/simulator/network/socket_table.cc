#include "tests/support/simulator/network/socket_table.h"

namespace handoff::sim {

struct SocketTable::Backlog {
  std::list<std::unique_ptr<Stream>> streams;
  bool is_closed = false;
  Condition changed;
};

class SocketTable::BacklogListener final : public Listener {
 public:
  BacklogListener(std::shared_ptr<Backlog> backlog, std::string address)
      : backlog_(std::move(backlog)), address_(std::move(address)) {}

  Task<Result<std::unique_ptr<Stream>>> accept() override {
    while (backlog_->streams.empty()) {
      if (backlog_->is_closed) {
        co_return make_error(ErrorCode::kUnavailable, "listener closed: address={}", address_);
      }
      co_await backlog_->changed.wait();
    }
    std::unique_ptr<Stream> stream = std::move(backlog_->streams.front());
    backlog_->streams.pop_front();
    co_return std::move(stream);
  }

  std::string get_address() const override { return address_; }

 private:
  std::shared_ptr<Backlog> backlog_;
  std::string address_;
};

Result<std::unique_ptr<Listener>> SocketTable::add_listener(const ListenerKey& key, std::string address) {
  if (has_listener(key)) {
    return make_system_error(EADDRINUSE, "listen on " + address);
  }
  auto backlog = std::make_shared<Backlog>();
  backlogs_[key] = backlog;
  return std::make_unique<BacklogListener>(std::move(backlog), std::move(address));
}

bool SocketTable::has_listener(const ListenerKey& key) const {
  const auto entry = backlogs_.find(key);
  return entry != backlogs_.end() && !entry->second.expired();
}

void SocketTable::enqueue_connection(const ListenerKey& key, std::shared_ptr<Socket> socket) {
  if (const auto entry = recordings_.find(&socket->get_peer_node()); entry != recordings_.end()) {
    socket->record_input(entry->second.emplace_back(Recording{key}).data);
  }
  const std::shared_ptr<Backlog> backlog = backlogs_.at(key).lock();
  backlog->streams.push_back(Socket::create_stream(std::move(socket), key.shard_index.has_value()));
  backlog->changed.notify_all();
}

void SocketTable::abort_all(bool should_notify_peers) {
  while (!sockets_.empty()) {
    sockets_.front().abort(should_notify_peers);
  }
  for (const auto& [key, weak_backlog] : std::exchange(backlogs_, {})) {
    if (const auto backlog = weak_backlog.lock()) {
      backlog->streams.clear();
      backlog->is_closed = true;
      backlog->changed.notify_all();
    }
  }
}

void SocketTable::reset_connections(const Node& peer) {
  std::vector<Socket*> matching_sockets;
  for (Socket& socket : sockets_) {
    if (&socket.get_peer_node() == &peer) {
      matching_sockets.push_back(&socket);
    }
  }
  for (Socket* socket : matching_sockets) {
    socket->reset();
  }
}

size_t SocketTable::replay_connections(Topology& topology, Node& client, Node& server) {
  // The entry is removed during the replay, so that the replayed connections are not recorded.
  auto entry = recordings_.extract(&client);
  if (entry.empty()) {
    return 0;
  }
  size_t replay_count = 0;
  for (const Recording& recording : entry.mapped()) {
    if (!has_listener(recording.key)) {
      continue;
    }
    const auto [client_socket, server_socket] = Socket::create_pair(topology, client, server);
    enqueue_connection(recording.key, server_socket);
    client_socket->discard_input();
    for (const Buffer& data : *recording.data) {
      client_socket->send_data(data);
    }
    ++replay_count;
  }
  recordings_.insert(std::move(entry));
  return replay_count;
}

}  // namespace handoff::sim
