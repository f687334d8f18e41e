// Sends a handshake and requests to the NBD server. The device aborts on a range that the server should have
// refused, and afterwards the server must have released the connection and must serve another client.

#include "host/nbd/client.h"
#include "host/nbd/protocol.h"
#include "host/nbd/server.h"
#include "host/nbd/uri.h"
#include "tests/fuzz/fuzz_input.h"
#include "tests/support/require_success.h"
#include "tests/support/simulator/memory_block_device.h"
#include "tests/support/simulator/simulation.h"

namespace handoff::nbd {
namespace {

using test::require_success;

using fuzz::FuzzInput;

constexpr uint64_t kDiskSize = 128 * kKiB;
constexpr int kMaxRequestCount = 32;

Buffer consume_option_body(FuzzInput& input, uint32_t option) {
  switch (input.consume_rare_flag() ? 0 : option) {
    case kOptionExportName:
      return Buffer::copy_from("disk");
    case kOptionInfo:
    case kOptionGo:
      return concatenate_buffers(
          {encode_string("disk"), encode_fields(BigEndian16(1), BigEndian16(input.consume_index(5)))});
    case kOptionListMetaContext:
    case kOptionSetMetaContext:
      return concatenate_buffers(
          {encode_string("disk"), encode_fields(BigEndian32(1)), encode_string(kAllocationContext)});
    case kOptionList:
    case kOptionStructuredReply:
      return {};
    default:
      return input.consume_buffer();
  }
}

BufferList consume_handshake(FuzzInput& input) {
  BufferList bytes{encode_fields(BigEndian32(input.consume_index(5) ^ kHandshakeFixedNewstyle))};
  const auto add_option = [&](uint32_t option) {
    const Buffer body = consume_option_body(input, option);
    bytes.insert(bytes.end(), {encode_fields(OptionHeader{.option = option, .length = body.size()}), body});
  };
  for (size_t option_count = input.consume_index(6); option_count > 0; --option_count) {
    add_option(input.consume_index(12));
  }
  add_option(input.ConsumeBool() ? kOptionExportName : kOptionGo);
  return bytes;
}

BufferList consume_session(FuzzInput& input) {
  BufferList bytes = consume_handshake(input);
  for (size_t request_count = input.consume_index(kMaxRequestCount); request_count > 0; --request_count) {
    const RequestHeader header{.flags = input.ConsumeBool() ? input.consume_number() : 0,
                               .command = input.consume_index(9),
                               .cookie = input.consume_index(4),
                               .offset = input.consume_number(),
                               .length = input.consume_number()};
    bytes.push_back(encode_fields(header));
    if (header.command == kCommandWrite) {
      bytes.push_back(Buffer::allocate_zeroed(std::min<size_t>(header.length, kDiskSize)));
    }
  }
  input.edit_bytes(bytes[input.consume_index(bytes.size())].as_span());
  return bytes;
}

Task<> run_session(Network& network, BufferList bytes) {
  Server server(require_success(network.listen("unix:/nbd.sock")),
                {.max_in_flight_requests = 4, .max_in_flight_bytes = kDiskSize});
  require_success(server.add_export("disk", std::make_shared<sim::MemoryBlockDevice>(kDiskSize)));
  const auto stream = require_success(co_await network.connect("unix:/nbd.sock"));
  co_await fuzz::send_and_drain(*stream, std::move(bytes));
  stream->close();
  co_await sleep_for(1s);
  HANDOFF_CHECK(server.get_connection_count() == 0, "connection_count={}", server.get_connection_count());

  const auto client = require_success(co_await connect_to_uri(network, format_uri({"disk", "/nbd.sock"})));
  require_success(co_await client->read({0, kBlockSize}));
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzInput input(data, size);
  sim::Simulation().run(
      [&](Runtime& runtime) { return run_session(runtime.get_network(), consume_session(input)); });
  return 0;
}

}  // namespace handoff::nbd
