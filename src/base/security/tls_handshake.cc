#include "base/security/tls_handshake.h"

#include <openssl/err.h>

#include <boost/endian/conversion.hpp>

#include "base/common/log.h"
#include "base/security/tls_credentials.h"

namespace handoff::security {
namespace {

Failure make_verification_error(long verify_result) {
  return make_error(ErrorCode::kPermissionDenied, "peer certificate rejected: {}",
                    X509_verify_cert_error_string(verify_result));
}

uint64_t count_records(BIO* output) {
  const unsigned char* bytes = nullptr;
  const long size = BIO_get_mem_data(output, &bytes);
  uint64_t count = 0;
  for (long offset = 0; offset < size; ++count) {
    offset += SSL3_RT_HEADER_LENGTH;
    offset += boost::endian::load_big_u16(bytes + offset - sizeof(uint16_t));
  }
  return count;
}

}  // namespace

TlsHandshake::TlsHandshake(TlsContext context)
    : credentials_(context.get_credentials()), ssl_(SSL_new(credentials_->context.get())) {
  BIO* input = BIO_new(BIO_s_mem());
  BIO* output = BIO_new(BIO_s_mem());
  HANDOFF_CHECK(ssl_ && input != nullptr && output != nullptr, "out of memory for a TLS handshake");
  SSL_set_bio(ssl_.get(), input, output);
  SSL_set_app_data(ssl_.get(), this);
  SSL_set_accept_state(ssl_.get());
}

TlsHandshake::TlsHandshake(TlsContext context, std::string server_address)
    : TlsHandshake(std::move(context)) {
  server_address_ = std::move(server_address);
  SSL_set_connect_state(ssl_.get());
  SSL_set_session(ssl_.get(), credentials_->tickets.find_ticket(server_address_).get());
}

// The line is "<label> <client random> <secret>", the last two in hexadecimal.
void TlsHandshake::store_secret(const SSL* ssl, const char* key_log_line) {
  auto* handshake = static_cast<TlsHandshake*>(SSL_get_app_data(ssl));
  const std::string_view line(key_log_line);
  const bool is_client_secret = line.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (handshake == nullptr || !(is_client_secret || line.starts_with("SERVER_TRAFFIC_SECRET_0 "))) {
    return;
  }
  TrafficKey::Secret secret;
  size_t size = 0;
  const int status =
      OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &size, key_log_line + line.rfind(' ') + 1, '\0');
  HANDOFF_CHECK(status == 1 && size == secret.size(), "invalid TLS traffic secret: size={}", size);
  (is_client_secret ? handshake->client_key_ : handshake->server_key_) = std::make_unique<TrafficKey>(secret);
  OPENSSL_cleanse(secret.data(), secret.size());
}

void TlsHandshake::write_input(std::span<const std::byte> input) {
  const int written_size = BIO_write(SSL_get_rbio(ssl_.get()), input.data(), static_cast<int>(input.size()));
  HANDOFF_CHECK(written_size == std::ssize(input), "out of memory for TLS input: size={}", input.size());
}

Result<size_t> TlsHandshake::process_input(std::span<const std::byte> input) {
  write_input(input);
  if (Result<> result = advance_handshake(); !result) {
    credentials_->tickets.erase_ticket(server_address_);
    return Failure(std::move(result.error()));
  }
  BIO* input_bio = SSL_get_rbio(ssl_.get());
  const size_t consumed_size = input.size() - BIO_ctrl_pending(input_bio);
  BIO_reset(input_bio);
  return consumed_size;
}

Result<> TlsHandshake::advance_handshake() {
  ERR_clear_error();
  const int result = SSL_do_handshake(ssl_.get());
  if (result == 1) {
    return create_session();
  }
  if (SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ) {
    if (SSL_session_reused(ssl_.get()) == 1) {
      // A new ticket would extend the time since the certificates were verified.
      SSL_set_num_tickets(ssl_.get(), 0);
    }
    return {};
  }
  if (!is_server() && ERR_GET_REASON(ERR_peek_error()) == SSL_R_TLSV1_ALERT_INTERNAL_ERROR) {
    return make_openssl_error(ErrorCode::kLimitExceeded,
                              "the peer is overloaded, and refused the TLS handshake");
  }
  Failure failure = make_openssl_error(ErrorCode::kProtocolError, "TLS handshake failed");
  const long verify_result = SSL_get_verify_result(ssl_.get());
  return verify_result == X509_V_OK ? failure : make_verification_error(verify_result);
}

Buffer TlsHandshake::take_output() {
  BIO* output_bio = SSL_get_wbio(ssl_.get());
  Buffer output = Buffer::allocate(BIO_ctrl_pending(output_bio));
  BIO_read(output_bio, output.data(), static_cast<int>(output.size()));
  return output;
}

Result<> TlsHandshake::create_session() {
  const X509* certificate = SSL_get0_peer_certificate(ssl_.get());
  HANDOFF_CHECK(certificate != nullptr && client_key_ && server_key_,
                "a complete TLS handshake lacks the peer certificate or a traffic secret");
  if (SSL_session_reused(ssl_.get()) == 1 && X509_cmp_current_time(X509_get0_notAfter(certificate)) <= 0) {
    return make_verification_error(X509_V_ERR_CERT_HAS_EXPIRED);
  }
  ASSIGN_OR_RETURN(PeerIdentity peer_identity, get_certificate_identity(*certificate));
  session_ = {std::move(peer_identity), std::move(client_key_), std::move(server_key_)};
  if (is_server()) {
    session_->send_key.swap(session_->receive_key);
    // The server's last output is its ticket, which OpenSSL has encrypted with the same key.
    session_->send_key->skip_records(count_records(SSL_get_wbio(ssl_.get())));
  }
  // Otherwise OpenSSL would consider the connection failed, and invalidate its ticket.
  SSL_set_shutdown(ssl_.get(), SSL_SENT_SHUTDOWN);
  return {};
}

void TlsHandshake::store_ticket(std::span<const std::byte> record) {
  write_input(record);
  SSL_set_shutdown(ssl_.get(), 0);
  char unused_byte = 0;
  const int result = SSL_read(ssl_.get(), &unused_byte, 1);
  if (SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ) {
    credentials_->tickets.store_ticket(server_address_,
                                       TicketPointer(SSL_SESSION_dup(SSL_get0_session(ssl_.get()))));
  }
  ERR_clear_error();
}

}  // namespace handoff::security
