#include "tests/fuzz/fuzz_input.h"

#include <google/protobuf/text_format.h>

#include <boost/endian/conversion.hpp>

#include "base/common/sizes.h"
#include "base/io/combinators.h"
#include "base/memory/checksum.h"

namespace handoff::fuzz {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::TextFormat;

Task<Result<>> drain_stream(Stream& stream) {
  const Buffer buffer = Buffer::allocate(64 * kKiB);
  while (true) {
    CO_RETURN_IF_ERROR(co_await stream.read_some(buffer));
  }
}

}  // namespace

FuzzInput::FuzzInput(const uint8_t* data, size_t size) : FuzzedDataProvider(data, size) {
  set_log_level(LogLevel::kOff);
  google::protobuf::SetLogHandler(nullptr);
}

uint64_t FuzzInput::consume_number() {
  switch (consume_index(4)) {
    case 0:
      return consume_index(16);
    case 1:
      return consume_index(256) * kSectorSize;
    case 2: {
      const uint64_t power = uint64_t{2} << consume_index(64);
      return power + PickValueInArray<int64_t>({0, 1, -1, -512, -4096});
    }
    default:
      return ConsumeIntegral<uint64_t>();
  }
}

void FuzzInput::edit_bytes(std::span<std::byte> bytes) {
  for (size_t edit_count = consume_index(4); edit_count > 0 && !bytes.empty(); --edit_count) {
    bytes[consume_index(bytes.size())] = std::byte{ConsumeIntegral<uint8_t>()};
  }
}

void FuzzInput::edit_header(std::span<std::byte> header) {
  const auto fields = header.first(header.size() - sizeof(uint32_t));
  edit_bytes(fields);
  boost::endian::store_little_u32(reinterpret_cast<unsigned char*>(&header[fields.size()]),
                                  compute_crc32c(fields));
}

void FuzzInput::parse_and_edit(const std::string& text, google::protobuf::Message& message) {
  HANDOFF_CHECK(TextFormat::ParseFromString(text, &message), "invalid {}: {}", message.GetTypeName(), text);
  for (size_t edit_count = consume_index(4); edit_count > 0; --edit_count) {
    edit_field(message);
  }
}

void FuzzInput::edit_field(google::protobuf::Message& message) {
  const auto& descriptor = *message.GetDescriptor();
  const auto& reflection = *message.GetReflection();
  if (descriptor.field_count() == 0) {
    return;
  }
  const FieldDescriptor* field = descriptor.field(static_cast<int>(consume_index(descriptor.field_count())));
  if (consume_rare_flag()) {
    return reflection.ClearField(&message, field);
  }
  // The index element_count appends an element.
  const int element_count = field->is_repeated() ? reflection.FieldSize(message, field) : 0;
  const int index = ConsumeIntegralInRange(0, element_count);
  if (field->cpp_type() == FieldDescriptor::CPPTYPE_MESSAGE) {
    if (!field->is_repeated()) {
      return edit_field(*reflection.MutableMessage(&message, field));
    }
    return edit_field(index < element_count ? *reflection.MutableRepeatedMessage(&message, field, index)
                                            : *reflection.AddMessage(&message, field));
  }
  const std::string text = consume_scalar_text(*field);
  HANDOFF_CHECK(TextFormat::ParseFieldValueFromString(text, field, &message), "invalid {}: {}",
                field->full_name(), text);
  if (index < element_count) {
    reflection.SwapElements(&message, field, index, element_count);
    reflection.RemoveLast(&message, field);
  }
}

std::string FuzzInput::consume_scalar_text(const FieldDescriptor& field) {
  switch (field.cpp_type()) {
    case FieldDescriptor::CPPTYPE_STRING: {
      std::string escaped;
      for (const unsigned char byte : ConsumeRandomLengthString()) {
        escaped += fmt::format("\\{:03o}", byte);
      }
      return "'" + escaped + "'";
    }
    case FieldDescriptor::CPPTYPE_BOOL:
      return fmt::format("{}", ConsumeBool());
    case FieldDescriptor::CPPTYPE_UINT64:
      return std::to_string(consume_number());
    case FieldDescriptor::CPPTYPE_UINT32:
      return std::to_string(static_cast<uint32_t>(consume_number()));
    default:
      return std::to_string(static_cast<int32_t>(consume_number()));
  }
}

Task<> send_and_drain(Stream& stream, BufferList bytes) {
  TaskScope writer;
  writer.spawn([&]() -> Task<> { std::ignore = co_await stream.write_all(std::move(bytes)); });
  std::ignore = co_await run_with_timeout(drain_stream(stream), 1min, "draining the stream");
}

}  // namespace handoff::fuzz
