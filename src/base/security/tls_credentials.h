#pragma once

#include "base/security/certificate_validity.h"
#include "base/security/ticket_cache.h"

namespace handoff::security {

// One version of a node's TLS files, configured for mutual TLS 1.3 as a client and as a server.
struct TlsCredentials {
  OpenSslPointer<SSL_CTX, SSL_CTX_free> context;
  // A resumed session keeps the certificate of its first handshake, so each version has its own tickets.
  TicketCache tickets;
  CertificateValidity validity;
};

// Blocks. Fails unless the key matches the certificate and the certificate has a role and a name.
Result<std::shared_ptr<TlsCredentials>> load_tls_credentials(const TlsFiles& files);

}  // namespace handoff::security
