#include "daemon/metrics_server.h"

#include <httplib.h>

#include "daemon/prometheus_format.h"
#include "io/uring/socket_address.h"
#include "io/uring/system_call.h"

namespace handoff::daemon {
namespace {

constexpr size_t kWorkerThreadCount = 2;
constexpr time_t kSocketTimeoutSeconds = 2;

Result<std::unique_ptr<httplib::Server>> create_server(const uring::SocketAddress& address,
                                                       const std::optional<security::TlsFiles>& tls) {
  if (address.is_unix()) {
    return make_error(ErrorCode::kInvalidArgument, "metrics address {} is not HOST:PORT",
                      address.to_string());
  }
  if (address.is_local()) {
    return std::make_unique<httplib::Server>();
  }
  if (!tls) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "metrics address {} is not a loopback address, so it requires --tls-ca, --tls-cert and --tls-key",
        address.to_string());
  }
  auto server =
      std::make_unique<httplib::SSLServer>(tls->certificate.c_str(), tls->key.c_str(), tls->ca.c_str());
  if (!server->is_valid()) {
    return make_error(ErrorCode::kInvalidArgument, "cannot load TLS certificate {} with key {}",
                      tls->certificate, tls->key);
  }
  SSL_CTX_set_min_proto_version(server->ssl_context(), TLS1_3_VERSION);
  SSL_CTX_set_num_tickets(server->ssl_context(), 0);
  return server;
}

void set_response(httplib::Response& response, int status, const std::string& body) {
  response.status = status;
  response.set_content(body, "text/plain; version=0.0.4; charset=utf-8");
}

void handle_request(const MetricsServer::Handlers& handlers, const httplib::Request& request,
                    httplib::Response& response) {
  if (request.method != "GET" && request.method != "HEAD") {
    set_response(response, 405, "expected GET or HEAD\n");
  } else if (request.path == "/healthz") {
    const Result<> health = handlers.check_health();
    set_response(response, health ? 200 : 503, health ? "ok\n" : health.error().message + "\n");
  } else if (request.path == "/metrics") {
    const Result<MetricsSnapshot> snapshot = handlers.collect_metrics();
    set_response(response, snapshot ? 200 : 503,
                 snapshot ? format_prometheus_text(*snapshot) : snapshot.error().message + "\n");
  } else {
    set_response(response, 404, "expected /metrics or /healthz\n");
  }
}

void configure_server(httplib::Server& server, MetricsServer::Handlers handlers) {
  server.new_task_queue = [] { return new httplib::ThreadPool(kWorkerThreadCount); };
  // A persistent connection would occupy a worker thread.
  server.set_keep_alive_max_count(1);
  server.set_keep_alive_timeout(kSocketTimeoutSeconds);
  server.set_read_timeout(kSocketTimeoutSeconds);
  // The default is SO_REUSEPORT, with which two daemons could bind the same port without an error.
  server.set_socket_options([](int descriptor) {
    const int enabled = 1;
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  });
  // Before routing, so that no request body is read.
  server.set_pre_routing_handler([handlers = std::move(handlers)](const auto& request, auto& response) {
    handle_request(handlers, request, response);
    return httplib::Server::HandlerResponse::Handled;
  });
}

// Returns the bound address.
Result<std::string> bind_server(httplib::Server& server, const uring::SocketAddress& address) {
  const std::string text = address.to_string();
  const size_t separator = text.rfind(':');
  const std::string host = text.starts_with('[') ? text.substr(1, separator - 2) : text.substr(0, separator);
  int port = std::stoi(text.substr(separator + 1));
  if (port == 0) {
    port = server.bind_to_any_port(host);
  } else if (!server.bind_to_port(host, port)) {
    port = -1;
  }
  RETURN_IF_ERROR(uring::check_system_call(port, "bind metrics address", text));
  return fmt::format("{}:{}", text.substr(0, separator), port);
}

}  // namespace

Result<std::unique_ptr<MetricsServer>> MetricsServer::start(const std::string& address,
                                                            const std::optional<security::TlsFiles>& tls,
                                                            Handlers handlers) {
  ASSIGN_OR_RETURN(const auto socket_addresses, uring::resolve_address(address));
  ASSIGN_OR_RETURN(auto server, create_server(socket_addresses.front(), tls));
  configure_server(*server, std::move(handlers));
  ASSIGN_OR_RETURN(std::string bound_address, bind_server(*server, socket_addresses.front()));
  return std::unique_ptr<MetricsServer>(new MetricsServer(std::move(server), std::move(bound_address)));
}

MetricsServer::MetricsServer(std::unique_ptr<httplib::Server> server, std::string address)
    : server_(std::move(server)),
      address_(std::move(address)),
      accept_loop_(std::async(std::launch::async, [this] { server_->listen_after_bind(); })) {}

MetricsServer::~MetricsServer() {
  // stop() has no effect before the accept loop has started.
  while (!server_->is_running() && accept_loop_.wait_for(1ms) == std::future_status::timeout) {
  }
  server_->stop();
  accept_loop_.wait();
}

}  // namespace handoff::daemon
