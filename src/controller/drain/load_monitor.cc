#include "controller/drain/load_monitor.h"

namespace handoff::controller {
namespace {

constexpr int kChunkSampleCount = 60;
// 24 hours of operations.
constexpr size_t kMaxChunkCount = 1440;
// The number of samples between two saves. A failover loses only the unsaved ones.
constexpr int kSavedSampleInterval = 10;
constexpr size_t kMaxReturnedSampleCount = 1000;

}  // namespace

LoadMonitor::LoadMonitor(const TermContext& context, const MigrationManager& migrations,
                         DrainScheduler& drains)
    : context_(context), inventory_(context.inventory), migrations_(migrations), drains_(drains) {
  tasks_.spawn(sample_forever());
}

Task<> LoadMonitor::sample_forever() {
  while (true) {
    record_sample(co_await drains_.wait_for_start_or_end(get_time() + wire::kReportInterval));
  }
}

bool LoadMonitor::is_operation_active() const {
  return drains_.get_active_count() > 0 || std::ranges::any_of(inventory_.rollouts, [](const auto& entry) {
           return entry.second.has_runner();
         });
}

void LoadMonitor::record_sample(bool has_drain_changed) {
  const bool is_active = is_operation_active();
  if (is_active || has_drain_changed) {
    // The nodes report the last load of an operation after its end.
    sampling_end_time_ = get_time() + ReportHistory::kMaxReportGap;
  }
  // While the catalog is read-only, the writes of samples would only accumulate.
  if (get_time() < sampling_end_time_ && inventory_.check_writable()) {
    store_sample(take_sample(), !is_active);
  } else {
    memory_sends_.record_value(migrations_.get_statistics().memory_sent_bytes);
  }
}

v1::LoadSample LoadMonitor::take_sample() {
  v1::LoadSample sample;
  sample.set_sample_time_ns(context_.get_wall_time_ns());
  for (const auto& [name, host] : inventory_.hosts) {
    if (host->is_reporting()) {
      sample.set_dirty_bytes(sample.dirty_bytes() + host->cache.dirty_bytes());
      sample.set_writeback_bytes_per_second(sample.writeback_bytes_per_second() + host->writeback.get_rate());
      sample.set_storage_read_bytes_per_second(sample.storage_read_bytes_per_second() +
                                               host->storage_reads.get_rate());
    }
  }
  for (const auto& [server_id, server] : inventory_.servers) {
    sample.set_device_write_bytes_per_second(sample.device_write_bytes_per_second() +
                                             (server.is_up() ? server.device_writes.get_rate() : 0));
  }
  for (const auto& [drain_id, drain] : inventory_.drains) {
    if (drain->is_active()) {
      sample.set_memory_remaining_bytes(sample.memory_remaining_bytes() +
                                        drains_.describe_drain(*drain).memory_remaining_bytes());
    }
  }
  for (const v1::Migration* migration : migrations_.list_active_migrations()) {
    const wire::MemoryProgress& memory = migration->status().memory();
    sample.set_memory_dirty_bytes_per_second(sample.memory_dirty_bytes_per_second() +
                                             memory.dirty_bytes_per_second());
    sample.set_throttle_percentage(std::max(sample.throttle_percentage(), memory.throttle_percentage()));
  }
  memory_sends_.record_value(migrations_.get_statistics().memory_sent_bytes);
  sample.set_memory_sent_bytes_per_second(memory_sends_.get_rate());
  return sample;
}

void LoadMonitor::store_sample(v1::LoadSample sample, bool is_last) {
  auto& chunks = inventory_.load_chunks;
  if (chunks.empty() || chunks.rbegin()->second.record.samples_size() >= kChunkSampleCount) {
    const uint64_t chunk_id = chunks.empty() ? 1 : chunks.rbegin()->first + 1;
    inventory_.edit_without_saving(chunks[chunk_id]).set_id(chunk_id);
  }
  auto& chunk = chunks.rbegin()->second;
  if (is_last || (chunk.record.samples_size() + 1) % kSavedSampleInterval == 0) {
    *inventory_.edit_record(chunk)->add_samples() = std::move(sample);
  } else {
    *inventory_.edit_without_saving(chunk).add_samples() = std::move(sample);
  }
  if (chunks.size() > kMaxChunkCount) {
    inventory_.erase_oldest_record(chunks);
  }
}

v1::LoadHistory LoadMonitor::get_history(const v1::LoadHistoryRequest& request) const {
  std::vector<const v1::LoadSample*> samples;
  for (const auto& [chunk_id, chunk] : inventory_.load_chunks) {
    for (const v1::LoadSample& sample : chunk.record.samples()) {
      if (sample.sample_time_ns() >= request.start_time_ns() &&
          (request.end_time_ns() == 0 || sample.sample_time_ns() <= request.end_time_ns())) {
        samples.push_back(&sample);
      }
    }
  }
  // The wall clock may have been set back.
  std::ranges::sort(samples, {}, &v1::LoadSample::sample_time_ns);
  v1::LoadHistory history;
  const size_t count = std::min(samples.size(), kMaxReturnedSampleCount);
  for (size_t index = 0; index < count; ++index) {
    *history.add_samples() = *samples[index * (samples.size() - 1) / std::max<size_t>(count - 1, 1)];
  }
  return history;
}

}  // namespace handoff::controller
