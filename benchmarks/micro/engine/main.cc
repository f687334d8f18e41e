// Measures one engine shard on the file system of TMPDIR: engine_benchmark [DATA_GIB [PHASE_SECONDS]].

#include <sys/resource.h>

#include <cstring>
#include <random>
#include <set>

#include "base/common/identifiers.h"
#include "base/io/combinators.h"
#include "base/metrics/histogram.h"
#include "base/runtime/shard_group.h"
#include "storage/engine/engine.h"
#include "storage/engine/index/rocksdb_store.h"
#include "tests/support/require_success.h"
#include "tests/support/temporary_directory.h"

namespace handoff::engine {
namespace {

using test::require_success;

constexpr uint64_t kLogCount = 16;
constexpr LogId kProbeLogId{kLogCount + 1};
constexpr uint64_t kBlocksPerRecord = kMiB / kBlockSize;

std::string format_latencies(const Histogram& latencies) {
  return fmt::format("{:.2f}/{:.2f}/{:.1f}", to_milliseconds(latencies.get_duration_quantile(0.5)),
                     to_milliseconds(latencies.get_duration_quantile(0.99)), latencies.get_max() / 1e6);
}

// Every block starts with a version, which every read checks.
class Benchmark {
 public:
  Benchmark(std::string directory, uint64_t data_size, Duration phase_duration)
      : directory_(std::move(directory)),
        data_size_(data_size),
        phase_duration_(phase_duration),
        block_count_(data_size / kLogCount / kBlockSize),
        versions_(kLogCount + 1, std::vector<uint64_t>(block_count_)) {
    std::ranges::generate(random_data_.as_span(), [this] { return static_cast<std::byte>(random_()); });
  }

  Task<> run_without_limit(Runtime& runtime) {
    co_await open_shard(runtime, 0);
    co_await run_phase("sequential 1 MiB write", kLogCount, data_size_ / kMiB, [this](uint64_t index) {
      return write_extents(LogId(index % kLogCount + 1), {{{index / kLogCount * kMiB, kMiB}}});
    });
    co_await run_phase("1 MiB read", 8, 0, [this](uint64_t) { return read_blocks(kBlocksPerRecord); });
    co_await run_phase("4 KiB write", 1, 0, [this](uint64_t) { return write_scattered(1); });
    co_await run_phase("scattered write", kLogCount, 2 * data_size_ / kMiB,
                       [this](uint64_t) { return write_scattered(kBlocksPerRecord / 4); });
    co_await close_shard();
  }

  Task<> run_with_limit(Runtime& runtime) {
    co_await open_shard(runtime, data_size_ * 5 / 4);
    while (engine_->is_full()) {
      co_await sleep_for(10ms);
    }
    for (int repetition = 0; repetition < 3; ++repetition) {
      co_await run_phase("scattered write, 80% full", kLogCount, 0,
                         [this](uint64_t) { return write_scattered(kBlocksPerRecord / 4); });
    }
    co_await run_phase("4 KiB write, 80% full", 1, 0, [this](uint64_t) { return write_scattered(1); });
    co_await run_phase("4 KiB read", 1, 0, [this](uint64_t) { return read_blocks(1); });
    co_await run_phase("4 KiB read", 32, 0, [this](uint64_t) { return read_blocks(1); });
    co_await close_shard();
  }

 private:
  Task<> open_shard(Runtime& runtime, uint64_t capacity_bytes) {
    const TimePoint start_time = get_time();
    auto index = require_success(co_await open_rocksdb_store(runtime, directory_ + "/index"));
    engine_ = require_success(co_await open_engine(runtime, runtime.get_file_system(), std::move(index),
                                                   {directory_ + "/data", capacity_bytes}));
    fmt::print("open: ms={:.0f}\n", to_milliseconds(get_time() - start_time));
    co_await write_attributes();
  }

  Task<> close_shard() {
    co_await write_attributes();
    engine_.reset();
  }

  // Creates the logs, or makes their commit positions durable.
  Task<> write_attributes() {
    for (uint64_t log_id = 1; log_id <= kProbeLogId; ++log_id) {
      engine_->set_attributes(LogId(log_id), "");
      require_success(co_await engine_->wait_until_durable(LogId(log_id), wire::TRAFFIC_CLASS_GUEST));
    }
  }

  // Runs operation_count operations, or with 0 as many as fit in the phase. Each returns its byte count.
  Task<> run_phase(std::string name, size_t depth, uint64_t operation_count,
                   std::function<Task<uint64_t>(uint64_t index)> run_operation) {
    const EngineStatistics initial = engine_->get_statistics();
    const TimePoint start_time = get_time();
    const std::clock_t start_cpu_time = std::clock();
    uint64_t next_index = 0;
    double byte_count = 0;
    Histogram latencies;
    Histogram urgent_latencies;
    const auto run_operations = [&]() -> Task<Result<>> {
      while (operation_count > 0 ? next_index < operation_count : get_time() < start_time + phase_duration_) {
        const TimePoint operation_start_time = get_time();
        const uint64_t size = co_await run_operation(next_index++);
        byte_count += size;
        latencies.record(get_time() - operation_start_time);
      }
      co_return {};
    };
    TaskScope scope;
    scope.spawn(measure_urgent_latency(urgent_latencies));
    std::vector<Task<Result<>>> tasks;
    std::generate_n(std::back_inserter(tasks), depth, std::ref(run_operations));
    require_success(co_await run_all(std::move(tasks)));
    const double seconds = to_seconds(get_time() - start_time);
    fmt::print(
        "{}: depth={} mib_per_s={:.0f} blocks_per_s={:.0f} ms={} urgent_ms={} amplification={:.2f} "
        "cpu_s_per_gib={:.2f}\n",
        name, depth, byte_count / kMiB / seconds, byte_count / kBlockSize / seconds,
        format_latencies(latencies), format_latencies(urgent_latencies),
        (engine_->get_statistics().device_written_bytes - initial.device_written_bytes) / byte_count,
        static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC / (byte_count / kGiB));
  }

  Task<> measure_urgent_latency(Histogram& latencies) {
    while (true) {
      const TimePoint due_time = get_time() + 10ms;
      co_await sleep_until(due_time);
      engine_->set_attributes(kProbeLogId, "");
      require_success(co_await engine_->wait_until_durable(kProbeLogId, wire::TRAFFIC_CLASS_SWITCHOVER));
      latencies.record(get_time() - due_time);
    }
  }

  Task<uint64_t> write_scattered(size_t block_count) {
    std::set<uint64_t> block_indexes;
    while (block_indexes.size() < block_count) {
      block_indexes.insert(random_() % block_count_);
    }
    std::vector<Extent> extents;
    extents.reserve(block_count);
    for (const uint64_t block_index : block_indexes) {
      extents.push_back({{block_index * kBlockSize, kBlockSize}});
    }
    return write_extents(LogId(random_() % kLogCount + 1), std::move(extents));
  }

  // The payload is unaligned, like a received one, so the engine copies it before append_record returns.
  Task<uint64_t> write_extents(LogId log_id, std::vector<Extent> extents) {
    constexpr auto kClass = wire::TRAFFIC_CLASS_WRITEBACK;
    require_success(co_await engine_->wait_for_capacity(kClass));
    const Sequence sequence = engine_->find_log(log_id)->get_last_position().sequence + 1;
    const Buffer payload = random_data_.slice(1, extents.size() * extents.front().range.length);
    std::byte* block = payload.data();
    for (const Extent& extent : extents) {
      for (uint64_t offset = extent.range.offset; offset < extent.range.end(); offset += kBlockSize) {
        const uint64_t version = versions_[log_id][offset / kBlockSize] = random_();
        std::memcpy(std::exchange(block, block + kBlockSize), &version, sizeof(version));
      }
    }
    require_success(
        engine_->append_record(log_id, {{{Epoch(1), sequence}, std::move(extents)}, payload}, kClass));
    require_success(co_await engine_->wait_until_durable(log_id, kClass));
    engine_->advance_commit(log_id, sequence);
    co_return payload.size();
  }

  Task<uint64_t> read_blocks(uint64_t count) {
    const LogId log_id{random_() % kLogCount + 1};
    const uint64_t first_index = align_down(random_() % block_count_, count);
    const ExtentData data =
        require_success(co_await engine_->read(log_id, {first_index * kBlockSize, count * kBlockSize}));
    const Buffer payload = concatenate_buffers(data.payload);
    for (uint64_t index = 0; index < count; ++index) {
      const Buffer version = payload.slice(index * kBlockSize, sizeof(uint64_t));
      HANDOFF_CHECK(std::memcmp(version.data(), &versions_[log_id][first_index + index], version.size()) == 0,
                    "wrong data: log_id={} block_index={}", log_id, first_index + index);
    }
    co_return payload.size();
  }

  std::string directory_;
  uint64_t data_size_;
  Duration phase_duration_;
  // The blocks of one log.
  uint64_t block_count_;
  std::vector<std::vector<uint64_t>> versions_;
  std::mt19937_64 random_{std::random_device()()};
  Buffer random_data_ = Buffer::allocate_aligned(kMiB + kBlockSize);
  std::unique_ptr<Engine> engine_;
};

void run_benchmark(uint64_t data_size, Duration phase_duration) {
  const test::TemporaryDirectory directory;
  Benchmark benchmark(directory.get_path(), data_size, phase_duration);
  fmt::print("latencies are p50/p99/max\n");
  for (const auto run_phases : {&Benchmark::run_without_limit, &Benchmark::run_with_limit}) {
    const auto shards = require_success(ShardGroup::start({}));
    shards->run_and_wait(0, [&] { return (benchmark.*run_phases)(shards->get_runtime(0)); });
  }
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print("max_resident_mib={}\n", usage.ru_maxrss / kKiB);
}

}  // namespace
}  // namespace handoff::engine

int main(int argument_count, char** arguments) {
  const auto get_argument = [&](int index, uint64_t fallback) {
    return index < argument_count ? std::max(1UL, std::stoul(arguments[index])) : fallback;
  };
  handoff::engine::run_benchmark(get_argument(1, 4) * handoff::kGiB,
                                 std::chrono::seconds(get_argument(2, 3)));
}
