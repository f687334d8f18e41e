#pragma once

#include <openssl/types.h>

#include <memory>

#include "common/result.h"
#include "security/tls_files.h"

namespace handoff::security {

class TicketCache;

// The configuration of mutual TLS 1.3, for both clients and servers. Threads may share it.
class TlsContext {
 public:
  // Fails unless the key matches the certificate and the certificate has a role and a name.
  static Result<TlsContext> load(const TlsFiles& files);

  SSL_CTX* get_native_handle() const { return context_.get(); }
  TicketCache& get_tickets() const { return *tickets_; }

 private:
  explicit TlsContext(std::shared_ptr<SSL_CTX> context);

  std::shared_ptr<SSL_CTX> context_;
  std::shared_ptr<TicketCache> tickets_;
};

}  // namespace handoff::security
