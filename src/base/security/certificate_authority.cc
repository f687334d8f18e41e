#include "base/security/certificate_authority.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <cctype>

#include "base/security/openssl_support.h"
#include "base/security/peer_identity.h"

namespace handoff::security {
namespace {

constexpr std::chrono::days kAuthorityValidity{3650};
// A new certificate is also valid on a machine whose clock is this far behind.
constexpr std::chrono::seconds kMaxClockSkew = std::chrono::hours(24);
constexpr int kSerialNumberBitCount = 127;

// OpenSSL functions return zero or a negative value on failure.
Result<> check_success(int return_value, std::string_view operation) {
  if (return_value <= 0) {
    return make_openssl_error(ErrorCode::kInvalidArgument, operation);
  }
  return {};
}

Result<> add_subject_attribute(X509* certificate, int attribute_id, std::string_view value) {
  return check_success(
      X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), attribute_id, MBSTRING_UTF8,
                                 reinterpret_cast<const unsigned char*>(value.data()),
                                 static_cast<int>(value.size()), -1, 0),
      fmt::format("set certificate {} to '{}'", OBJ_nid2ln(attribute_id), value));
}

Result<> add_extension(X509* certificate, X509* issuer, int extension_id, const char* value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_nconf_nid(nullptr, &context, extension_id, value));
  return check_success(extension && X509_add_ext(certificate, extension.get(), -1),
                       fmt::format("add certificate extension {}", OBJ_nid2sn(extension_id)));
}

bool is_dns_name(std::string_view name) {
  return !name.empty() && std::ranges::all_of(name, [](unsigned char character) {
    return std::isalnum(character) != 0 || std::string_view("-._*").find(character) != std::string_view::npos;
  });
}

Result<> add_alternative_names(X509* certificate, const std::vector<std::string>& names) {
  if (names.empty()) {
    return {};
  }
  std::string value;
  for (const std::string& name : names) {
    const OpenSslPointer<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> ip_address(
        name.find_first_not_of("0123456789abcdefABCDEF.:") == std::string::npos ? a2i_IPADDRESS(name.c_str())
                                                                                : nullptr);
    if (!ip_address && !is_dns_name(name)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "alternative name '{}' is not a DNS name or an IP address", name);
    }
    value += fmt::format("{}{}:{}", value.empty() ? "" : ",", ip_address ? "IP" : "DNS", name);
  }
  return add_extension(certificate, nullptr, NID_subject_alt_name, value.c_str());
}

struct CertificateAndKey {
  CertificatePointer certificate;
  KeyPointer key;
};

// Sets a new serial number, and a validity period that starts now.
Result<> start_validity(X509* certificate, std::chrono::days validity) {
  if (validity.count() < 1 || validity > kAuthorityValidity) {
    return make_error(ErrorCode::kInvalidArgument, "validity must be 1 to {} days: validity={}",
                      kAuthorityValidity.count(), validity.count());
  }
  const OpenSslPointer<BIGNUM, BN_free> serial_number(BN_new());
  return check_success(
      serial_number &&
          BN_rand(serial_number.get(), kSerialNumberBitCount, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) &&
          BN_to_ASN1_INTEGER(serial_number.get(), X509_get_serialNumber(certificate)) &&
          X509_gmtime_adj(X509_getm_notBefore(certificate), -kMaxClockSkew.count()) &&
          X509_gmtime_adj(X509_getm_notAfter(certificate), std::chrono::seconds(validity).count()),
      "set certificate validity");
}

Result<CertificateAndKey> create_unsigned_certificate(std::chrono::days validity) {
  CertificateAndKey subject{CertificatePointer(X509_new()),
                            KeyPointer(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"))};
  X509* certificate = subject.certificate.get();
  RETURN_IF_ERROR(check_success(certificate != nullptr && subject.key, "generate P-256 key"));
  RETURN_IF_ERROR(check_success(
      X509_set_version(certificate, X509_VERSION_3) && X509_set_pubkey(certificate, subject.key.get()),
      "initialize certificate"));
  RETURN_IF_ERROR(start_validity(certificate, validity));
  RETURN_IF_ERROR(add_extension(certificate, nullptr, NID_subject_key_identifier, "hash"));
  return subject;
}

template <typename Write>
Result<std::string> encode_pem(Write write) {
  const BioPointer output(BIO_new(BIO_s_mem()));
  RETURN_IF_ERROR(check_success(output && write(output.get()), "encode PEM"));
  char* text = nullptr;
  const long length = BIO_get_mem_data(output.get(), &text);
  return std::string(text, length);
}

Result<std::string> sign_and_encode(X509* certificate, const CertificateAndKey& issuer) {
  RETURN_IF_ERROR(
      check_success(X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get())),
                    "set certificate issuer"));
  RETURN_IF_ERROR(check_success(X509_sign(certificate, issuer.key.get(), EVP_sha256()), "sign certificate"));
  return encode_pem([&](BIO* output) { return PEM_write_bio_X509(output, certificate); });
}

Result<Credentials> sign_certificate(const CertificateAndKey& subject, const CertificateAndKey& issuer) {
  const auto write_key = [&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, subject.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  };
  Credentials credentials;
  ASSIGN_OR_RETURN(credentials.certificate_pem, sign_and_encode(subject.certificate.get(), issuer));
  ASSIGN_OR_RETURN(credentials.key_pem, encode_pem(write_key));
  return credentials;
}

Result<CertificateAndKey> parse_authority(const Credentials& credentials) {
  CertificateAndKey authority;
  ASSIGN_OR_RETURN(authority.certificate, parse_certificate(credentials.certificate_pem));
  ASSIGN_OR_RETURN(authority.key, parse_private_key(credentials.key_pem));
  RETURN_IF_ERROR(check_success(X509_check_private_key(authority.certificate.get(), authority.key.get()),
                                "match the authority's key with its certificate"));
  if (X509_check_ca(authority.certificate.get()) == 0) {
    return make_error(ErrorCode::kInvalidArgument, "the authority's certificate is not a CA certificate");
  }
  return authority;
}

}  // namespace

Result<Credentials> create_certificate_authority(const std::string& name) {
  ASSIGN_OR_RETURN(const CertificateAndKey authority, create_unsigned_certificate(kAuthorityValidity));
  X509* certificate = authority.certificate.get();
  RETURN_IF_ERROR(add_subject_attribute(certificate, NID_commonName, name));
  RETURN_IF_ERROR(add_extension(certificate, nullptr, NID_basic_constraints, "critical,CA:TRUE,pathlen:0"));
  RETURN_IF_ERROR(add_extension(certificate, nullptr, NID_key_usage, "critical,keyCertSign,cRLSign"));
  return sign_certificate(authority, authority);
}

Result<Credentials> issue_certificate(const Credentials& authority, const CertificateRequest& request) {
  ASSIGN_OR_RETURN(const CertificateAndKey issuer, parse_authority(authority));
  ASSIGN_OR_RETURN(const CertificateAndKey subject, create_unsigned_certificate(request.validity));
  X509* certificate = subject.certificate.get();
  RETURN_IF_ERROR(
      add_subject_attribute(certificate, NID_organizationalUnitName,
                            request.is_monitor ? kMonitorRoleName : get_role_name(request.identity.role)));
  RETURN_IF_ERROR(add_subject_attribute(certificate, NID_commonName, request.identity.name));
  RETURN_IF_ERROR(add_alternative_names(certificate, request.alternative_names));
  RETURN_IF_ERROR(add_extension(certificate, nullptr, NID_basic_constraints, "critical,CA:FALSE"));
  // Not critical: QEMU would then require keyEncipherment, which does not apply to an EC key.
  RETURN_IF_ERROR(add_extension(certificate, nullptr, NID_key_usage, "digitalSignature"));
  RETURN_IF_ERROR(add_extension(certificate, nullptr, NID_ext_key_usage, "serverAuth,clientAuth"));
  RETURN_IF_ERROR(
      add_extension(certificate, issuer.certificate.get(), NID_authority_key_identifier, "keyid,issuer"));
  return sign_certificate(subject, issuer);
}

Result<std::string> renew_certificate(const Credentials& authority, std::string_view certificate_pem,
                                      std::chrono::days validity) {
  ASSIGN_OR_RETURN(const CertificateAndKey issuer, parse_authority(authority));
  ASSIGN_OR_RETURN(const CertificatePointer certificate, parse_certificate(certificate_pem));
  RETURN_IF_ERROR(
      check_success(X509_verify(certificate.get(), issuer.key.get()), "verify the authority's signature"));
  RETURN_IF_ERROR(start_validity(certificate.get(), validity));
  return sign_and_encode(certificate.get(), issuer);
}

}  // namespace handoff::security
