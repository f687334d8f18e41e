#pragma once

#include "base/io/runtime.h"
#include "base/security/tls_files.h"
#include "controller/handlers/api_stream.h"

namespace handoff::controller {

// Serves handoff.v1.Controller over gRPC. Destruction cancels the calls in progress.
class ApiServer {
 public:
  virtual ~ApiServer() = default;

  // The bound address, with the assigned port if port 0 was requested.
  virtual const std::string& get_address() const = 0;
};

// Runs on the event loop. It is not cancelled when the client disconnects, so no operation ends halfway.
using ApiHandler = std::function<Task<Result<>>(std::string method_name, std::shared_ptr<ApiStream> stream)>;

// With `tls`, only clients with an operator's certificate are served. Without it, `address` must be local.
Result<std::unique_ptr<ApiServer>> start_api_server(Runtime& runtime, const std::string& address,
                                                    const std::optional<security::TlsFiles>& tls,
                                                    ApiHandler handler);

}  // namespace handoff::controller
