#include "tests/simulation/fleet/disk_load.h"

#include "base/io/combinators.h"
#include "host/nbd/client.h"

namespace handoff::sim {

DiskLoad::DiskLoad(TestFleet& fleet, const v1::Attachment& attachment, const DiskLoadOptions& options)
    : simulation_(fleet.simulation) {
  fleet.topology.find_node(attachment.host())
      ->spawn([state = state_, uri = attachment.nbd_uri(), options](Runtime& runtime) -> Task<> {
        const auto device = co_await nbd::connect_to_uri(runtime.get_network(), uri);
        if (!device) {
          state->status = Failure(device.error());
          co_return;
        }
        std::vector<Task<Result<>>> slots;
        while (slots.size() < options.queue_depth) {
          slots.push_back(send_requests(**device, state, options, runtime));
        }
        state->status = co_await run_all(std::move(slots));
      });
}

Task<Result<>> DiskLoad::send_requests(BlockDevice& device, std::shared_ptr<State> state,
                                       DiskLoadOptions options, Runtime& runtime) {
  const Buffer data = Buffer::copy_from(std::string(options.request_size, 'x'));
  for (uint64_t count = 1; !state->is_stopped; ++count) {
    const uint64_t offset = runtime.generate_random() % (options.range_size / data.size()) * data.size();
    if (options.is_read) {
      CO_RETURN_IF_ERROR(co_await device.read({offset, data.size()}));
    } else {
      CO_RETURN_IF_ERROR(co_await device.write(offset, data, /*force_unit_access=*/false));
    }
    if (options.flush_interval != 0 && count % options.flush_interval == 0) {
      CO_RETURN_IF_ERROR(co_await device.flush());
    }
    ++state->completed_count;
    // Cache hits take no simulated time.
    co_await sleep_for(100us);
  }
  co_return {};
}

double DiskLoad::measure_iops(Duration duration) {
  const uint64_t initial_count = state_->completed_count;
  simulation_.run_for(duration);
  return static_cast<double>(state_->completed_count - initial_count) / to_seconds(duration);
}

}  // namespace handoff::sim
