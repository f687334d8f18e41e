#pragma once

#include <optional>
#include <thread>

#include "base/security/tls_context.h"

namespace handoff::daemon {

// Reloads renewed TLS files from its own thread, and logs when peers would reject the certificate.
class CertificateWatcher {
 public:
  explicit CertificateWatcher(const std::optional<security::TlsContext>& tls);

 private:
  std::jthread thread_;
};

}  // namespace handoff::daemon
