#pragma once

#include <openssl/ssl.h>

#include <optional>
#include <string>

#include "base/memory/buffer.h"
#include "base/security/openssl_support.h"
#include "base/security/tls_context.h"
#include "base/security/traffic_key.h"

namespace handoff::security {

// What a connection keeps of its handshake.
struct TlsSession {
  PeerIdentity peer_identity;
  std::unique_ptr<TrafficKey> send_key;
  std::unique_ptr<TrafficKey> receive_key;
};

// OpenSSL's handshake of one connection, without I/O: the caller transfers the records.
class TlsHandshake {
 public:
  // The server's side.
  explicit TlsHandshake(TlsContext context);
  // The client's side. It resumes the session of the last ticket from server_address, if there is one.
  TlsHandshake(TlsContext context, std::string server_address);
  TlsHandshake(const TlsHandshake&) = delete;
  TlsHandshake& operator=(const TlsHandshake&) = delete;

  // The key log callback of the context, which is how OpenSSL exports the traffic secrets.
  static void store_secret(const SSL* ssl, const char* key_log_line);

  bool is_server() const { return SSL_is_server(ssl_.get()) == 1; }

  // Returns the number of bytes consumed, which excludes only those after the end of the handshake.
  Result<size_t> process_input(std::span<const std::byte> input);
  // Returns the records to send, which may be none.
  Buffer take_output();
  // Has a value once the handshake is complete.
  std::optional<TlsSession>& get_session() { return session_; }
  // Stores the ticket in `record`, the first that the server sent after the handshake.
  void store_ticket(std::span<const std::byte> record);

 private:
  void write_input(std::span<const std::byte> input);
  Result<> advance_handshake();
  Result<> create_session();

  std::shared_ptr<TlsCredentials> credentials_;
  std::string server_address_;
  OpenSslPointer<SSL, SSL_free> ssl_;
  std::unique_ptr<TrafficKey> client_key_;
  std::unique_ptr<TrafficKey> server_key_;
  std::optional<TlsSession> session_;
};

}  // namespace handoff::security
