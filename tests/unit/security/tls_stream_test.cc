#include "base/security/tls_stream.h"

#include <openssl/ssl.h>

#include "base/security/ticket_cache.h"
#include "base/security/tls_credentials.h"
#include "tests/support/test_authority.h"
#include "tests/unit/uring/shard_fixture.h"

namespace handoff::security {
namespace {

using test::expect_error_message;
using test::require_success;

struct Handshake {
  Result<std::unique_ptr<Stream>> client;
  Result<std::unique_ptr<Stream>> server;
  // Valid while `client` has a value.
  Stream& client_transport;
};

class TlsStreamTest : public test::ShardFixture {
 protected:
  Task<Handshake> perform_handshake(PeerIdentity expected_server = {Role::kStorage, ""}) {
    const auto listener = require_success(get_network().listen(test::kEphemeralAddress));
    auto transport = require_success(co_await get_network().connect(listener->get_address()));
    Stream& client_transport = *transport;
    std::vector<Task<Result<std::unique_ptr<Stream>>>> sides;
    const StepRunner run_step = [](std::function<void()> step) -> Task<> { co_return step(); };
    sides.push_back(
        connect_tls(client_context_, std::move(transport), {"server", 0, expected_server}, run_step));
    sides.push_back(accept_tls(server_context_, require_success(co_await listener->accept()), run_step));
    auto results = co_await collect_results(std::move(sides));
    co_return {std::move(results[0]), std::move(results[1]), client_transport};
  }

  // Connects and exchanges data in both directions, which delivers the server's ticket.
  Task<> connect_and_transfer() {
    const Handshake handshake = co_await perform_handshake({Role::kStorage, "storage-0"});
    CO_ASSERT_TRUE(handshake.client && handshake.server);
    EXPECT_THAT((*handshake.server)->get_peer_identity(),
                testing::Optional(testing::FieldsAre(Role::kHost, "host-0")));
    EXPECT_OK(
        co_await test::check_transfer(**handshake.server, **handshake.client, {Buffer::copy_from("a")}));
    EXPECT_OK(
        co_await test::check_transfer(**handshake.client, **handshake.server, {Buffer::copy_from("b")}));
  }

  long get_resumption_count() const {
    return SSL_CTX_sess_hits(server_context_.get_credentials()->context.get());
  }

  // The context trusts authority_, but its certificate comes from another authority.
  TlsContext create_untrusted_context() const {
    const test::TestAuthority other_authority;
    TlsFiles files = other_authority.issue_files({Role::kStorage, "storage-0"});
    files.ca = server_files_.ca;
    return require_success(TlsContext::load(files));
  }

  const test::TestAuthority authority_;
  const TlsFiles server_files_ = authority_.issue_files({Role::kStorage, "storage-0"});
  TlsContext server_context_ = require_success(TlsContext::load(server_files_));
  TlsContext client_context_ =
      require_success(TlsContext::load(authority_.issue_files({Role::kHost, "host-0"})));
};

TEST_F(TlsStreamTest, BothSidesGetThePeerIdentity) {
  run_task([&]() -> Task<> {
    const Handshake handshake = co_await perform_handshake({Role::kStorage, "storage-0"});
    CO_ASSERT_OK(handshake.client);
    CO_ASSERT_OK(handshake.server);
    EXPECT_THAT((*handshake.client)->get_peer_identity(),
                testing::Optional(testing::FieldsAre(Role::kStorage, "storage-0")));
    EXPECT_THAT((*handshake.server)->get_peer_identity(),
                testing::Optional(testing::FieldsAre(Role::kHost, "host-0")));
  });
}

TEST_F(TlsStreamTest, ClientRejectsAnUnexpectedRoleOrName) {
  run_task([&]() -> Task<> {
    expect_error_message((co_await perform_handshake({Role::kController, ""})).client,
                         ErrorCode::kPermissionDenied, "expected_role=controller");
    expect_error_message((co_await perform_handshake({Role::kStorage, "storage-1"})).client,
                         ErrorCode::kPermissionDenied, "expected_name=storage-1");
  });
}

TEST_F(TlsStreamTest, ClientRejectsAServerOfAnotherAuthority) {
  server_context_ = create_untrusted_context();
  run_task(
      [&]() -> Task<> { EXPECT_ERROR((co_await perform_handshake()).client, ErrorCode::kPermissionDenied); });
}

TEST_F(TlsStreamTest, ServerRejectsAClientOfAnotherAuthority) {
  client_context_ = create_untrusted_context();
  run_task([&]() -> Task<> {
    const Handshake handshake = co_await perform_handshake();
    EXPECT_ERROR(handshake.server, ErrorCode::kPermissionDenied);
    CO_ASSERT_OK(handshake.client);
    expect_error_message(co_await (*handshake.client)->read_some(Buffer::allocate(1)),
                         ErrorCode::kUnavailable, "alert");
  });
}

TEST_F(TlsStreamTest, ServerRejectsAClientWithoutACertificate) {
  // The client's EC key matches no allowed signature algorithm, so it sends no certificate.
  ASSERT_EQ(SSL_CTX_set1_client_sigalgs_list(client_context_.get_credentials()->context.get(), "ed25519"), 1);
  run_task([&]() -> Task<> {
    expect_error_message((co_await perform_handshake()).server, ErrorCode::kProtocolError,
                         "did not return a certificate");
  });
}

TEST_F(TlsStreamTest, ServerRejectsAnExpiredCertificate) {
  const auto verification_time = std::chrono::system_clock::now() + CertificateRequest().validity + 24h;
  X509_VERIFY_PARAM_set_time(SSL_CTX_get0_param(server_context_.get_credentials()->context.get()),
                             std::chrono::system_clock::to_time_t(verification_time));
  run_task([&]() -> Task<> {
    expect_error_message((co_await perform_handshake()).server, ErrorCode::kPermissionDenied, "expired");
  });
}

TEST_F(TlsStreamTest, ResumesASessionRepeatedlyWithoutIssuingAnotherTicket) {
  run_task([&]() -> Task<> {
    for (int index = 0; index < 4; ++index) {
      co_await connect_and_transfer();
      EXPECT_EQ(get_resumption_count(), index);
    }
    EXPECT_EQ(SSL_CTX_sess_number(server_context_.get_credentials()->context.get()), 1);
    expect_error_message((co_await perform_handshake({Role::kStorage, "storage-1"})).client,
                         ErrorCode::kPermissionDenied, "expected_name=storage-1");
  });
}

TEST_F(TlsStreamTest, VerifiesAnotherServerAtTheAddressOfATicket) {
  run_task([&]() -> Task<> {
    co_await connect_and_transfer();
    server_context_ = require_success(TlsContext::load(server_files_));
    co_await connect_and_transfer();
    co_await connect_and_transfer();
    EXPECT_EQ(get_resumption_count(), 1);
    server_context_ = create_untrusted_context();
    EXPECT_ERROR((co_await perform_handshake()).client, ErrorCode::kPermissionDenied);
  });
}

TEST_F(TlsStreamTest, ATicketDoesNotOutliveTheCertificate) {
  run_task([&]() -> Task<> {
    co_await connect_and_transfer();
    // The ticket shares the decoded certificate with its copies.
    X509* certificate =
        SSL_SESSION_get0_peer(client_context_.get_credentials()->tickets.find_ticket("server").get());
    CO_ASSERT_TRUE(X509_gmtime_adj(X509_getm_notAfter(certificate), -1) != nullptr);
    expect_error_message((co_await perform_handshake()).client, ErrorCode::kPermissionDenied, "expired");
    EXPECT_EQ(client_context_.get_credentials()->tickets.find_ticket("server"), nullptr);
  });
}

TEST_F(TlsStreamTest, ConnectsToAServerThatIssuesNoTickets) {
  SSL_CTX_set_num_tickets(server_context_.get_credentials()->context.get(), 0);
  run_task([&] { return connect_and_transfer(); });
}

TEST_F(TlsStreamTest, CorruptRecordEndsTheStreamAfterTheValidData) {
  run_task([&]() -> Task<> {
    const Handshake handshake = co_await perform_handshake();
    CO_ASSERT_TRUE(handshake.client && handshake.server);
    CO_ASSERT_OK(co_await (*handshake.client)->write_all({Buffer::copy_from("valid")}));
    const Buffer record_header = Buffer::copy_from(std::string_view("\x17\x03\x03\x00\x20", 5));
    CO_ASSERT_OK(
        co_await handshake.client_transport.write_all({record_header, test::make_random_buffer(32)}));
    StreamReader reader(**handshake.server);
    EXPECT_EQ(require_success(co_await reader.read_exact(5)).as_string_view(), "valid");
    expect_error_message(co_await reader.read_exact(1), ErrorCode::kUnavailable, "bad record mac");
  });
}

}  // namespace
}  // namespace handoff::security
