#pragma once

#include <fuzzer/FuzzedDataProvider.h>
#include <google/protobuf/message.h>

#include "base/common/log.h"
#include "base/io/network.h"

namespace handoff::fuzz {

// Decodes libFuzzer's bytes into valid messages with a few edits, so that no seed corpus is needed.
// Exhausted input yields zeros, which mean "no edit". Construction turns logging off.
class FuzzInput : public FuzzedDataProvider {
 public:
  FuzzInput(const uint8_t* data, size_t size);

  // Returns a value below `count`. Precondition: count > 0.
  size_t consume_index(size_t count) { return ConsumeIntegralInRange<size_t>(0, count - 1); }
  // True for 1 byte value in 8.
  bool consume_rare_flag() { return consume_index(8) == 1; }
  // Favors small values, multiples of the sector size, and the neighbors of powers of two.
  uint64_t consume_number();
  Buffer consume_buffer() { return Buffer::copy_from(ConsumeRandomLengthString()); }

  // Parses `text`, which is in protobuf's text format, and edits up to 3 fields at any depth.
  template <typename Message>
  Message consume_message(const std::string& text) {
    Message message;
    parse_and_edit(text, message);
    return message;
  }

  // Overwrites up to 3 bytes.
  void edit_bytes(std::span<std::byte> bytes);
  // Edits a header whose last 4 bytes are the CRC32C of the others, and corrects that checksum.
  void edit_header(std::span<std::byte> header);

 private:
  void parse_and_edit(const std::string& text, google::protobuf::Message& message);
  void edit_field(google::protobuf::Message& message);
  std::string consume_scalar_text(const google::protobuf::FieldDescriptor& field);
};

// Writes `bytes`, and discards what the peer sends until it closes the stream or 1 minute has passed.
Task<> send_and_drain(Stream& stream, BufferList bytes);

}  // namespace handoff::fuzz
