#include "host/migration/link_probe.h"

#include <cstring>

#include "base/rpc/client.h"
#include "host/migration/memory_receiver.h"
#include "host/migration/memory_sender.h"
#include "protocol/methods/migration_methods.h"

namespace handoff::migration {
namespace {

// As many as one QEMU guest uses.
constexpr uint32_t kProbeChannelCount = 4;
// For the handshakes, and for the windows to open.
constexpr Duration kWarmUpDuration = 300ms;
constexpr Duration kMeasuredDuration = 500ms;
constexpr Duration kReceiveTimeout = 2 * (kWarmUpDuration + kMeasuredDuration);

// Reads as zeros, and discards writes.
class ZeroStream final : public Stream {
 public:
  Task<Result<size_t>> read_some(Buffer destination) override {
    std::memset(destination.data(), 0, destination.size());
    co_return destination.size();
  }
  Task<Result<>> write_all(BufferList /*buffers*/) override { co_return {}; }
  void close() override {}
};

}  // namespace

Task<Result<uint64_t>> measure_link(Runtime& runtime, MemoryEnvironment environment,
                                    wire::MeasureDrainRequest request) {
  MemoryDestination destination{
      .endpoint = {request.destination_address(), 0, {Role::kHost, request.destination_host()}},
      .channel_count = kProbeChannelCount};
  if (environment.has_migration_network) {
    rpc::Client client(runtime, destination.endpoint);
    CO_ASSIGN_OR_RETURN(const auto reply, co_await client.call(wire::kMeasureLink, {}, kReceiveTimeout));
    destination.endpoint =
        environment.select_endpoint(destination.endpoint, reply.message.migration_address());
  }
  // The zeros would shrink to nothing.
  environment.compression_budget.reset();
  destination.id.set_migration_id(kProbeMigrationId);
  MemorySender sender(environment, std::move(destination),
                      std::make_shared<BandwidthLimiter>(request.max_bytes_per_second()));
  // The measurement would end before the timeout of a connection whose packets are dropped.
  CO_RETURN_IF_ERROR(co_await sender.open_connections());
  for (uint32_t index = 0; index < kProbeChannelCount; ++index) {
    sender.add_channel(std::make_unique<ZeroStream>());
  }
  co_await sleep_for(kWarmUpDuration);
  const TimePoint start_time = get_time();
  const uint64_t initial_bytes = sender.get_statistics().sent_bytes;
  co_await sleep_for(kMeasuredDuration);
  if (std::optional<Error> error = sender.get_error()) {
    co_return Failure(std::move(*error));
  }
  co_return (sender.get_statistics().sent_bytes - initial_bytes) / to_seconds(get_time() - start_time);
}

Task<> receive_link_probe(MemoryEnvironment environment, std::unique_ptr<Stream> channel) {
  const TaskRunner::Handle relay =
      start_channel_relay(environment, std::move(channel), std::make_unique<ZeroStream>());
  co_await sleep_for(kReceiveTimeout);
}

}  // namespace handoff::migration
