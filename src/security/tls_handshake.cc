#include "security/tls_handshake.h"

#include <openssl/err.h>

#include "common/log.h"

namespace handoff::security {

TlsHandshake::TlsHandshake(const TlsContext& context, TlsSide side)
    : ssl_(SSL_new(context.get_native_handle())) {
  BIO* input = BIO_new(BIO_s_mem());
  BIO* output = BIO_new(BIO_s_mem());
  HANDOFF_CHECK(ssl_ && input != nullptr && output != nullptr, "out of memory for a TLS handshake");
  SSL_set_bio(ssl_.get(), input, output);
  SSL_set_app_data(ssl_.get(), this);
  if (side == TlsSide::kClient) {
    SSL_set_connect_state(ssl_.get());
  } else {
    SSL_set_accept_state(ssl_.get());
  }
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

Result<size_t> TlsHandshake::process_input(std::span<const std::byte> input) {
  BIO* input_bio = SSL_get_rbio(ssl_.get());
  HANDOFF_CHECK(BIO_write(input_bio, input.data(), static_cast<int>(input.size())) == std::ssize(input),
                "out of memory for TLS input: size={}", input.size());
  ERR_clear_error();
  const int result = SSL_do_handshake(ssl_.get());
  if (result == 1) {
    RETURN_IF_ERROR(create_session());
  } else if (SSL_get_error(ssl_.get(), result) != SSL_ERROR_WANT_READ) {
    Failure failure = make_openssl_error(ErrorCode::kProtocolError, "TLS handshake failed");
    if (const long verify_result = SSL_get_verify_result(ssl_.get()); verify_result != X509_V_OK) {
      return make_error(ErrorCode::kPermissionDenied, "peer certificate rejected: {}",
                        X509_verify_cert_error_string(verify_result));
    }
    return failure;
  }
  return input.size() - BIO_ctrl_pending(input_bio);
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
  ASSIGN_OR_RETURN(PeerIdentity peer_identity, get_certificate_identity(*certificate));
  session_ = {std::move(peer_identity), std::move(client_key_), std::move(server_key_)};
  if (SSL_is_server(ssl_.get()) == 1) {
    session_->send_key.swap(session_->receive_key);
  }
  return {};
}

}  // namespace handoff::security
