#pragma once

// Creates X.509 certificates with EC P-256 keys. The functions block: do not call them on an event loop.

#include <chrono>
#include <string>
#include <vector>

#include "base/common/result.h"
#include "base/io/network.h"

namespace handoff::security {

inline constexpr std::string_view kMonitorRoleName = "monitor";

struct Credentials {
  std::string certificate_pem;
  std::string key_pem;
};

struct CertificateRequest {
  // The name has 1 to 64 characters.
  PeerIdentity identity;
  // DNS names and IP addresses. gRPC, etcd and QEMU clients compare them with the server's address.
  std::vector<std::string> alternative_names;
  std::chrono::days validity{730};
  // Replaces identity.role with kMonitorRoleName, which only the metrics endpoints accept.
  bool is_monitor = false;
};

// Returns a self-signed certificate authority that is valid for ten years.
Result<Credentials> create_certificate_authority(const std::string& name);

// The certificate is valid for both TLS servers and TLS clients.
Result<Credentials> issue_certificate(const Credentials& authority, const CertificateRequest& request);

// Returns a copy of a certificate from `authority` with a new validity period. Its key stays the same.
Result<std::string> renew_certificate(const Credentials& authority, std::string_view certificate_pem,
                                      std::chrono::days validity);

// Writes the key with mode 0600. Never replaces a file: returns kAlreadyExists if either path exists.
Result<> save_credentials(const Credentials& credentials, const std::string& certificate_path,
                          const std::string& key_path);
Result<> replace_certificate(const std::string& certificate_pem, const std::string& path);
Result<Credentials> load_credentials(const std::string& certificate_path, const std::string& key_path);

// Returns the contents of a PEM file, for libraries that take text instead of a path.
Result<std::string> read_pem_file(const std::string& path);

}  // namespace handoff::security
