#include "host/migration/chunk_decoder.h"

#include "base/memory/compression.h"
#include "tests/support/simulator/assertions.h"
#include "tests/support/simulator/test_data.h"

namespace handoff::migration {
namespace {

Buffer encode_chunk(size_t size, const Buffer& payload) {
  return concatenate_buffers(
      {encode_fields(ChunkHeader{.size = size, .payload_size = payload.size(), .is_final_pass = 0}),
       payload});
}

Buffer compress_payload(const Buffer& chunk) {
  const Buffer output = Buffer::allocate(chunk.size());
  return output.slice(0, compress_block(chunk.as_span(), output.as_span()).value());
}

Result<BufferList> decode_once(Buffer input) { return ChunkDecoder(Buffer::allocate).decode_chunks(input); }

TEST(ChunkDecoderTest, RecoversMixedChunksWhereverTheReadsEnd) {
  const Buffer random = sim::generate_test_data(300, 1);
  const Buffer repeated = concatenate_buffers({random, random, random});
  const Buffer compressed = encode_chunk(repeated.size(), compress_payload(repeated));
  const Buffer stream = concatenate_buffers({compressed, encode_chunk(random.size(), random), compressed,
                                             compressed, encode_chunk(1, random.slice(0, 1))});
  const Buffer expected = concatenate_buffers({repeated, random, repeated, repeated, random.slice(0, 1)});
  for (size_t read_size = 1; read_size <= stream.size(); ++read_size) {
    ChunkDecoder decoder(Buffer::allocate);
    std::string actual;
    for (size_t offset = 0; offset < stream.size(); offset += read_size) {
      Buffer input = stream.slice(offset, std::min(read_size, stream.size() - offset));
      const Result<BufferList> output = decoder.decode_chunks(input);
      ASSERT_OK(output);
      actual += concatenate_buffers(*output).as_string_view();
    }
    ASSERT_TRUE(actual == expected.as_string_view()) << "read_size=" << read_size;
  }
}

TEST(ChunkDecoderTest, BoundsTheOutputOfOneCall) {
  const Buffer chunk = encode_chunk(kMaxChunkSize, compress_payload(Buffer::allocate_zeroed(kMaxChunkSize)));
  Buffer input = concatenate_buffers(BufferList(100, chunk));
  EXPECT_EQ(get_total_size(ChunkDecoder(Buffer::allocate).decode_chunks(input).value()), kMaxChunkSize);
  EXPECT_EQ(input.size(), 99 * chunk.size());
}

TEST(ChunkDecoderTest, RefusesInvalidSizesAndBlocks) {
  const Buffer block = compress_payload(Buffer::allocate_zeroed(1000));
  EXPECT_OK(decode_once(encode_chunk(1000, block)));
  EXPECT_ERROR(decode_once(encode_chunk(1000, {})), ErrorCode::kProtocolError);
  EXPECT_ERROR(decode_once(encode_chunk(block.size() - 1, block)), ErrorCode::kProtocolError);
  EXPECT_ERROR(decode_once(encode_chunk(kMaxChunkSize + 1, block)), ErrorCode::kProtocolError);
  EXPECT_ERROR(decode_once(encode_chunk(999, block)), ErrorCode::kCorruption);
  EXPECT_ERROR(decode_once(encode_chunk(1001, block)), ErrorCode::kCorruption);
  EXPECT_ERROR(decode_once(encode_chunk(1000, block.slice(0, block.size() - 1))), ErrorCode::kCorruption);
}

}  // namespace
}  // namespace handoff::migration
