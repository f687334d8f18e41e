#include "base/security/tls_credentials.h"

#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <array>

#include "base/common/clock.h"
#include "base/security/tls_handshake.h"
#include "base/security/traffic_key.h"

namespace handoff::security {
namespace {

// As strong as the certificates and the cipher. A system's default may be P-384, which costs milliseconds.
constexpr const char* kKeyExchangeGroups = "X25519";
// For this long after a full handshake, its two processes may connect without exchanging certificates.
constexpr std::chrono::seconds kTicketLifetime = 2h;
constexpr std::array<unsigned char, 7> kSessionContext{'h', 'a', 'n', 'd', 'o', 'f', 'f'};

Result<> load_files(SSL_CTX* context, const TlsFiles& files) {
  RETURN_IF_ERROR(load_tls_files(context, files));
  if (const auto identity = get_certificate_identity(*SSL_CTX_get0_certificate(context)); !identity) {
    return make_error(ErrorCode::kInvalidArgument, "load TLS certificate {}: {}", files.certificate,
                      identity.error().message);
  }
  return {};
}

// OpenSSL decodes a certificate's extensions at their first use, which would modify certificates that
// concurrent handshakes share.
void decode_extensions(SSL_CTX* context) {
  X509_get_extension_flags(SSL_CTX_get0_certificate(context));
  const auto* objects = X509_STORE_get0_objects(SSL_CTX_get_cert_store(context));
  for (int index = 0; index < sk_X509_OBJECT_num(objects); ++index) {
    if (X509* certificate = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(objects, index))) {
      X509_get_extension_flags(certificate);
    }
  }
}

}  // namespace

Result<std::shared_ptr<TlsCredentials>> load_tls_credentials(const TlsFiles& files) {
  RETURN_IF_ERROR(TrafficKey::check_processor_support());
  auto credentials = std::make_shared<TlsCredentials>();
  credentials->context.reset(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = credentials->context.get();
  if (context == nullptr || SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") != 1 ||
      SSL_CTX_set1_groups_list(context, kKeyExchangeGroups) != 1 ||
      SSL_CTX_set_session_id_context(context, kSessionContext.data(), kSessionContext.size()) != 1) {
    return make_openssl_error(ErrorCode::kInternal, "create TLS 1.3 context");
  }
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // A ticket refers to an entry of the server's cache. A self-contained one would include the client's
  // certificate, and decoding that is the most expensive part of a handshake.
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_SERVER);
  SSL_CTX_sess_set_cache_size(context, TicketCache::kMaxTicketCount);
  SSL_CTX_set_timeout(context, kTicketLifetime.count());
  SSL_CTX_set_num_tickets(context, 1);
  // The CA certificate, which the peer has, is not sent.
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_keylog_callback(context, TlsHandshake::store_secret);
  RETURN_IF_ERROR(load_files(context, files));
  decode_extensions(context);
  ASSIGN_OR_RETURN(credentials->validity, read_certificate_validity(files));
  return credentials;
}

}  // namespace handoff::security
