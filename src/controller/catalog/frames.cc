#include "controller/catalog/frames.h"

#include <boost/endian/arithmetic.hpp>
#include <cstring>

#include "base/common/log.h"
#include "base/memory/checksum.h"
#include "controller/catalog/catalog.pb.h"

namespace handoff::controller {
namespace {

constexpr uint64_t kMaxBodySize = 2 * kMaxTransactionSize;

struct FrameHeader {
  // Of the other fields and the body.
  boost::endian::little_uint32_t crc32c;
  boost::endian::little_uint32_t format_version;
  boost::endian::little_uint32_t body_size;
};

// `bytes` are the header and the body.
uint32_t compute_frame_checksum(std::string_view bytes) {
  return compute_crc32c(std::as_bytes(std::span(bytes.substr(sizeof(FrameHeader::crc32c)))));
}

}  // namespace

Buffer encode_frame(uint64_t offset, std::span<const Mutation> mutations) {
  stored::CatalogFrame body;
  body.set_offset(offset);
  for (const Mutation& mutation : mutations) {
    stored::CatalogMutation& encoded = *body.add_mutations();
    encoded.set_key(mutation.key);
    if (mutation.value) {
      encoded.set_value(*mutation.value);
    }
  }
  const size_t body_size = body.ByteSizeLong();
  HANDOFF_CHECK(body_size <= kMaxBodySize, "catalog frame is too large: body_size={}", body_size);
  const Buffer frame = Buffer::allocate_zeroed(align_up(sizeof(FrameHeader) + body_size, kSectorSize));
  auto& header = *new (frame.data()) FrameHeader{0, kCatalogFormatVersion, static_cast<uint32_t>(body_size)};
  body.SerializeToArray(frame.data() + sizeof(header), static_cast<int>(body_size));
  header.crc32c = compute_frame_checksum(frame.as_string_view().substr(0, sizeof(header) + body_size));
  return frame;
}

Result<std::optional<DecodedFrame>> decode_frame(uint64_t offset, std::string_view bytes) {
  FrameHeader header;
  if (bytes.size() < sizeof(header)) {
    return std::nullopt;
  }
  std::memcpy(&header, bytes.data(), sizeof(header));
  if (header.format_version != kCatalogFormatVersion || header.body_size > kMaxBodySize) {
    return make_error(ErrorCode::kCorruption,
                      "invalid header of a catalog frame: offset={} format_version={} body_size={}", offset,
                      header.format_version.value(), header.body_size.value());
  }
  DecodedFrame frame{align_up(sizeof(header) + header.body_size, kSectorSize), {}};
  if (bytes.size() < frame.size) {
    return std::nullopt;
  }
  stored::CatalogFrame body;
  if (compute_frame_checksum(bytes.substr(0, sizeof(header) + header.body_size)) != header.crc32c ||
      !body.ParseFromArray(bytes.data() + sizeof(header), static_cast<int>(header.body_size)) ||
      body.offset() != offset) {
    return make_error(ErrorCode::kCorruption, "a catalog frame is corrupt or misplaced: offset={}", offset);
  }
  for (stored::CatalogMutation& mutation : *body.mutable_mutations()) {
    frame.mutations.push_back(
        {std::move(*mutation.mutable_key()),
         mutation.has_value() ? std::optional(std::move(*mutation.mutable_value())) : std::nullopt});
  }
  return frame;
}

}  // namespace handoff::controller
