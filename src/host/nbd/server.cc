#include "host/nbd/server.h"

#include <algorithm>

#include "base/common/log.h"
#include "base/io/combinators.h"
#include "host/nbd/server_session.h"

namespace handoff::nbd {
namespace {

constexpr Duration kAcceptRetryDelay = 100ms;

void log_connection_error(const Error& error) {
  if (error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kCancelled) {
    log_debug("NBD client disconnected: reason={}", error.message);
  } else {
    log_warning("NBD connection closed: error={}", error.message);
  }
}

}  // namespace

struct Server::Connection {
  Connection(Server& owner, std::unique_ptr<Stream> stream) : server(owner), channel(std::move(stream)) {
    ++server.connection_count_;
  }
  ~Connection() { --server.connection_count_; }

  Server& server;
  Channel channel;
  const int peer_process_id = channel.stream->get_peer_process_id();
  TaskScope scope;
};

bool Server::Export::admits_process(int process_id) const {
  return !is_exclusive || sessions.hypervisor_process_id.value_or(process_id) == process_id;
}

bool Server::Export::can_accept_connection(int process_id) const {
  const auto is_closed = [](const auto& connection) { return connection->channel.stream->is_peer_closed(); };
  return accepts_connections && admits_process(process_id) &&
         (!is_exclusive || std::ranges::all_of(connections, is_closed));
}

Server::Server(std::unique_ptr<Listener> listener, ServerOptions options)
    : listener_(std::move(listener)), options_(options) {
  scope_.spawn(accept_connections());
}

Server::~Server() = default;

Result<> Server::add_export(std::string name, std::shared_ptr<BlockDevice> device, bool is_exclusive) {
  if (name.size() > kMaxStringSize) {
    return make_error(ErrorCode::kInvalidArgument, "export name is too long: size={} max_size={}",
                      name.size(), kMaxStringSize);
  }
  if (exports_.contains(name)) {
    return make_error(ErrorCode::kAlreadyExists, "export already exists: name={}", name);
  }
  Export& added = exports_[std::move(name)];
  added.device = std::move(device);
  added.is_exclusive = is_exclusive;
  return {};
}

void Server::remove_export(const std::string& name) {
  // Extracted first, because the destructors of the device and its requests may call this server.
  const auto removed = exports_.extract(name);
}

void Server::close_connections(const std::string& name) {
  if (const auto removed = exports_.extract(name)) {
    const Export& previous = removed.mapped();
    Export& replacement = exports_[name];
    replacement.device = previous.device;
    replacement.sessions.hypervisor_process_id = previous.sessions.hypervisor_process_id;
    replacement.sessions.hypervisor_device = previous.sessions.hypervisor_device;
    replacement.is_exclusive = previous.is_exclusive;
    replacement.accepts_connections = previous.accepts_connections;
  }
}

void Server::refuse_connections(const std::string& name) {
  if (const auto entry = exports_.find(name); entry != exports_.end()) {
    entry->second.accepts_connections = false;
  }
}

bool Server::has_connections(const std::string& name) const {
  const auto entry = exports_.find(name);
  return entry != exports_.end() && !entry->second.connections.empty();
}

bool Server::has_used_connection(const std::string& name) const {
  const auto entry = exports_.find(name);
  return entry != exports_.end() &&
         std::ranges::any_of(entry->second.sessions.sessions, &ServerSession::has_received_request);
}

void Server::set_hypervisor(const std::string& name, int process_id, std::shared_ptr<BlockDevice> device) {
  if (const auto entry = exports_.find(name); entry != exports_.end()) {
    entry->second.sessions.hypervisor_process_id = process_id;
    entry->second.sessions.hypervisor_device = std::move(device);
    // After a restart, another process may have connected before the hypervisor.
    entry->second.connections.remove_if(
        [&](const auto& connection) { return !entry->second.admits_process(connection->peer_process_id); });
  }
}

void Server::fail_hypervisor_requests(const std::string& name, RequestKind kind, const Error& error) {
  if (const auto entry = exports_.find(name); entry != exports_.end()) {
    for (ServerSession* session : entry->second.sessions.sessions) {
      if (session->is_hypervisor()) {
        session->fail_requests(kind, error);
      }
    }
  }
}

Task<> Server::accept_connections() {
  while (true) {
    Result<std::unique_ptr<Stream>> stream = co_await listener_->accept();
    if (!stream) {
      log_warning("NBD accept failed: address={} error={}", listener_->get_address(), stream.error().message);
      co_await sleep_for(kAcceptRetryDelay);
    } else if (connection_count_ >= options_.max_connection_count) {
      log_warning("NBD connection refused: address={} max_connection_count={}", listener_->get_address(),
                  options_.max_connection_count);
    } else if (const Result<> tracked = (*stream)->track_close(); !tracked) {
      log_warning("NBD connection refused: address={} error={}", listener_->get_address(),
                  tracked.error().message);
    } else {
      scope_.spawn(negotiate_connection(std::make_unique<Connection>(*this, std::move(*stream))));
    }
  }
}

Task<> Server::negotiate_connection(std::unique_ptr<Connection> connection) {
  Result<NegotiatedOptions> negotiated = co_await run_with_timeout(
      run_server_handshake(connection->channel, get_catalog(connection->peer_process_id)),
      options_.handshake_timeout, "NBD handshake");
  if (!negotiated) {
    log_connection_error(negotiated.error());
    co_return;
  }
  // The export may have been removed or replaced while the last reply was sent.
  const auto entry = exports_.find(negotiated->export_name);
  if (entry == exports_.end() || !entry->second.can_accept_connection(connection->peer_process_id) ||
      entry->second.device->get_size() != negotiated->export_size) {
    co_return;
  }
  ConnectionList& connections = entry->second.connections;
  const auto position = connections.insert(connections.end(), std::move(connection));
  (*position)->scope.spawn(serve_connection(entry->second, position, std::move(*negotiated)));
}

Task<> Server::serve_connection(Export& target, ConnectionList::iterator connection,
                                NegotiatedOptions negotiated) {
  const Result<> result = co_await ServerSession((*connection)->channel, *target.device, target.sessions,
                                                 std::move(negotiated), options_)
                              .serve_requests();
  if (!result) {
    log_connection_error(result.error());
  }
  target.connections.erase(connection);
}

ExportCatalog Server::get_catalog(int peer_process_id) const {
  const auto find_size = [this, peer_process_id](const std::string& name) {
    const auto entry = exports_.find(name);
    return entry == exports_.end() || !entry->second.can_accept_connection(peer_process_id)
               ? std::nullopt
               : std::optional(entry->second.device->get_size());
  };
  const auto list_names = [this] {
    std::vector<std::string> names;
    names.reserve(exports_.size());
    for (const auto& [name, entry] : exports_) {
      names.push_back(name);
    }
    return names;
  };
  return {find_size, list_names};
}

}  // namespace handoff::nbd
