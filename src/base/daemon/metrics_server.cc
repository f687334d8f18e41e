#include "base/daemon/metrics_server.h"

#include <httplib.h>

#include "base/common/log.h"
#include "base/common/scope_exit.h"
#include "base/daemon/prometheus_format.h"
#include "base/daemon/request_stream.h"
#include "base/security/openssl_support.h"
#include "base/security/tls_credentials.h"
#include "base/uring/socket_address.h"
#include "base/uring/system_call.h"

namespace handoff::daemon {
namespace {

constexpr size_t kWorkerThreadCount = 2;
constexpr Duration kBindRetryInterval = 100ms;

// Serves one request for each connection, because a persistent one would occupy a worker thread.
class BoundedServer final : public httplib::Server {
 public:
  explicit BoundedServer(std::optional<security::TlsContext> tls) : tls_(std::move(tls)) {}

 private:
  bool process_and_close_socket(socket_t socket) override {
    const ScopeExit close_socket([socket] { close(socket); });
    // Each connection uses the credentials that are current when it is accepted.
    const auto credentials = tls_ ? tls_->get_credentials() : nullptr;
    const security::OpenSslPointer<SSL, SSL_free> ssl(tls_ ? SSL_new(credentials->context.get()) : nullptr);
    // Unlike a daemon, a scraper may lack X25519.
    if (tls_ && (!ssl || SSL_set_num_tickets(ssl.get(), 0) != 1 ||
                 SSL_set1_groups_list(ssl.get(), "X25519:P-256:P-384:P-521") != 1)) {
      return false;
    }
    RequestStream stream(socket, ssl.get());
    bool is_closed = false;
    const bool is_answered = process_request(stream, /*close_connection=*/true, is_closed, nullptr);
    if (ssl && is_answered) {
      SSL_shutdown(ssl.get());
    }
    return is_answered;
  }

  const std::optional<security::TlsContext> tls_;
};

Result<std::unique_ptr<httplib::Server>> create_server(const uring::SocketAddress& address,
                                                       const std::optional<security::TlsContext>& tls) {
  if (address.is_unix()) {
    return make_error(ErrorCode::kInvalidArgument, "metrics address {} is not HOST:PORT",
                      address.to_string());
  }
  if (address.is_local()) {
    return std::make_unique<BoundedServer>(std::nullopt);
  }
  if (!tls) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "metrics address {} is not a loopback address, so it requires --tls-ca, --tls-cert and --tls-key",
        address.to_string());
  }
  return std::make_unique<BoundedServer>(tls);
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
                                                            const std::optional<security::TlsContext>& tls,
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
      accept_loop_(std::async(std::launch::async, [this] { accept_connections(); })) {}

// httplib repeats an accept only after EMFILE. After ENFILE, ENOBUFS or any other error it closes the
// listener.
void MetricsServer::accept_connections() {
  const uring::SocketAddress address = uring::parse_numeric_address(address_)->front();
  while (!server_->listen_after_bind()) {
    log_warning("accept failed, so the metrics address is bound again: address={}", address_);
    do {
      std::this_thread::sleep_for(kBindRetryInterval);
      if (is_stopping_) {
        return;
      }
    } while (!bind_server(*server_, address));
  }
}

MetricsServer::~MetricsServer() {
  is_stopping_ = true;
  // stop() has no effect before the accept loop has started.
  while (!server_->is_running() && accept_loop_.wait_for(1ms) == std::future_status::timeout) {
  }
  server_->stop();
  accept_loop_.wait();
}

}  // namespace handoff::daemon
