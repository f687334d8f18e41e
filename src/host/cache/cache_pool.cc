#include "host/cache/cache_pool.h"

#include "host/cache/read/base_layer.h"

namespace handoff::cache {
namespace {

constexpr size_t kMinBlockCount = 16;
constexpr size_t kReserveDivisor = 16;
constexpr size_t kMaxBatchBlockCount = 32;
// The batches of all shards together are at most this fraction of the host's dirty limit.
constexpr size_t kBatchDivisor = 64;
// Prevents an overflow in deadlines.
constexpr Duration kHighestMaxDirtyAge = std::chrono::years(1);

CacheLimits compute_limits(const CacheOptions& options, size_t block_count, size_t shard_count) {
  const auto dirty_count = std::clamp<size_t>(options.max_dirty_bytes / kBlockSize, 1, block_count * 3 / 4);
  return {
      .block_count = block_count,
      .reserve_block_count = block_count / kReserveDivisor,
      .host_dirty_block_count = dirty_count,
      .disk_dirty_block_count =
          std::clamp<size_t>(options.max_dirty_bytes_per_disk / kBlockSize, 1, dirty_count),
      .batch_block_count =
          std::clamp<size_t>(dirty_count / shard_count / kBatchDivisor, 1, kMaxBatchBlockCount),
      .max_dirty_age = std::min(options.max_dirty_age, kHighestMaxDirtyAge),
      .forwarding_threshold_bytes = options.forwarding_threshold_bytes,
  };
}

}  // namespace

CachePool::CachePool(const CacheOptions& options, const std::vector<Runtime*>& shards)
    : region_(options.memory_fd, std::max(options.capacity_bytes / kBlockSize, kMinBlockCount)),
      limits_(compute_limits(options, region_.get_block_count(), shards.size())),
      dirty_blocks_factory_(options.dirty_blocks_factory),
      base_layer_(std::make_unique<BaseLayer>(limits_.block_count)),
      recovered_(recover_region(region_, *base_layer_)),
      allocator_(region_, std::move(recovered_.free_blocks)) {
  std::ranges::sort(recovered_.groups, std::greater(),
                    [](const auto& group) { return group.state.record_id; });
  for (Runtime* runtime : shards) {
    slots_.emplace_back(std::make_shared<ShardSlot>())->runtime = runtime;
  }
}

CachePool::~CachePool() = default;

std::optional<RecoveredGroup> CachePool::take_recovered_group(
    const std::function<bool(const RecoveredGroup&)>& predicate) {
  const std::lock_guard lock(recovered_groups_mutex_);
  const auto entry = std::ranges::find_if(recovered_.groups, predicate);
  if (entry == recovered_.groups.end()) {
    return std::nullopt;
  }
  RecoveredGroup group = std::move(*entry);
  recovered_.groups.erase(entry);
  return group;
}

// Each disk needs at least one block of it.
size_t CachePool::get_dirty_reserve_block_count() const {
  const size_t limit = limits_.host_dirty_block_count;
  return std::clamp(2 * get_disk_count(), limit / 8, limit / 2);
}

// With the smallest reserve, the pressure starts at half of the limit.
bool CachePool::add_dirty_blocks(int64_t count) {
  const int64_t host_count = dirty_block_count_ += count;
  // The hysteresis keeps a steady writer from notifying every disk of the host for each batch.
  const bool had_pressure = has_dirty_pressure_;
  const size_t threshold = get_shared_dirty_block_count() * (had_pressure ? 7 : 8) / 14;
  const bool has_pressure = std::cmp_greater(host_count, threshold);
  if (has_pressure != had_pressure) {
    has_dirty_pressure_ = has_pressure;
  }
  return has_pressure && !had_pressure;
}

}  // namespace handoff::cache
