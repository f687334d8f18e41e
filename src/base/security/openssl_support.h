#pragma once

#include <openssl/x509.h>

#include <memory>
#include <string_view>

#include "base/common/result.h"
#include "base/io/network.h"
#include "base/security/tls_files.h"

namespace handoff::security {

template <auto kFree>
struct OpenSslDeleter {
  void operator()(auto* object) const { kFree(object); }
};
template <typename T, auto kFree>
using OpenSslPointer = std::unique_ptr<T, OpenSslDeleter<kFree>>;

using BioPointer = OpenSslPointer<BIO, BIO_free>;
using CertificatePointer = OpenSslPointer<X509, X509_free>;
using KeyPointer = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;

// Returns "<operation>: <first queued OpenSSL error>", and clears this thread's error queue.
Failure make_openssl_error(ErrorCode code, std::string_view operation);

// A pem_password_cb that fails, so that an encrypted key is an error instead of a terminal prompt.
int refuse_password_request(char* password, int capacity, int is_writing, void* user_data);

Result<CertificatePointer> parse_certificate(std::string_view pem);
Result<KeyPointer> parse_private_key(std::string_view pem);

// Fails unless `context` exists and the key matches the certificate.
Result<> load_tls_files(SSL_CTX* context, const TlsFiles& files);

Result<PeerIdentity> get_certificate_identity(const X509& certificate);

}  // namespace handoff::security
