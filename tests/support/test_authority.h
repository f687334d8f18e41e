#pragma once

#include "base/security/certificate_authority.h"
#include "base/security/tls_files.h"
#include "tests/support/require_success.h"
#include "tests/support/temporary_directory.h"

namespace handoff::test {

// A certificate authority in a temporary directory. Users link handoff_security.
class TestAuthority {
 public:
  TestAuthority() { save_files(authority_, "ca"); }

  const security::Credentials& get_credentials() const { return authority_; }

  // The certificate is valid for localhost and 127.0.0.1. Precondition: identity.name is new.
  security::TlsFiles issue_files(const PeerIdentity& identity) const {
    const security::CertificateRequest request{identity, {"localhost", "127.0.0.1"}};
    return save_files(require_success(security::issue_certificate(authority_, request)), identity.name);
  }

 private:
  security::TlsFiles save_files(const security::Credentials& credentials, const std::string& name) const {
    security::TlsFiles files{.ca = directory_.get_child_path("ca.pem"),
                             .certificate = directory_.get_child_path(name + ".pem"),
                             .key = directory_.get_child_path(name + ".key")};
    require_success(security::save_credentials(credentials, files.certificate, files.key));
    return files;
  }

  TemporaryDirectory directory_;
  security::Credentials authority_ = require_success(security::create_certificate_authority("test CA"));
};

}  // namespace handoff::test
