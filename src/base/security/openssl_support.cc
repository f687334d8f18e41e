#include "base/security/openssl_support.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>

#include <system_error>

#include "base/common/scope_exit.h"
#include "base/security/peer_identity.h"

namespace handoff::security {
namespace {

BioPointer open_text(std::string_view text) {
  return BioPointer(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

Result<std::string> get_subject_attribute(const X509& certificate, int attribute_id) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  const int index = X509_NAME_get_index_by_NID(subject, attribute_id, -1);
  if (index < 0 || X509_NAME_get_index_by_NID(subject, attribute_id, index) >= 0) {
    return make_error(ErrorCode::kPermissionDenied, "certificate subject must have exactly one {}",
                      OBJ_nid2ln(attribute_id));
  }
  unsigned char* text = nullptr;
  const int length =
      ASN1_STRING_to_UTF8(&text, X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index)));
  const ScopeExit free_text([text] { OPENSSL_free(text); });
  if (length <= 0) {
    return make_openssl_error(ErrorCode::kPermissionDenied,
                              fmt::format("decode certificate {}", OBJ_nid2ln(attribute_id)));
  }
  return std::string(text, text + length);
}

}  // namespace

Failure make_openssl_error(ErrorCode code, std::string_view operation) {
  const unsigned long error = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) {
    return make_system_error(ERR_GET_REASON(error), operation);
  }
  const char* reason = ERR_reason_error_string(error);
  return make_error(code, "{}: {}", operation, reason != nullptr ? reason : "invalid data");
}

int refuse_password_request(char* /*password*/, int /*capacity*/, int /*is_writing*/, void* /*user_data*/) {
  return -1;
}

Result<CertificatePointer> parse_certificate(std::string_view pem) {
  const BioPointer input = open_text(pem);
  CertificatePointer certificate(
      input ? PEM_read_bio_X509(input.get(), nullptr, refuse_password_request, nullptr) : nullptr);
  if (!certificate) {
    return make_openssl_error(ErrorCode::kInvalidArgument, "parse PEM certificate");
  }
  return certificate;
}

Result<KeyPointer> parse_private_key(std::string_view pem) {
  const BioPointer input = open_text(pem);
  KeyPointer key(input ? PEM_read_bio_PrivateKey(input.get(), nullptr, refuse_password_request, nullptr)
                       : nullptr);
  if (!key) {
    return make_openssl_error(ErrorCode::kInvalidArgument, "parse PEM private key");
  }
  return key;
}

Result<> load_tls_files(SSL_CTX* context, const TlsFiles& files) {
  if (context == nullptr || SSL_CTX_load_verify_file(context, files.ca.c_str()) != 1) {
    return make_openssl_error(ErrorCode::kInvalidArgument, "load TLS CA " + files.ca);
  }
  if (SSL_CTX_use_certificate_chain_file(context, files.certificate.c_str()) != 1) {
    return make_openssl_error(ErrorCode::kInvalidArgument, "load TLS certificate " + files.certificate);
  }
  SSL_CTX_set_default_passwd_cb(context, refuse_password_request);
  if (SSL_CTX_use_PrivateKey_file(context, files.key.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return make_openssl_error(ErrorCode::kInvalidArgument, "load TLS key " + files.key);
  }
  return {};
}

Result<PeerIdentity> get_certificate_identity(const X509& certificate) {
  ASSIGN_OR_RETURN(const std::string role_name,
                   get_subject_attribute(certificate, NID_organizationalUnitName));
  ASSIGN_OR_RETURN(const Role role, parse_role(role_name));
  ASSIGN_OR_RETURN(std::string name, get_subject_attribute(certificate, NID_commonName));
  return PeerIdentity{role, std::move(name)};
}

}  // namespace handoff::security
