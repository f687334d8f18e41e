#include "daemon/metrics_server.h"

#include <httplib.h>

#include "daemon/prometheus_format.h"
#include "io/uring/socket_address.h"
#include "io/uring/system_call.h"
#include "security/tls_credentials.h"

namespace handoff::daemon {
namespace {

constexpr size_t kWorkerThreadCount = 2;
constexpr time_t kSocketTimeoutSeconds = 2;

// Each connection uses the credentials that are current when its handshake starts.
class TlsServer final : public httplib::SSLServer {
 public:
  explicit TlsServer(security::TlsContext tls)
      : SSLServer([this](SSL_CTX& context) {
          SSL_CTX_set_verify(&context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
          SSL_CTX_set_num_tickets(&context, 0);
          SSL_CTX_set_client_hello_cb(&context, select_credentials, this);
          return SSL_CTX_set_min_proto_version(&context, TLS1_3_VERSION) == 1;
        }),
        tls_(std::move(tls)) {}

 private:
  static int select_credentials(SSL* ssl, int* /*alert*/, void* server) {
    const auto credentials = static_cast<TlsServer*>(server)->tls_.get_credentials();
    return SSL_set_SSL_CTX(ssl, credentials->context.get()) != nullptr ? SSL_CLIENT_HELLO_SUCCESS
                                                                       : SSL_CLIENT_HELLO_ERROR;
  }

  const security::TlsContext tls_;
};

Result<std::unique_ptr<httplib::Server>> create_server(const uring::SocketAddress& address,
                                                       const std::optional<security::TlsContext>& tls) {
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
  return std::make_unique<TlsServer>(*tls);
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
      accept_loop_(std::async(std::launch::async, [this] { server_->listen_after_bind(); })) {}

MetricsServer::~MetricsServer() {
  // stop() has no effect before the accept loop has started.
  while (!server_->is_running() && accept_loop_.wait_for(1ms) == std::future_status::timeout) {
  }
  server_->stop();
  accept_loop_.wait();
}

}  // namespace handoff::daemon
