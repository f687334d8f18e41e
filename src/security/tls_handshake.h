#pragma once

#include <openssl/ssl.h>

#include <optional>

#include "common/buffer.h"
#include "security/openssl_support.h"
#include "security/tls_context.h"
#include "security/traffic_key.h"

namespace handoff::security {

enum class TlsSide { kClient, kServer };

// What a connection keeps of its handshake. Neither key has protected a record yet.
struct TlsSession {
  PeerIdentity peer_identity;
  std::unique_ptr<TrafficKey> send_key;
  std::unique_ptr<TrafficKey> receive_key;
};

// OpenSSL's handshake of one connection, without I/O: the caller transfers the records.
class TlsHandshake {
 public:
  TlsHandshake(const TlsContext& context, TlsSide side);
  TlsHandshake(const TlsHandshake&) = delete;
  TlsHandshake& operator=(const TlsHandshake&) = delete;

  // The key log callback of the context, which is how OpenSSL exports the traffic secrets.
  static void store_secret(const SSL* ssl, const char* key_log_line);

  // Returns the number of bytes consumed, which excludes only those after the end of the handshake.
  Result<size_t> process_input(std::span<const std::byte> input);
  // Returns the records to send, which may be none.
  Buffer take_output();
  // Has a value once the handshake is complete.
  std::optional<TlsSession>& get_session() { return session_; }

 private:
  Result<> create_session();

  OpenSslPointer<SSL, SSL_free> ssl_;
  std::unique_ptr<TrafficKey> client_key_;
  std::unique_ptr<TrafficKey> server_key_;
  std::optional<TlsSession> session_;
};

}  // namespace handoff::security
