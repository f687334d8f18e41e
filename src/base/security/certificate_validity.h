#pragma once

#include <string>

#include "base/common/result.h"
#include "base/security/tls_files.h"

namespace handoff::security {

// Whether, and until when, the peers of a node accept its certificate.
struct CertificateValidity {
  std::string path;
  // Of the whole chain, in nanoseconds since the Unix epoch.
  int64_t start_time_ns = 0;
  int64_t expiry_time_ns = 0;
  // Why the authority accepts the certificate at no time. Empty otherwise.
  std::string chain_error;

  // Fails with kPermissionDenied, naming the file and the cause.
  Result<> check_is_accepted() const;
};

// Blocks. Fails unless the key matches the certificate.
Result<CertificateValidity> read_certificate_validity(const TlsFiles& files);
// Also fails unless peers accept the certificate now.
Result<> check_tls_files(const TlsFiles& files);

}  // namespace handoff::security
