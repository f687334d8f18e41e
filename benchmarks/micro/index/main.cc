// Measures the extent index of a shard whose data consists of 4 KiB extents, without storing that data.
// Usage: index_benchmark [DATA_GIB]. It needs 8 MiB of TMPDIR for each GiB.

#include <sys/resource.h>

#include <random>

#include "base/runtime/shard_group.h"
#include "storage/engine/format/index_format.h"
#include "storage/engine/format/record_format.h"
#include "storage/engine/index/rocksdb_store.h"
#include "tests/support/require_success.h"
#include "tests/support/temporary_directory.h"

namespace handoff::engine {
namespace {

using test::require_success;

constexpr MapId kMapId = 1;
constexpr uint64_t kDataSizePerBatch = 64 * kMiB;
constexpr int kLookupCount = 500000;

Task<> fill_index(KeyValueStore& store, uint64_t data_size) {
  format::ExtentValue value;
  std::vector<KeyValueUpdate> updates;
  for (uint64_t offset = 0; offset < data_size; offset += kBlockSize) {
    encode_extent_value({{{offset, kBlockSize}, ExtentKind::kData, Sequence(offset / kMiB)}, offset, {1}},
                        value);
    updates.push_back({encode_extent_key(kMapId, offset + kBlockSize), value.SerializeAsString()});
    if (updates.size() == kDataSizePerBatch / kBlockSize) {
      require_success(co_await store.write_batch(std::exchange(updates, {})));
    }
  }
}

void look_up_random_blocks(const KeyValueSnapshot& snapshot, uint64_t data_size) {
  std::mt19937_64 random(std::random_device{}());
  for (int count = 0; count < kLookupCount; ++count) {
    const uint64_t offset = align_down(random() % data_size, kBlockSize);
    std::optional<Address> address;
    require_success(ExtentCursor(snapshot, kMapId, ReadMode::kBlocking)
                        .visit_extents({offset, kBlockSize}, [&](const StoredExtent& extent) {
                          address = extent.address;
                          return true;
                        }));
    HANDOFF_CHECK(address == offset, "wrong index entry: offset={}", offset);
  }
}

Task<> run_benchmark(Runtime& runtime, std::string directory, uint64_t data_size) {
  auto store = require_success(co_await open_rocksdb_store(runtime, directory));
  co_await fill_index(*store, data_size);
  store.reset();
  // The worker releases its reference to the database in a later iteration of the event loop.
  co_await runtime.run_blocking([] {});
  const TimePoint open_time = get_time();
  store = require_success(co_await open_rocksdb_store(runtime, directory));
  const TimePoint lookup_time = get_time();
  look_up_random_blocks(*store->get_snapshot(), data_size);
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print("data_gib={} open_ms={:.0f} lookup_us={:.1f} max_resident_mib={}\n", data_size / kGiB,
             to_milliseconds(lookup_time - open_time),
             1e6 * to_seconds(get_time() - lookup_time) / kLookupCount, usage.ru_maxrss / kKiB);
}

}  // namespace
}  // namespace handoff::engine

int main(int argument_count, char** arguments) {
  using namespace handoff;
  const uint64_t data_size = (argument_count > 1 ? std::max(1UL, std::stoul(arguments[1])) : 16) * kGiB;
  const test::TemporaryDirectory directory;
  const auto shards = test::require_success(ShardGroup::start({}));
  shards->run_and_wait(
      0, [&] { return engine::run_benchmark(shards->get_runtime(0), directory.get_path(), data_size); });
}
