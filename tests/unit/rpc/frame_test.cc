#include "base/rpc/frame.h"

#include <gmock/gmock.h>
#include <google/protobuf/wrappers.pb.h>

#include <boost/algorithm/hex.hpp>
#include <boost/endian/conversion.hpp>

#include "base/memory/checksum.h"
#include "tests/support/simulator/assertions.h"

namespace handoff::rpc {
namespace {

using testing::HasSubstr;

Buffer encode_sample(BufferList payload = {}) {
  google::protobuf::StringValue message;
  message.set_value("abc");
  return concatenate_buffers(encode_request(0x0102, 7, message, std::move(payload)).value());
}

Result<Frame> parse_frame(const Buffer& bytes) {
  ASSIGN_OR_RETURN(const FrameHeader header, parse_frame_header(bytes.as_span().first<kFrameHeaderSize>()));
  return parse_frame_body(header, bytes.slice(kFrameHeaderSize, header.get_body_size()));
}

// Changes one header byte, keeps the header checksum valid, and returns the parser's error message.
std::string get_header_error(size_t offset, uint8_t value) {
  const Buffer bytes = encode_sample();
  bytes.data()[offset] = std::byte{value};
  boost::endian::store_little_u32(reinterpret_cast<uint8_t*>(bytes.data()) + 28,
                                  compute_crc32c(bytes.as_span().first(28)));
  const Result<Frame> frame = parse_frame(bytes);
  return frame ? "" : frame.error().message;
}

TEST(FrameTest, MatchesTheDocumentedLayout) {
  const Buffer bytes = encode_sample({Buffer::copy_from("xy")});
  EXPECT_EQ(boost::algorithm::hex_lower(std::string(bytes.as_string_view())),
            "48525043010107000201000000000000050000000200000008b73ac4e71170ab0a036162637879");
  ASSERT_OK_AND_ASSIGN(const Frame frame, parse_frame(bytes));
  EXPECT_EQ(frame.header.call_id, 0x0102);
  EXPECT_EQ(frame.header.code, 7);
  EXPECT_EQ(frame.payload.as_string_view(), "xy");
}

TEST(FrameTest, SharesThePayloadBuffers) {
  const Buffer payload = Buffer::allocate_zeroed(100);
  EXPECT_EQ(encode_reply(1, google::protobuf::StringValue(), {payload})->back().data(), payload.data());
}

TEST(FrameTest, DetectsEveryBitFlipInHeaderAndMessage) {
  for (size_t bit_index = 0; bit_index < encode_sample().size() * 8; ++bit_index) {
    const Buffer bytes = encode_sample();
    bytes.data()[bit_index / 8] ^= std::byte{1} << (bit_index % 8);
    EXPECT_ERROR(parse_frame(bytes), ErrorCode::kProtocolError) << bit_index;
  }
}

TEST(FrameTest, RejectsInvalidFieldsWithAValidChecksum) {
  EXPECT_THAT(get_header_error(0, 'G'), HasSubstr("magic"));
  EXPECT_THAT(get_header_error(4, 2), HasSubstr("version: received=2"));
  EXPECT_THAT(get_header_error(5, 6), HasSubstr("kind 6"));
  EXPECT_THAT(get_header_error(19, 0x02), HasSubstr("too large"));
  EXPECT_THAT(get_header_error(23, 0xff), HasSubstr("too large"));
}

TEST(FrameTest, UnknownErrorCodeBecomesInternal) {
  const Buffer bytes = concatenate_buffers(encode_error(1, {static_cast<ErrorCode>(999), "newer"}));
  const Error error = parse_error(parse_frame(bytes).value());
  EXPECT_EQ(error.code, ErrorCode::kInternal);
  EXPECT_EQ(error.message, "newer");
}

}  // namespace
}  // namespace handoff::rpc
