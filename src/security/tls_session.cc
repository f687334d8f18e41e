#include "security/tls_session.h"

#include <openssl/err.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "common/log.h"

namespace handoff::security {
namespace {

constexpr size_t kRecordSize = SSL3_RT_MAX_PLAIN_LENGTH;
// The header, the content type and the authentication tag.
constexpr size_t kRecordOverhead = SSL3_RT_HEADER_LENGTH + 1 + EVP_GCM_TLS_TAG_LEN;
// One AES-GCM key may protect about 2^24 records, and OpenSSL 3.0 never replaces it by itself.
constexpr uint64_t kRecordsPerKey = 1 << 16;

}  // namespace

TlsSession::TlsSession(const TlsContext& context, TlsSide side) : ssl_(SSL_new(context.get_native_handle())) {
  BIO* bio = BIO_new(get_bio_method());
  HANDOFF_CHECK(ssl_ && bio != nullptr, "out of memory for a TLS session");
  BIO_set_data(bio, this);
  SSL_set_bio(ssl_.get(), bio, bio);
  if (side == TlsSide::kClient) {
    SSL_set_connect_state(ssl_.get());
  } else {
    SSL_set_accept_state(ssl_.get());
  }
}

void TlsSession::set_input(Buffer ciphertext) {
  HANDOFF_CHECK(input_offset_ == input_.size(), "input_offset={} input_size={}", input_offset_,
                input_.size());
  input_ = std::move(ciphertext);
  input_offset_ = 0;
}

Buffer TlsSession::take_output() {
  const auto owner = std::make_shared<std::string>(std::exchange(output_, {}));
  return {owner, std::as_writable_bytes(std::span(*owner))};
}

Result<bool> TlsSession::advance_handshake() {
  ERR_clear_error();
  const int result = SSL_do_handshake(ssl_.get());
  if (result == 1 || SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ) {
    return result == 1;
  }
  Failure failure = make_openssl_error(ErrorCode::kProtocolError, "TLS handshake failed");
  if (const long verify_result = SSL_get_verify_result(ssl_.get()); verify_result != X509_V_OK) {
    return make_error(ErrorCode::kPermissionDenied, "peer certificate rejected: {}",
                      X509_verify_cert_error_string(verify_result));
  }
  return failure;
}

Result<PeerIdentity> TlsSession::get_peer_identity() const {
  const X509* certificate = SSL_get0_peer_certificate(ssl_.get());
  HANDOFF_CHECK(certificate != nullptr, "the TLS handshake is not complete");
  return get_certificate_identity(*certificate);
}

Result<size_t> TlsSession::decrypt(std::span<std::byte> destination) {
  size_t total_size = 0;
  while (!read_error_ && total_size < destination.size() &&
         (input_offset_ < input_.size() || SSL_pending(ssl_.get()) > 0)) {
    size_t size = 0;
    if (SSL_read_ex(ssl_.get(), destination.data() + total_size, destination.size() - total_size, &size) ==
        1) {
      total_size += size;
    } else if (!SSL_want_read(ssl_.get()) || input_offset_ < input_.size()) {
      read_error_ = make_openssl_error(ErrorCode::kUnavailable, "TLS connection ended").value();
    }
  }
  if (total_size == 0 && read_error_) {
    return Failure(*read_error_);
  }
  return total_size;
}

Result<> TlsSession::encrypt(std::span<const std::span<const std::byte>> fragments) {
  size_t remaining_size = 0;
  for (const std::span<const std::byte> fragment : fragments) {
    remaining_size += fragment.size();
  }
  // The three additional overheads cover a partial record and a key update.
  output_.reserve(output_.size() + remaining_size + (remaining_size / kRecordSize + 3) * kRecordOverhead);

  // Only a record that spans several fragments is assembled here.
  std::array<std::byte, kRecordSize> record;
  size_t assembled_size = 0;
  for (std::span<const std::byte> fragment : fragments) {
    while (!fragment.empty()) {
      const size_t record_size = std::min(remaining_size, kRecordSize);
      const auto part = fragment.first(std::min(fragment.size(), record_size - assembled_size));
      fragment = fragment.subspan(part.size());
      const bool is_whole_record = part.size() == record_size;
      if (!is_whole_record) {
        std::memcpy(record.data() + assembled_size, part.data(), part.size());
      }
      assembled_size += part.size();
      if (assembled_size == record_size) {
        RETURN_IF_ERROR(encrypt_record(is_whole_record ? part : std::span(record).first(record_size)));
        remaining_size -= std::exchange(assembled_size, 0);
      }
    }
  }
  return {};
}

Result<> TlsSession::encrypt_record(std::span<const std::byte> plaintext) {
  if (++sent_record_count_ % kRecordsPerKey == 0 &&
      SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1) {
    return make_openssl_error(ErrorCode::kUnavailable, "TLS key update failed");
  }
  size_t written_size = 0;
  if (SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &written_size) != 1) {
    return make_openssl_error(ErrorCode::kUnavailable, "TLS write failed");
  }
  return {};
}

// Unlike a memory BIO, this one uses the socket's buffers directly, which saves a copy in each direction.
const BIO_METHOD* TlsSession::get_bio_method() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "handoff");
    HANDOFF_CHECK(method != nullptr, "out of memory for a BIO method");
    BIO_meth_set_read_ex(method, read_input);
    BIO_meth_set_write_ex(method, write_output);
    BIO_meth_set_ctrl(method,
                      [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return method;
  }();
  return kMethod;
}

int TlsSession::read_input(BIO* bio, char* data, size_t capacity, size_t* read_size) {
  auto& session = *static_cast<TlsSession*>(BIO_get_data(bio));
  *read_size = session.input_.as_string_view().copy(data, capacity, session.input_offset_);
  session.input_offset_ += *read_size;
  BIO_clear_retry_flags(bio);
  if (*read_size == 0) {
    BIO_set_retry_read(bio);
    return 0;
  }
  return 1;
}

int TlsSession::write_output(BIO* bio, const char* data, size_t size, size_t* written_size) {
  static_cast<TlsSession*>(BIO_get_data(bio))->output_.append(data, size);
  *written_size = size;
  return 1;
}

}  // namespace handoff::security
