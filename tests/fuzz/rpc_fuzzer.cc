// Sends frames to an RPC server, which must then answer a valid call, and to a client, whose call must end.

#include "base/rpc/client.h"
#include "base/rpc/server.h"
#include "protocol/methods/storage_methods.h"
#include "tests/fuzz/fuzz_input.h"
#include "tests/support/require_success.h"
#include "tests/support/simulator/simulation.h"

namespace handoff::rpc {
namespace {

using test::require_success;

// From docs/internals/wire-format.md.
constexpr size_t kKindOffset = 5;
constexpr size_t kCodeOffset = 6;

BufferList consume_frames(fuzz::FuzzInput& input) {
  BufferList frames;
  for (size_t frame_count = input.consume_index(8); frame_count > 0; --frame_count) {
    // An error frame can hold any bytes as its message, with a correct checksum.
    const uint64_t call_id = input.consume_index(4);
    const Buffer frame =
        concatenate_buffers(encode_error(call_id, {ErrorCode::kInternal, input.ConsumeRandomLengthString()}));
    frame.data()[kKindOffset] = static_cast<std::byte>(1 + input.consume_index(5));
    frame.data()[kCodeOffset] = static_cast<std::byte>(wire::kAppend.id);
    input.edit_header(frame.as_span().first(kFrameHeaderSize));
    if (input.consume_rare_flag()) {
      input.edit_bytes(frame.as_span());
    }
    frames.push_back(frame);
  }
  frames.push_back(input.consume_buffer());
  return frames;
}

Task<> send_to_server(Runtime& runtime, BufferList frames) {
  const Endpoint endpoint{"default:7000"};
  Server server(runtime, {.max_in_flight_request_count = 2});
  server.register_handler(wire::kAppend,
                          [](Call<wire::AppendRequest> call) -> Task<Result<Reply<wire::LogResponse>>> {
                            co_await sleep_for(1ms);
                            co_return Reply<wire::LogResponse>{wire::LogResponse(), {call.payload}};
                          });
  require_success(server.listen(endpoint.address));
  const auto stream = require_success(co_await runtime.get_network().connect_to_peer(endpoint));
  co_await fuzz::send_and_drain(*stream, std::move(frames));

  Client client(runtime, endpoint);
  require_success(co_await client.call(wire::kAppend, wire::AppendRequest(), 1s));
}

Task<> send_to_client(Runtime& runtime, BufferList frames) {
  const Endpoint endpoint{"default:7001"};
  const auto listener = require_success(runtime.get_network().listen_for_peers(endpoint.address));
  TaskScope server;
  server.spawn([&]() -> Task<> {
    const auto stream = require_success(co_await listener->accept());
    co_await fuzz::send_and_drain(*stream, frames);
  });
  Client client(runtime, endpoint);
  std::ignore = co_await client.call(wire::kAppend, wire::AppendRequest(), 1s);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fuzz::FuzzInput input(data, size);
  const BufferList frames = consume_frames(input);
  sim::Simulation simulation;
  simulation.run([&](Runtime& runtime) { return send_to_server(runtime, frames); });
  simulation.run([&](Runtime& runtime) { return send_to_client(runtime, frames); }, {.timeout = 2s});
  return 0;
}

}  // namespace handoff::rpc
