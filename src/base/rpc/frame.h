#pragma once

// The frame codec, without I/O. docs/internals/wire-format.md has the byte layout.

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <span>

#include "base/common/result.h"
#include "base/memory/buffer.h"

namespace handoff::rpc {

using ProtobufMessage = google::protobuf::MessageLite;

inline constexpr size_t kFrameHeaderSize = 32;

// The values are part of the wire format.
enum class FrameKind : uint8_t { kRequest = 1, kReply, kError, kPing, kPong };

struct FrameHeader {
  FrameKind kind = FrameKind::kRequest;
  // The method ID in kRequest, the ErrorCode in kError, otherwise 0.
  uint16_t code = 0;
  uint64_t call_id = 0;
  uint32_t message_size = 0;
  uint32_t payload_size = 0;
  uint32_t message_crc = 0;

  size_t get_body_size() const { return size_t{message_size} + payload_size; }
};

struct Frame {
  FrameHeader header;
  Buffer message;
  Buffer payload;
};

// Validates the magic, version, checksum, kind and sizes.
Result<FrameHeader> parse_frame_header(std::span<const std::byte, kFrameHeaderSize> bytes);
// Validates the message checksum. Precondition: body.size() == header.get_body_size().
Result<Frame> parse_frame_body(const FrameHeader& header, const Buffer& body);
Result<> parse_message(const Buffer& bytes, ProtobufMessage& message);
// Precondition: the kind is kError. A code that this version does not know becomes kInternal.
Error parse_error(const Frame& frame);

// The encoders return the bytes of one frame, sharing the buffers of `payload`.
Result<BufferList> encode_request(uint64_t call_id, uint16_t method_id, const ProtobufMessage& message,
                                  BufferList payload);
Result<BufferList> encode_reply(uint64_t call_id, const ProtobufMessage& message, BufferList payload);
BufferList encode_error(uint64_t call_id, const Error& error);
// Precondition: `kind` is kPing or kPong.
BufferList encode_keepalive(FrameKind kind);

}  // namespace handoff::rpc
