#include "base/rpc/frame.h"

#include <boost/endian/arithmetic.hpp>
#include <cstring>

#include "base/memory/checksum.h"
#include "base/rpc/method.h"

namespace handoff::rpc {
namespace {

constexpr uint32_t kMagic = 0x43505248;  // "HRPC"
constexpr uint8_t kVersion = 1;
constexpr size_t kMaxErrorMessageSize = 16 * kKiB;

struct WireHeader {
  boost::endian::little_uint32_t magic;
  uint8_t version;
  FrameKind kind;
  boost::endian::little_uint16_t code;
  boost::endian::little_uint64_t call_id;
  boost::endian::little_uint32_t message_size;
  boost::endian::little_uint32_t payload_size;
  boost::endian::little_uint32_t message_crc;
  // Separate from message_crc, so that the sizes are verified before they are used.
  boost::endian::little_uint32_t header_crc;
};
static_assert(sizeof(WireHeader) == kFrameHeaderSize);

uint32_t compute_header_crc(const WireHeader& header) {
  return compute_crc32c(std::as_bytes(std::span(&header, 1)).first(offsetof(WireHeader, header_crc)));
}

Result<> check_crc(std::string_view part, uint32_t received_crc, uint32_t computed_crc) {
  if (received_crc != computed_crc) {
    return make_error(ErrorCode::kProtocolError, "frame {} checksum mismatch: received={:#x} computed={:#x}",
                      part, received_crc, computed_crc);
  }
  return {};
}

Result<> check_sizes(size_t message_size, size_t payload_size, ErrorCode error_code) {
  if (message_size > kMaxMessageSize || payload_size > kMaxPayloadSize) {
    return make_error(error_code, "frame is too large: message_size={} (limit {}) payload_size={} (limit {})",
                      message_size, kMaxMessageSize, payload_size, kMaxPayloadSize);
  }
  return {};
}

// `prefix` is space for the header, followed by the message.
BufferList assemble_frame(FrameKind kind, uint16_t code, uint64_t call_id, Buffer prefix,
                          BufferList payload) {
  const auto message = prefix.as_span().subspan(kFrameHeaderSize);
  WireHeader header{.magic = kMagic,
                    .version = kVersion,
                    .kind = kind,
                    .code = code,
                    .call_id = call_id,
                    .message_size = message.size(),
                    .payload_size = get_total_size(payload),
                    .message_crc = compute_crc32c(message)};
  header.header_crc = compute_header_crc(header);
  std::memcpy(prefix.data(), &header, sizeof(header));
  payload.insert(payload.begin(), std::move(prefix));
  return payload;
}

Result<BufferList> encode_message(FrameKind kind, uint16_t code, uint64_t call_id,
                                  const ProtobufMessage& message, BufferList payload) {
  const size_t message_size = message.ByteSizeLong();
  RETURN_IF_ERROR(check_sizes(message_size, get_total_size(payload), ErrorCode::kLimitExceeded));
  Buffer prefix = Buffer::allocate(kFrameHeaderSize + message_size);
  message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(prefix.data()) + kFrameHeaderSize);
  return assemble_frame(kind, code, call_id, std::move(prefix), std::move(payload));
}

}  // namespace

Result<FrameHeader> parse_frame_header(std::span<const std::byte, kFrameHeaderSize> bytes) {
  WireHeader header;
  std::memcpy(&header, bytes.data(), sizeof(header));
  if (header.magic != kMagic) {
    return make_error(ErrorCode::kProtocolError, "invalid frame magic: received={:#x} expected={:#x}",
                      header.magic.value(), kMagic);
  }
  if (header.version != kVersion) {
    return make_error(ErrorCode::kProtocolError, "unsupported frame version: received={} supported={}",
                      header.version, kVersion);
  }
  RETURN_IF_ERROR(check_crc("header", header.header_crc, compute_header_crc(header)));
  if (header.kind < FrameKind::kRequest || header.kind > FrameKind::kPong) {
    return make_error(ErrorCode::kProtocolError, "unknown frame kind {}", static_cast<int>(header.kind));
  }
  RETURN_IF_ERROR(check_sizes(header.message_size, header.payload_size, ErrorCode::kProtocolError));
  return FrameHeader{header.kind,         header.code,         header.call_id,
                     header.message_size, header.payload_size, header.message_crc};
}

Result<Frame> parse_frame_body(const FrameHeader& header, const Buffer& body) {
  Frame frame{header, body.slice(0, header.message_size)};
  RETURN_IF_ERROR(check_crc("message", header.message_crc, compute_crc32c(frame.message.as_span())));
  // An empty slice would keep the receive buffer allocated.
  if (header.payload_size > 0) {
    frame.payload = body.slice(header.message_size, header.payload_size);
  }
  return frame;
}

Result<> parse_message(const Buffer& bytes, ProtobufMessage& message) {
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_error(ErrorCode::kProtocolError, "message is not a valid {}: size={}", message.GetTypeName(),
                      bytes.size());
  }
  return {};
}

Error parse_error(const Frame& frame) {
  const auto code = static_cast<ErrorCode>(frame.header.code);
  return {get_error_name(code) == "unknown" ? ErrorCode::kInternal : code,
          std::string(frame.message.as_string_view())};
}

Result<BufferList> encode_request(uint64_t call_id, uint16_t method_id, const ProtobufMessage& message,
                                  BufferList payload) {
  return encode_message(FrameKind::kRequest, method_id, call_id, message, std::move(payload));
}

Result<BufferList> encode_reply(uint64_t call_id, const ProtobufMessage& message, BufferList payload) {
  return encode_message(FrameKind::kReply, 0, call_id, message, std::move(payload));
}

BufferList encode_error(uint64_t call_id, const Error& error) {
  const size_t message_size = std::min(error.message.size(), kMaxErrorMessageSize);
  Buffer prefix = Buffer::allocate(kFrameHeaderSize + message_size);
  std::memcpy(prefix.data() + kFrameHeaderSize, error.message.data(), message_size);
  return assemble_frame(FrameKind::kError, static_cast<uint16_t>(error.code), call_id, std::move(prefix), {});
}

BufferList encode_keepalive(FrameKind kind) {
  return assemble_frame(kind, 0, 0, Buffer::allocate(kFrameHeaderSize), {});
}

}  // namespace handoff::rpc
