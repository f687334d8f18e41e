#pragma once

// The NBD wire format, as specified in doc/proto.md of the NetworkBlockDevice project.

#include <boost/endian/arithmetic.hpp>
#include <cstring>

#include "base/common/sizes.h"
#include "base/io/stream_reader.h"

namespace handoff::nbd {

using BigEndian16 = boost::endian::big_uint16_t;
using BigEndian32 = boost::endian::big_uint32_t;
using BigEndian64 = boost::endian::big_uint64_t;

inline constexpr uint32_t kMaxPayloadSize = 32 * kMiB;
inline constexpr uint32_t kMaxOptionSize = 64 * kKiB;
inline constexpr uint32_t kMaxStringSize = 4096;
inline constexpr std::string_view kAllocationContext = "base:allocation";

// Handshake phase.

inline constexpr uint64_t kGreetingMagic = 0x4e42444d41474943;
inline constexpr uint64_t kOptionMagic = 0x49484156454f5054;
inline constexpr uint64_t kOptionReplyMagic = 0x3e889045565a9;

enum HandshakeFlag : uint16_t { kHandshakeFixedNewstyle = 1 << 0, kHandshakeNoZeroes = 1 << 1 };

enum Option : uint32_t {
  kOptionExportName = 1,
  kOptionAbort = 2,
  kOptionList = 3,
  kOptionInfo = 6,
  kOptionGo = 7,
  kOptionStructuredReply = 8,
  kOptionListMetaContext = 9,
  kOptionSetMetaContext = 10,
};

enum OptionReplyType : uint32_t {
  kReplyAck = 1,
  kReplyServer = 2,
  kReplyInfo = 3,
  kReplyMetaContext = 4,
  kReplyErrorBit = 1U << 31,
  kReplyErrorUnsupported = kReplyErrorBit | 1,
  kReplyErrorInvalid = kReplyErrorBit | 3,
  kReplyErrorUnknownExport = kReplyErrorBit | 6,
};

enum InfoType : uint16_t { kInfoExport = 0, kInfoBlockSize = 3 };

enum ExportFlag : uint16_t {
  kExportHasFlags = 1 << 0,
  kExportReadOnly = 1 << 1,
  kExportSendFlush = 1 << 2,
  kExportSendFua = 1 << 3,
  kExportSendTrim = 1 << 5,
  kExportSendWriteZeroes = 1 << 6,
  kExportSendDontFragment = 1 << 7,
  kExportCanMultiConn = 1 << 8,
};

struct Greeting {
  BigEndian64 magic = kGreetingMagic;
  BigEndian64 option_magic = kOptionMagic;
  BigEndian16 flags;
};

struct OptionHeader {
  BigEndian64 magic = kOptionMagic;
  BigEndian32 option;
  BigEndian32 length;
};

struct OptionReplyHeader {
  BigEndian64 magic = kOptionReplyMagic;
  BigEndian32 option;
  BigEndian32 type;
  BigEndian32 length;
};

struct ExportInfo {
  BigEndian64 size;
  BigEndian16 flags;
};

struct BlockSizeInfo {
  BigEndian32 minimum;
  BigEndian32 preferred;
  BigEndian32 maximum;
};

// Transmission phase.

inline constexpr uint32_t kRequestMagic = 0x25609513;
inline constexpr uint32_t kSimpleReplyMagic = 0x67446698;
inline constexpr uint32_t kChunkMagic = 0x668e33ef;

enum Command : uint16_t {
  kCommandRead = 0,
  kCommandWrite = 1,
  kCommandDisconnect = 2,
  kCommandFlush = 3,
  kCommandTrim = 4,
  kCommandWriteZeroes = 6,
  kCommandBlockStatus = 7,
};

enum CommandFlag : uint16_t {
  kFlagFua = 1 << 0,
  kFlagNoHole = 1 << 1,
  kFlagDontFragment = 1 << 2,
  kFlagRequestOne = 1 << 3,
};

enum ChunkType : uint16_t {
  kChunkNone = 0,
  kChunkOffsetData = 1,
  kChunkBlockStatus = 5,
  kChunkErrorBit = 1 << 15,
  kChunkError = kChunkErrorBit | 1,
};

inline constexpr uint16_t kChunkFlagDone = 1;

enum AllocationFlag : uint32_t { kStateHole = 1 << 0, kStateZero = 1 << 1 };

enum ErrorNumber : uint32_t { kNoError = 0, kEperm = 1, kEio = 5, kEinval = 22, kEnospc = 28 };

struct RequestHeader {
  BigEndian32 magic = kRequestMagic;
  BigEndian16 flags;
  BigEndian16 command;
  BigEndian64 cookie;
  BigEndian64 offset;
  BigEndian32 length;
};

struct SimpleReply {
  BigEndian32 magic = kSimpleReplyMagic;
  BigEndian32 error;
  BigEndian64 cookie;
};

// Followed by a 32-bit payload length. Without that field it has the size of a SimpleReply.
struct ChunkHeader {
  BigEndian32 magic = kChunkMagic;
  BigEndian16 flags = kChunkFlagDone;
  BigEndian16 type;
  BigEndian64 cookie;
};
static_assert(sizeof(ChunkHeader) == sizeof(SimpleReply));

struct BlockDescriptor {
  BigEndian32 length;
  BigEndian32 flags;
};

// A type whose memory layout is its wire format.
template <typename T>
concept WireType = std::is_trivially_copyable_v<T> && alignof(T) == 1;

template <WireType... Fields>
Buffer encode_fields(const Fields&... fields) {
  Buffer buffer = Buffer::allocate((sizeof(fields) + ...));
  std::byte* output = buffer.data();
  ((std::memcpy(output, &fields, sizeof(fields)), output += sizeof(fields)), ...);
  return buffer;
}

// Prefixes `text` with its length.
template <WireType Length = BigEndian32>
Buffer encode_string(std::string_view text) {
  return concatenate_buffers({encode_fields(Length(text.size())), Buffer::copy_from(text)});
}

// Decodes consecutive fields of `message`, which must outlive it. Fields past the end are zero or empty.
class Decoder {
 public:
  explicit Decoder(const Buffer& message) : remaining_(message.as_string_view()) {}

  template <WireType T>
  T decode_field() {
    T field{};
    decode_bytes(sizeof(T)).copy(reinterpret_cast<char*>(&field), sizeof(T));
    return field;
  }

  template <WireType Length = BigEndian32>
  std::string_view decode_string() {
    return decode_bytes(decode_field<Length>());
  }

  std::string_view decode_bytes(size_t size) {
    if (size > remaining_.size()) {
      is_truncated_ = true;
      return remaining_ = {};
    }
    return std::exchange(remaining_, remaining_.substr(size)).substr(0, size);
  }

  bool has_remaining_bytes() const { return !remaining_.empty(); }
  bool is_truncated() const { return is_truncated_; }
  // True if the decoded fields are exactly the message.
  bool is_complete() const { return !is_truncated_ && remaining_.empty(); }

 private:
  std::string_view remaining_;
  bool is_truncated_ = false;
};

template <WireType T>
Task<Result<T>> read_field(StreamReader& reader) {
  CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await reader.read_exact(sizeof(T)));
  co_return Decoder(bytes).decode_field<T>();
}

}  // namespace handoff::nbd
