#include "base/security/tls_records.h"

#include <openssl/ssl.h>

#include <algorithm>
#include <boost/endian/arithmetic.hpp>
#include <cstring>

#include "base/common/sizes.h"

namespace handoff::security {
namespace {

struct RecordHeader {
  uint8_t outer_type = SSL3_RT_APPLICATION_DATA;
  boost::endian::big_uint16_t legacy_version = TLS1_2_VERSION;
  boost::endian::big_uint16_t body_size = 0;
};
static_assert(sizeof(RecordHeader) == SSL3_RT_HEADER_LENGTH);

constexpr size_t kMaxContentSize = SSL3_RT_MAX_PLAIN_LENGTH;
// The content type and the tag.
constexpr size_t kTrailerSize = 1 + TrafficKey::kTagSize;
constexpr size_t kRecordOverhead = sizeof(RecordHeader) + kTrailerSize;
// One AES-GCM key may protect about 2^24 records.
constexpr uint64_t kRecordsPerKey = 1 << 16;
constexpr std::array<uint8_t, 5> kKeyUpdateMessage{SSL3_MT_KEY_UPDATE, 0, 0, 1, SSL_KEY_UPDATE_NOT_REQUESTED};
constexpr std::array<uint8_t, 5> kKeyUpdateRequest{SSL3_MT_KEY_UPDATE, 0, 0, 1, SSL_KEY_UPDATE_REQUESTED};

// The receive buffer doubles whenever a read fills it, and shrinks while reads use under a quarter of it.
constexpr size_t kMinReceiveCapacity = 2 * kKiB;
constexpr size_t kMaxReceiveCapacity = 256 * kKiB;

RecordHeader read_header(const std::byte* bytes) {
  RecordHeader header;
  std::memcpy(&header, bytes, sizeof(header));
  return header;
}

bool is_valid(const RecordHeader& header) {
  return header.outer_type == SSL3_RT_APPLICATION_DATA && header.body_size >= kTrailerSize &&
         header.body_size <= kMaxContentSize + kTrailerSize;
}

Failure make_record_error(std::string_view cause) {
  return make_error(ErrorCode::kUnavailable, "TLS connection ended: {}", cause);
}

}  // namespace

Buffer RecordEncoder::encode_records(std::span<const TrafficKey::Bytes> fragments,
                                     bool is_key_update_requested,
                                     const std::function<Buffer(size_t)>& allocate_output,
                                     CipherOutput mode) {
  size_t remaining_size = 0;
  for (const TrafficKey::Bytes fragment : fragments) {
    remaining_size += fragment.size();
  }
  const bool needs_key_update = is_key_update_requested || key_->get_record_count() >= kRecordsPerKey;
  const size_t record_count = align_up(remaining_size, kMaxContentSize) / kMaxContentSize;
  Buffer records = allocate_output(remaining_size + record_count * kRecordOverhead +
                                   (needs_key_update ? kKeyUpdateMessage.size() + kRecordOverhead : 0));
  std::byte* output = records.data();
  if (needs_key_update) {
    record_fragments_.push_back(std::as_bytes(std::span(kKeyUpdateMessage)));
    output = write_record(SSL3_RT_HANDSHAKE, kKeyUpdateMessage.size(), output, mode);
    key_->update_key();
  }
  size_t content_size = 0;
  for (TrafficKey::Bytes fragment : fragments) {
    while (!fragment.empty()) {
      const size_t size = std::min(fragment.size(), kMaxContentSize - content_size);
      record_fragments_.push_back(fragment.first(size));
      fragment = fragment.subspan(size);
      content_size += size;
      remaining_size -= size;
      if (content_size == kMaxContentSize || remaining_size == 0) {
        output = write_record(SSL3_RT_APPLICATION_DATA, std::exchange(content_size, 0), output, mode);
      }
    }
  }
  return records;
}

std::byte* RecordEncoder::write_record(uint8_t content_type, size_t content_size, std::byte* output,
                                       CipherOutput mode) {
  const RecordHeader header{.body_size = content_size + kTrailerSize};
  std::memcpy(output, &header, sizeof(header));
  record_fragments_.push_back(std::as_bytes(std::span(&content_type, 1)));
  if (mode == CipherOutput::kDirect) {
    key_->encrypt_record({output, sizeof(header)}, record_fragments_, output + sizeof(header));
  } else {
    alignas(64) std::array<std::byte, kMaxContentSize + kTrailerSize> body;
    key_->encrypt_record({output, sizeof(header)}, record_fragments_, body.data());
    std::memcpy(output + sizeof(header), body.data(), header.body_size);
  }
  record_fragments_.clear();
  return output + content_size + kRecordOverhead;
}

RecordDecoder::RecordDecoder(std::unique_ptr<TrafficKey> key, Buffer input, TicketHandler handle_ticket)
    : key_(std::move(key)),
      handle_ticket_(std::move(handle_ticket)),
      buffer_(std::move(input)),
      end_(buffer_.size()),
      target_capacity_(kMinReceiveCapacity) {}

Result<size_t> RecordDecoder::decode_records(std::span<std::byte> destination, CipherOutput mode) {
  size_t filled_size = 0;
  while (filled_size < destination.size() && !error_) {
    const std::span<std::byte> space = destination.subspan(filled_size);
    if (plaintext_.empty()) {
      const size_t record_size = get_required_size();
      if (end_ - begin_ < record_size) {
        break;
      }
      auto content = decode_record(buffer_.as_span().subspan(begin_, record_size),
                                   mode == CipherOutput::kDirect ? space : space.first(0));
      begin_ += record_size;
      if (!content) {
        error_ = std::move(content.error());
        break;
      }
      plaintext_ = *content;
    }
    const size_t size = std::min(plaintext_.size(), space.size());
    if (plaintext_.data() != space.data()) {
      std::copy_n(plaintext_.data(), size, space.data());
    }
    plaintext_ = plaintext_.subspan(size);
    filled_size += size;
  }
  if (filled_size == 0 && error_) {
    return Failure(*error_);
  }
  return filled_size;
}

// An invalid header counts as a whole record, which decode_record rejects.
size_t RecordDecoder::get_required_size() const {
  if (end_ - begin_ < sizeof(RecordHeader)) {
    return sizeof(RecordHeader);
  }
  const RecordHeader header = read_header(buffer_.data() + begin_);
  return sizeof(header) + (is_valid(header) ? header.body_size.value() : 0);
}

Result<std::span<std::byte>> RecordDecoder::decode_record(std::span<std::byte> record,
                                                          std::span<std::byte> space) {
  if (const RecordHeader header = read_header(record.data()); !is_valid(header)) {
    return make_record_error(
        fmt::format("invalid record header: type={} length={}", header.outer_type, header.body_size.value()));
  }
  const TicketHandler handle_ticket = std::exchange(handle_ticket_, nullptr);
  const Buffer encrypted_record = handle_ticket ? Buffer::copy_from(record) : Buffer();
  const std::span<std::byte> body = record.subspan(sizeof(RecordHeader));
  const size_t content_size = body.size() - TrafficKey::kTagSize;
  std::span<std::byte> content = (space.size() >= content_size ? space : body).first(content_size);
  if (!key_->decrypt_record(record.first(sizeof(RecordHeader)), body, content.data())) {
    // No unauthenticated byte stays in the caller's memory.
    std::ranges::fill(content, std::byte{0});
    return make_record_error("bad record mac");
  }
  // Zeros may follow the content type.
  int content_type = 0;
  for (; content_type == 0 && !content.empty(); content = content.first(content.size() - 1)) {
    content_type = std::to_integer<int>(content.back());
  }
  if (content_type == SSL3_RT_APPLICATION_DATA) {
    return content;
  }
  const bool is_request = std::ranges::equal(content, std::as_bytes(std::span(kKeyUpdateRequest)));
  if (content_type == SSL3_RT_HANDSHAKE &&
      (is_request || std::ranges::equal(content, std::as_bytes(std::span(kKeyUpdateMessage))))) {
    is_key_update_requested_ |= is_request;
    key_->update_key();
    return {};
  }
  if (content_type == SSL3_RT_HANDSHAKE && handle_ticket && !content.empty() &&
      content.front() == std::byte{SSL3_MT_NEWSESSION_TICKET}) {
    handle_ticket(encrypted_record.as_span());
    return {};
  }
  if (content_type == SSL3_RT_ALERT && content.size() == 2) {
    return make_record_error(
        fmt::format("alert from the peer: {}", SSL_alert_desc_string_long(std::to_integer<int>(content[1]))));
  }
  return make_record_error(fmt::format("unexpected record: type={} length={}", content_type, content.size()));
}

Buffer RecordDecoder::prepare_input() {
  const size_t buffered_size = end_ - begin_;
  const size_t capacity = std::max(target_capacity_, get_required_size());
  const bool is_reusable = buffer_.size() >= capacity && buffer_.size() <= 2 * capacity;
  const Buffer previous = std::exchange(buffer_, is_reusable ? buffer_ : Buffer::allocate(capacity));
  if (buffered_size > 0) {
    std::memmove(buffer_.data(), previous.data() + begin_, buffered_size);
  }
  begin_ = 0;
  end_ = buffered_size;
  return buffer_.slice(end_, buffer_.size() - end_);
}

void RecordDecoder::commit_input(size_t size) {
  end_ += size;
  if (end_ == buffer_.size()) {
    target_capacity_ = std::min(2 * end_, kMaxReceiveCapacity);
  } else if (end_ < target_capacity_ / 4) {
    target_capacity_ = std::max(target_capacity_ / 8 * 7, kMinReceiveCapacity);
  }
}

}  // namespace handoff::security
