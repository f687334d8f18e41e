#include <openssl/x509v3.h>

#include "base/security/openssl_support.h"
#include "base/security/peer_identity.h"
#include "base/security/tls_context.h"
#include "tests/support/test_authority.h"
#include "tests/unit/uring/shard_fixture.h"

namespace handoff::security {
namespace {

using test::expect_error_message;

class CertificateAuthorityTest : public testing::Test {
 protected:
  const test::TestAuthority authority_;
  const Credentials& issuer_ = authority_.get_credentials();
  const PeerIdentity identity_{Role::kHost, "host-0"};
};

TEST_F(CertificateAuthorityTest, CertificateCarriesTheRoleAndTheLiteralName) {
  const std::string name = "a/OU=operator,CN=b";
  for (const Role role : {Role::kOperator, Role::kController, Role::kStorage, Role::kHost}) {
    ASSERT_OK_AND_ASSIGN(const Credentials issued, issue_certificate(issuer_, {{role, name}}));
    ASSERT_OK_AND_ASSIGN(const PeerIdentity identity, parse_peer_identity(issued.certificate_pem));
    EXPECT_EQ(identity.role, role);
    EXPECT_EQ(identity.name, name);
  }
}

TEST_F(CertificateAuthorityTest, CertificateMatchesOnlyItsAlternativeNames) {
  ASSERT_OK_AND_ASSIGN(const Credentials issued,
                       issue_certificate(issuer_, {identity_, {"localhost", "127.0.0.1", "::1"}}));
  ASSERT_OK_AND_ASSIGN(const CertificatePointer certificate, parse_certificate(issued.certificate_pem));
  EXPECT_EQ(X509_check_host(certificate.get(), "localhost", 0, 0, nullptr), 1);
  EXPECT_EQ(X509_check_ip_asc(certificate.get(), "127.0.0.1", 0), 1);
  EXPECT_EQ(X509_check_ip_asc(certificate.get(), "::1", 0), 1);
  EXPECT_EQ(X509_check_ip_asc(certificate.get(), "127.0.0.2", 0), 0);
}

TEST_F(CertificateAuthorityTest, RejectsInvalidRequests) {
  const std::vector<CertificateRequest> requests = {
      {{Role::kHost, ""}}, {{Role::kHost, std::string(65, 'a')}}, {identity_, {"a,DNS:b"}},
      {identity_, {""}},   {identity_, {"127.0.0.1:80"}},         {identity_, {}, std::chrono::days(0)}};
  for (const CertificateRequest& request : requests) {
    EXPECT_ERROR(issue_certificate(issuer_, request), ErrorCode::kInvalidArgument);
  }
}

TEST_F(CertificateAuthorityTest, RejectsAnInvalidAuthority) {
  ASSERT_OK_AND_ASSIGN(const Credentials leaf, issue_certificate(issuer_, {identity_}));
  for (const Credentials& issuer :
       {leaf, Credentials{issuer_.certificate_pem, leaf.key_pem}, Credentials{}}) {
    EXPECT_ERROR(issue_certificate(issuer, {identity_}), ErrorCode::kInvalidArgument);
  }
}

TEST_F(CertificateAuthorityTest, IdentityRequiresACertificateWithARole) {
  EXPECT_ERROR(parse_peer_identity({}), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(parse_peer_identity("text"), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(parse_peer_identity(issuer_.certificate_pem), ErrorCode::kPermissionDenied);
}

TEST_F(CertificateAuthorityTest, SavedKeyIsPrivateAndNoFileIsReplaced) {
  const TlsFiles files = authority_.issue_files(identity_);
  EXPECT_EQ(test::get_file_mode(files.key), 0600);
  ASSERT_OK_AND_ASSIGN(const Credentials original, load_credentials(files.certificate, files.key));
  const std::string new_path = files.key + ".new";
  EXPECT_ERROR(save_credentials(issuer_, new_path, files.key), ErrorCode::kAlreadyExists);
  EXPECT_ERROR(save_credentials(issuer_, files.certificate, new_path), ErrorCode::kAlreadyExists);
  EXPECT_ERROR(read_pem_file(new_path), ErrorCode::kNotFound);
  EXPECT_EQ(test::require_success(read_pem_file(files.key)), original.key_pem);
  EXPECT_EQ(test::require_success(read_pem_file(files.certificate)), original.certificate_pem);
}

TEST_F(CertificateAuthorityTest, ContextErrorsNameTheFile) {
  const auto [ca, certificate, key] = authority_.issue_files(identity_);
  const std::string other_key = authority_.issue_files({Role::kHost, "host-1"}).key;
  const std::string missing_path = ca + ".missing";
  expect_error_message(TlsContext::load({missing_path, certificate, key}), ErrorCode::kNotFound,
                       missing_path);
  expect_error_message(TlsContext::load({ca, key, certificate}), ErrorCode::kInvalidArgument, key);
  expect_error_message(TlsContext::load({ca, certificate, other_key}), ErrorCode::kInvalidArgument,
                       other_key);
}

}  // namespace
}  // namespace handoff::security
