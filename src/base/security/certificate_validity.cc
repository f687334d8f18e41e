#include "base/security/certificate_validity.h"

#include <fmt/chrono.h>
#include <openssl/ssl.h>

#include "base/security/openssl_support.h"

namespace handoff::security {
namespace {

using std::chrono::nanoseconds;
using std::chrono::seconds;

int64_t decode_time(const ASN1_TIME* time) {
  std::tm fields{};
  ASN1_TIME_to_tm(time, &fields);
  // A certificate may be valid until the year 9999.
  const auto max_time = std::chrono::floor<seconds>(nanoseconds::max());
  return nanoseconds(std::clamp(seconds(timegm(&fields)), seconds(0), max_time)).count();
}

std::string format_time(int64_t time_ns) {
  return fmt::format("{:%Y-%m-%dT%H:%M:%SZ}",
                     fmt::gmtime(std::chrono::floor<seconds>(nanoseconds(time_ns)).count()));
}

}  // namespace

Result<> CertificateValidity::check_is_accepted() const {
  const int64_t now_ns = nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
  if (!chain_error.empty()) {
    return make_error(ErrorCode::kPermissionDenied, "certificate {} is not from the configured authority: {}",
                      path, chain_error);
  }
  if (now_ns >= expiry_time_ns) {
    return make_error(ErrorCode::kPermissionDenied,
                      "certificate {} or its authority expired at {}; see 'handoff cert renew'", path,
                      format_time(expiry_time_ns));
  }
  if (now_ns < start_time_ns) {
    return make_error(ErrorCode::kPermissionDenied, "certificate {} is not valid before {}; check the clock",
                      path, format_time(start_time_ns));
  }
  return {};
}

Result<CertificateValidity> read_certificate_validity(const TlsFiles& files) {
  const OpenSslPointer<SSL_CTX, SSL_CTX_free> context(SSL_CTX_new(TLS_method()));
  RETURN_IF_ERROR(load_tls_files(context.get(), files));
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context.get(), static_cast<void*>(&intermediates));
  const OpenSslPointer<X509_STORE_CTX, X509_STORE_CTX_free> verifier(X509_STORE_CTX_new());
  if (!verifier || X509_STORE_CTX_init(verifier.get(), SSL_CTX_get_cert_store(context.get()),
                                       SSL_CTX_get0_certificate(context.get()), intermediates) != 1) {
    return make_openssl_error(ErrorCode::kInternal, "verify TLS certificate " + files.certificate);
  }
  X509_STORE_CTX_set_flags(verifier.get(), X509_V_FLAG_NO_CHECK_TIME);
  CertificateValidity validity{.path = files.certificate, .expiry_time_ns = INT64_MAX};
  if (X509_verify_cert(verifier.get()) != 1) {
    validity.chain_error = X509_verify_cert_error_string(X509_STORE_CTX_get_error(verifier.get()));
  }
  const auto* chain = X509_STORE_CTX_get0_chain(verifier.get());
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    const X509* certificate = sk_X509_value(chain, index);
    validity.start_time_ns = std::max(validity.start_time_ns, decode_time(X509_get0_notBefore(certificate)));
    validity.expiry_time_ns = std::min(validity.expiry_time_ns, decode_time(X509_get0_notAfter(certificate)));
  }
  return validity;
}

Result<> check_tls_files(const TlsFiles& files) {
  ASSIGN_OR_RETURN(const CertificateValidity validity, read_certificate_validity(files));
  return validity.check_is_accepted();
}

}  // namespace handoff::security
