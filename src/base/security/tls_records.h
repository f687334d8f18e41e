#pragma once

// The TLS 1.3 record protocol after the handshake (RFC 8446, section 5), without I/O.

#include <functional>
#include <optional>

#include "base/common/result.h"
#include "base/memory/buffer.h"
#include "base/security/traffic_key.h"

namespace handoff::security {

// Where the cipher writes. Its stores stall on memory that a device or another core has cached, and those of
// memcpy do not, so only guest memory is faster without the copy. See journal/decisions/relay-copies.md.
enum class CipherOutput : uint8_t { kCopied, kDirect };

class RecordEncoder {
 public:
  explicit RecordEncoder(std::unique_ptr<TrafficKey> key) : key_(std::move(key)) {}

  // Returns the concatenation of `fragments` in the smallest number of records.
  Buffer encode_records(std::span<const TrafficKey::Bytes> fragments, bool is_key_update_requested = false,
                        const std::function<Buffer(size_t)>& allocate_output = Buffer::allocate,
                        CipherOutput mode = CipherOutput::kCopied);

 private:
  // Encrypts record_fragments_ and clears it. Returns the end of the record.
  std::byte* write_record(uint8_t content_type, size_t content_size, std::byte* output, CipherOutput mode);

  std::unique_ptr<TrafficKey> key_;
  std::vector<TrafficKey::Bytes> record_fragments_;
};

// Accepts application data, a KeyUpdate, and on a client a ticket as the first record. Any other record ends
// the stream.
class RecordDecoder {
 public:
  // Gets the encrypted record. Null on a server.
  using TicketHandler = std::function<void(std::span<const std::byte> record)>;

  // `input` is the ciphertext that arrived together with the end of the handshake.
  RecordDecoder(std::unique_ptr<TrafficKey> key, Buffer input, TicketHandler handle_ticket = {});

  // Fills as much of `destination` as the input allows. Returns 0 if it needs
  // input. An error is permanent, and is returned after the plaintext that preceded it.
  Result<size_t> decode_records(std::span<std::byte> destination, CipherOutput mode = CipherOutput::kCopied);

  // Returns the space to receive ciphertext into. Precondition: decode_records has just returned 0.
  Buffer prepare_input();
  // Adopts the first `size` bytes of that space.
  void commit_input(size_t size);
  // Returns whether the peer has requested a KeyUpdate since the last call.
  bool take_key_update_request() { return std::exchange(is_key_update_requested_, false); }

 private:
  // Returns the size of the first buffered record, or of a header while that is incomplete.
  size_t get_required_size() const;
  // Decrypts `record` into `space`, or in place if it does not fit. Returns its application data.
  Result<std::span<std::byte>> decode_record(std::span<std::byte> record, std::span<std::byte> space);

  std::unique_ptr<TrafficKey> key_;
  // Null after the first record.
  TicketHandler handle_ticket_;
  // buffer_[begin_, end_) is ciphertext.
  Buffer buffer_;
  size_t begin_ = 0;
  size_t end_ = 0;
  // The size of buffer_ that suits the recent traffic.
  size_t target_capacity_;
  // The undelivered part of the last decrypted record.
  std::span<std::byte> plaintext_;
  bool is_key_update_requested_ = false;
  std::optional<Error> error_;
};

}  // namespace handoff::security
