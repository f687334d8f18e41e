#include "host/attachment/disk_set.h"

#include "base/common/scope_exit.h"
#include "base/flow/constants.h"
#include "base/io/combinators.h"
#include "protocol/layers.h"

namespace handoff::attachment {

DiskSet::DiskSet(const Environment& environment, const wire::GroupLayout& layout)
    : ownership_(environment.storage_pool, layout),
      publisher_(environment.cache_shard.get_region(), ownership_, layout) {
  for (int index = 0; index < layout.disks_size(); ++index) {
    add_cache(environment, {.record = publisher_.get_disk_record(index)});
  }
  observe_chains();
}

DiskSet::DiskSet(const Environment& environment, const wire::GroupLayout& layout,
                 cache::RecoveredGroup recovered)
    : ownership_(environment.storage_pool, layout), publisher_(recovered, ownership_, layout) {
  for (cache::DiskMemory& memory : recovered.disks) {
    add_cache(environment, std::move(memory));
  }
  observe_chains();
}

void DiskSet::add_cache(const Environment& environment, cache::DiskMemory memory) {
  const size_t index = caches_.size();
  caches_.push_back(std::make_unique<cache::CachedDisk>(environment.cache_shard, ownership_.get_disk(index),
                                                        ownership_.get_chain(index), std::move(memory)));
}

void DiskSet::observe_chains() {
  ownership_.set_chain_observer(
      [this](size_t index) { caches_[index]->replace_chain(ownership_.get_chain(index)); });
}

void DiskSet::inherit_state(const DiskSet& previous, Epoch promised_epoch) {
  ownership_.raise_read_floors(previous.ownership_.list_checkpoints());
  publisher_.inherit_state(previous.ownership_, promised_epoch);
}

void DiskSet::take_clean_blocks(DiskSet& previous) {
  previous.publisher_.erase_record();
  const wire::GroupLayout layout = ownership_.get_layout();
  const wire::GroupLayout previous_layout = previous.ownership_.get_layout();
  std::vector<bool> is_taken(previous.caches_.size());
  for (int index = 0; index < layout.disks_size(); ++index) {
    for (int previous_index = 0; previous_index < previous_layout.disks_size(); ++previous_index) {
      const wire::DiskLayout& previous_disk = previous_layout.disks(previous_index);
      if (!is_taken[previous_index] && wire::has_overlay_of(layout.disks(index), previous_disk) &&
          layout.disks(index).overlay().size() >= previous_disk.overlay().size()) {
        caches_[index]->take_clean_blocks(*previous.caches_[previous_index]);
        is_taken[previous_index] = true;
        break;
      }
    }
  }
}

Task<> DiskSet::load_layer_maps(Duration timeout) {
  const auto load_map = [](cache::CachedDisk& disk) -> Task<Result<>> {
    co_await disk.load_layer_map();
    co_return {};
  };
  std::ignore = co_await run_with_timeout(run_on_caches(load_map), timeout, "loading the layer maps");
}

Task<Result<>> DiskSet::reacquire_after_crash() {
  const Result<> reacquired = co_await ownership_.reacquire_restored();
  // After a failure the logs are closed, so that a waiting flush fails.
  std::ranges::for_each(caches_, &cache::CachedDisk::resume_writeback);
  co_return reacquired;
}

cache::WritebackStatus DiskSet::get_writeback_status() const {
  cache::WritebackStatus total;
  Duration max_latency{};
  for (const auto& cache : caches_) {
    const cache::WritebackStatus status = cache->get_writeback_status();
    total.dirty_bytes += status.dirty_bytes;
    total.dirty_extent_count += status.dirty_extent_count;
    total.dirty_bytes_per_second += status.dirty_bytes_per_second;
    total.committed_bytes += status.committed_bytes;
    total.writeback_bytes_per_second += status.writeback_bytes_per_second;
    total.flush_bytes_per_second += status.flush_bytes_per_second;
    total.has_bandwidth_limit |= status.has_bandwidth_limit;
    total.queueing_duration += status.queueing_duration;
    max_latency = std::max(max_latency, status.estimated_flush_duration - status.queueing_duration);
    total.held_reply_duration = std::max(total.held_reply_duration, status.held_reply_duration);
    if (!status.is_converged) {
      // Applies only if every disk that has not converged is queued.
      total.is_queued = (total.is_converged || total.is_queued) && status.is_queued;
    }
    total.is_converged = total.is_converged && status.is_converged;
    total.blocking_reason = status.blocking_reason.empty() ? total.blocking_reason : status.blocking_reason;
  }
  total.estimated_flush_duration = max_latency + total.queueing_duration;
  return total;
}

Task<Result<>> DiskSet::flush() { return run_on_caches(&cache::CachedDisk::flush); }

Task<Result<>> DiskSet::converge_writeback() {
  for (const auto& cache : caches_) {
    cache->start_convergence(nullptr);
  }
  const ScopeExit stop_convergence(
      [this] { std::ranges::for_each(caches_, &cache::CachedDisk::stop_convergence); });
  // Unlike the convergence, a flush fails if a server is full.
  CO_RETURN_IF_ERROR(co_await flush());
  // The first target may include the queue that the flush has built. It shrinks with that queue, unless
  // storage is slow in itself.
  constexpr Duration kShortFlushDuration = 8ms;
  constexpr Duration kMaxSettlingDuration = 2s;
  for (TimePoint deadline = kNoDeadline;;) {
    const cache::WritebackStatus status = get_writeback_status();
    if (status.is_converged) {
      deadline = std::min(deadline, get_time() + kMaxSettlingDuration);
    }
    if (status.dirty_bytes == 0 ||
        (status.is_converged &&
         (status.estimated_flush_duration <= kShortFlushDuration || get_time() >= deadline))) {
      co_return {};
    }
    co_await sleep_for(flow::kMaxReplyInterval);
  }
}

Task<Result<>> DiskSet::check_free_space() { return run_on_caches(&cache::CachedDisk::check_free_space); }

Task<Result<>> DiskSet::write_back_early(BandwidthLimiter& limiter) {
  return run_on_caches([&](cache::CachedDisk& disk) { return disk.write_back_early(limiter); });
}

Task<Result<>> DiskSet::flush_for_switchover() {
  return run_on_caches(&cache::CachedDisk::flush_for_switchover);
}

Task<Result<>> DiskSet::run_on_caches(const std::function<Task<Result<>>(cache::CachedDisk&)>& operation) {
  std::vector<Task<Result<>>> tasks;
  tasks.reserve(caches_.size());
  for (const auto& cache : caches_) {
    tasks.push_back(operation(*cache));
  }
  return run_all(std::move(tasks));
}

}  // namespace handoff::attachment
