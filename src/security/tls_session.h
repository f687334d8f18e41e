#pragma once

#include <openssl/ssl.h>

#include <optional>
#include <span>
#include <string>

#include "common/buffer.h"
#include "security/openssl_support.h"
#include "security/tls_context.h"

namespace handoff::security {

enum class TlsSide { kClient, kServer };

// The state of one TLS connection, without I/O: the caller transfers the ciphertext.
class TlsSession {
 public:
  TlsSession(const TlsContext& context, TlsSide side);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // Precondition: the last call of advance_handshake or decrypt asked for input.
  void set_input(Buffer ciphertext);
  // Returns the ciphertext to send, which may be empty.
  Buffer take_output();

  // Returns true when the handshake is complete, and false if it needs input.
  Result<bool> advance_handshake();
  // Precondition: the handshake is complete.
  Result<PeerIdentity> get_peer_identity() const;

  // Fills as much of `destination` as the input allows. Returns 0 if it needs input.
  Result<size_t> decrypt(std::span<std::byte> destination);
  // Appends the concatenation of `fragments` to the output, in the smallest number of records.
  Result<> encrypt(std::span<const std::span<const std::byte>> fragments);

 private:
  static const BIO_METHOD* get_bio_method();
  static int read_input(BIO* bio, char* data, size_t capacity, size_t* read_size);
  static int write_output(BIO* bio, const char* data, size_t size, size_t* written_size);

  Result<> encrypt_record(std::span<const std::byte> plaintext);

  Buffer input_;
  size_t input_offset_ = 0;
  std::string output_;
  uint64_t sent_record_count_ = 0;
  // Returned after the plaintext that preceded the error.
  std::optional<Error> read_error_;
  OpenSslPointer<SSL, SSL_free> ssl_;
};

}  // namespace handoff::security
