#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <memory>
#include <optional>

#include "base/common/result.h"
#include "base/metrics/metrics.h"
#include "base/security/tls_context.h"

namespace httplib {
class Server;
}

namespace handoff::daemon {

// Serves GET /metrics and GET /healthz on its own threads.
class MetricsServer {
 public:
  // Both are called from the server's threads. An error is answered with status 503.
  struct Handlers {
    std::function<Result<>()> check_health;
    std::function<Result<MetricsSnapshot>()> collect_metrics;
  };

  // A loopback `address` serves plain HTTP. Any other requires `tls`, and a certificate from each client.
  static Result<std::unique_ptr<MetricsServer>> start(const std::string& address,
                                                      const std::optional<security::TlsContext>& tls,
                                                      Handlers handlers);
  // Waits for the requests in progress.
  ~MetricsServer();

  // The bound address, with the assigned port if port 0 was requested.
  const std::string& get_address() const { return address_; }

 private:
  MetricsServer(std::unique_ptr<httplib::Server> server, std::string address);

  void accept_connections();

  std::unique_ptr<httplib::Server> server_;
  std::string address_;
  std::atomic<bool> is_stopping_ = false;
  std::future<void> accept_loop_;
};

}  // namespace handoff::daemon
