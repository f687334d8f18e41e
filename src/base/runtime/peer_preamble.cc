#include "base/runtime/peer_preamble.h"

#include <boost/endian/arithmetic.hpp>
#include <cstring>

namespace handoff::uring {
namespace {

constexpr uint32_t kMagic = 0x484f4646;
constexpr uint32_t kVersion = 1;

struct Preamble {
  boost::endian::big_uint32_t magic;
  boost::endian::little_uint32_t version;
  boost::endian::little_uint64_t shard_key;
};
static_assert(sizeof(Preamble) == kPreambleSize);

}  // namespace

Buffer encode_preamble(uint64_t shard_key) {
  const Preamble fields{kMagic, kVersion, shard_key};
  return Buffer::copy_from(std::as_bytes(std::span(&fields, 1)));
}

Result<uint64_t> decode_preamble(const Buffer& preamble) {
  Preamble fields{};
  std::memcpy(&fields, preamble.data(), sizeof(fields));
  if (fields.magic != kMagic) {
    return make_error(ErrorCode::kProtocolError, "not a handoff peer: magic={:#010x}", fields.magic.value());
  }
  if (fields.version != kVersion) {
    return make_error(ErrorCode::kProtocolError, "unsupported preamble: version={} supported_version={}",
                      fields.version.value(), kVersion);
  }
  return fields.shard_key.value();
}

}  // namespace handoff::uring
