#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "base/common/result.h"

namespace handoff::security {

// The TLS_AES_128_GCM_SHA256 key of one direction of a connection, and its record sequence number (RFC 8446,
// sections 5.3 and 7.3). OpenSSL derives the key. The cipher is that of Intel's multi-buffer library, which
// is four times faster than OpenSSL 3.0's; journal/decisions/tls-record-layer.md has the measurements.
class TrafficKey {
 public:
  using Secret = std::array<unsigned char, 32>;
  using Bytes = std::span<const std::byte>;

  static constexpr size_t kTagSize = 16;

  // Fails if this processor lacks an instruction that the cipher needs.
  static Result<> check_processor_support();

  // Precondition: check_processor_support() succeeds.
  explicit TrafficKey(const Secret& secret);
  ~TrafficKey();

  // Replaces the key with its successor, after a KeyUpdate message.
  void update_key();
  // The number of records that the current key has protected.
  uint64_t get_record_count() const;
  // Accounts for records that OpenSSL has protected with this key.
  void skip_records(uint64_t count);

  // Writes the ciphertext of the concatenated `fragments` and then the tag to `output`.
  void encrypt_record(Bytes header, std::span<const Bytes> fragments, std::byte* output);
  // Decrypts `body`, the ciphertext and the tag, to `output`, which may be its start. Returns false if the
  // record is not authentic, in which case the result must not be used. Precondition: body.size() >=
  // kTagSize.
  [[nodiscard]] bool decrypt_record(Bytes header, std::span<std::byte> body, std::byte* output);

 private:
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace handoff::security
