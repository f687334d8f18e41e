#include "host/cache/write/writeback.h"

#include <map>
#include <set>

#include "base/flow/constants.h"
#include "base/io/combinators.h"
#include "base/io/link_wait.h"
#include "protocol/limits.h"

namespace handoff::cache {
namespace {

// A block has at most four runs of dirty sectors.
constexpr size_t kMaxRecordBlockCount = wire::kMaxRecordExtentCount / 4;

// How often a full server is asked again.
constexpr Duration kSpaceCheckInterval = 500ms;

uint64_t get_bandwidth_limit(const BandwidthLimiter* limiter) {
  return limiter == nullptr ? 0 : limiter->get_bytes_per_second();
}

}  // namespace

Writeback::Writeback(CacheShard& shard, replication::VolumeStore& store, DirtyBlocks& dirty_blocks)
    : shard_(shard), store_(store), dirty_blocks_(dirty_blocks), logs_(store.get_geometry().log_count) {
  shard_.add_pressure_listener(schedule_changed_);
}

void Writeback::start_writeback(std::vector<ZeroHandle> recovered_zero_ranges) {
  // They were all in flight at once before, so they need not wait for capacity.
  for (ZeroHandle& zero_range : recovered_zero_ranges) {
    const size_t log_index = store_.get_geometry().get_log_index(zero_range->range.offset);
    append_record(log_index, dirty_blocks_.create_recovered_zero_record(std::move(zero_range)),
                  wire::TRAFFIC_CLASS_GUEST);
  }
  has_started_ = true;
  progressed_.notify_all();
  for (size_t log_index = 0; log_index < logs_.size(); ++log_index) {
    scope_.spawn(run_background_writeback(log_index));
  }
}

Writeback::~Writeback() { shard_.remove_pressure_listener(schedule_changed_); }

Backlog Writeback::write_range(ByteRange range, const std::byte* data) {
  const bool was_empty =
      dirty_blocks_.get_queue_status(store_.get_geometry().get_log_index(range.offset)).block_count == 0;
  const Backlog growth = dirty_blocks_.write_range(range, data);
  if (was_empty || is_urgent()) {
    schedule_changed_.notify_all();
  }
  return growth;
}

void Writeback::start_draining(std::shared_ptr<BandwidthLimiter> limiter) {
  stop_draining();
  is_draining_ = true;
  meter_.min_latency.reset();
  drain_limiter_ = std::move(limiter);
  meter_.reset_peak_rate();
  update_peak_rate();
}

void Writeback::stop_draining() {
  is_draining_ = false;
  reply_awaits_commit_ = false;
  drain_limiter_.reset();
  schedule_changed_.notify_all();
}

bool Writeback::is_urgent() const {
  return is_draining_ || shard_.has_dirty_pressure() ||
         std::cmp_greater(dirty_blocks_.get_backlog().block_count,
                          shard_.get_limits().disk_dirty_block_count / 2);
}

bool Writeback::should_yield_link() const {
  return !reply_awaits_commit_ && shard_.get_link_priority().has_urgent_transfer(get_time());
}

TimePoint Writeback::get_background_start_time(size_t log_index) const {
  const QueueStatus queue = dirty_blocks_.get_queue_status(log_index);
  // A partial record waits until it is large in relation to what is in flight, which batches small writes.
  const uint64_t min_size = std::min(logs_[log_index].in_flight_bytes / 2, wire::kMaxRecordPayloadSize);
  if (queue.block_count == 0 || queue.byte_count < min_size) {
    return kNoDeadline;
  }
  return is_urgent() ? TimePoint::min() : queue.oldest_dirty_time + shard_.get_limits().max_dirty_age;
}

Task<> Writeback::run_background_writeback(size_t log_index) {
  constexpr auto kTrafficClass = wire::TRAFFIC_CLASS_WRITEBACK;
  while (status_) {
    if (const TimePoint start_time = get_background_start_time(log_index); start_time > get_time()) {
      co_await schedule_changed_.wait_until(start_time);
      continue;
    }
    if (should_yield_link()) {
      co_await sleep_for(kLinkPollInterval);
      continue;
    }
    const Backlog amount = plan_record(log_index, kTrafficClass, drain_limiter_.get());
    meter_.sustained.begin_operation();
    co_await wait_for_drain_limiter(amount.byte_count);
    const Result<> result = co_await prepare_append(log_index, amount, kTrafficClass);
    meter_.sustained.end_operation();
    if (!result) {
      co_await sleep_for(kSpaceCheckInterval);
      continue;
    }
    // Every log that waited for a window has passed the first check.
    if (should_yield_link()) {
      continue;
    }
    // Blocks that are close to the age limit share the record of one that has reached it.
    const TimePoint max_dirty_time =
        is_urgent() ? TimePoint::max() : get_time() - shard_.get_limits().max_dirty_age * 7 / 8;
    append_blocks(log_index, dirty_blocks_.find_oldest_blocks(log_index, max_dirty_time, amount),
                  kTrafficClass, drain_limiter_.get());
    co_await sleep_for(0s);
  }
}

Task<> Writeback::wait_for_drain_limiter(uint64_t byte_count) {
  const TimePoint deadline =
      drain_limiter_ ? drain_limiter_->reserve_bytes(byte_count, get_time()) : TimePoint::min();
  while (drain_limiter_ && get_time() < deadline) {
    co_await schedule_changed_.wait_until(deadline);
  }
}

bool Writeback::has_bandwidth_limit() const { return get_bandwidth_limit(drain_limiter_.get()) != 0; }

void Writeback::update_peak_rate() {
  if (has_bandwidth_limit()) {
    meter_.update_peak_rate();
  }
}

Backlog Writeback::plan_record(size_t log_index, wire::TrafficClass traffic_class,
                               const BandwidthLimiter* limiter) const {
  const QueueStatus queue = dirty_blocks_.get_queue_status(log_index);
  uint64_t max_size = store_.get_record_size(log_index, traffic_class);
  if (const uint64_t limit = get_bandwidth_limit(limiter); limit != 0) {
    // The limiter's other senders wait behind this record.
    max_size = std::clamp<uint64_t>(limit * to_seconds(flow::kMaxReplyInterval), kBlockSize, max_size);
  }
  // Estimates the size of the oldest blocks from the mean of the queue.
  const uint64_t mean_size = align_up(queue.byte_count / queue.block_count, kSectorSize);
  const auto block_count =
      static_cast<int64_t>(std::min({queue.block_count, kMaxRecordBlockCount, max_size / mean_size}));
  return {block_count, static_cast<int64_t>(std::max(block_count * mean_size, kBlockSize))};
}

Task<Result<>> Writeback::prepare_append(size_t log_index, Backlog amount, wire::TrafficClass traffic_class) {
  CO_RETURN_IF_ERROR(status_);
  const Result<> capacity = co_await store_.wait_for_capacity(log_index, amount.byte_count, traffic_class);
  if (amount.byte_count > 0) {
    last_space_check_ = capacity;
  }
  co_return capacity ? status_ : capacity;
}

// A server that fills up refuses the records in flight until it has space again, which may be never.
Task<Result<>> Writeback::wait_for_progress(size_t log_index) {
  co_await progressed_.wait_until(get_time() + kSpaceCheckInterval);
  if (!has_overdue_data(log_index)) {
    co_return {};
  }
  const Result<> space = co_await store_.check_free_space(log_index);
  if (space || space.error().code != ErrorCode::kNoSpace) {
    co_return {};
  }
  last_space_check_ = space;
  co_return space;
}

bool Writeback::has_overdue_data(size_t log_index) const {
  const Log& log = logs_[log_index];
  return log.in_flight_bytes > 0 && get_time() >= log.in_flight.front().append_time + kSpaceCheckInterval;
}

Task<Result<>> Writeback::check_free_space() {
  for (size_t log_index = 0; log_index < logs_.size(); ++log_index) {
    if (dirty_blocks_.get_queue_status(log_index).block_count > 0 || has_overdue_data(log_index)) {
      CO_RETURN_IF_ERROR(co_await store_.check_free_space(log_index));
    }
  }
  co_return {};
}

std::string Writeback::get_blocking_reason() const {
  const bool is_dirty = dirty_blocks_.get_backlog().block_count > 0;
  return is_dirty && !last_space_check_ ? last_space_check_.error().message : "";
}

void Writeback::append_blocks(size_t log_index, std::vector<Block*> blocks, wire::TrafficClass traffic_class,
                              const BandwidthLimiter* limiter) {
  // Another task may have appended the blocks during prepare_append.
  if (!blocks.empty()) {
    append_record(log_index, dirty_blocks_.create_data_record(std::move(blocks)), traffic_class, limiter);
  }
}

replication::PayloadRoute Writeback::choose_route(size_t log_index, const BandwidthLimiter* limiter) const {
  // The limiter counts one copy.
  if (get_bandwidth_limit(limiter) != 0) {
    return replication::PayloadRoute::kForwarded;
  }
  const uint64_t threshold = shard_.get_limits().forwarding_threshold_bytes;
  if (threshold == kAutomaticForwarding) {
    return replication::PayloadRoute::kAutomatic;
  }
  return is_draining_ && dirty_blocks_.get_queue_status(log_index).byte_count >= threshold
             ? replication::PayloadRoute::kForwarded
             : replication::PayloadRoute::kFanOut;
}

// Three copies of a smaller backlog take little longer than the queue of a saturated link.
void Writeback::update_flush_route() {
  const bool is_automatic =
      shard_.get_limits().forwarding_threshold_bytes == kAutomaticForwarding &&
      std::cmp_greater_equal(dirty_blocks_.get_backlog().byte_count, flow::kQueueBudget / 2);
  store_.set_flush_route(is_automatic ? replication::PayloadRoute::kAutomatic
                                      : replication::PayloadRoute::kFanOut);
}

void Writeback::append_record(size_t log_index, WritebackRecord record, wire::TrafficClass traffic_class,
                              const BandwidthLimiter* limiter) {
  Log& log = logs_[log_index];
  if (log.in_flight.empty()) {
    scope_.spawn(process_commits(log_index));
  }
  const bool is_flush = traffic_class < wire::TRAFFIC_CLASS_WRITEBACK;
  BufferList payload;
  if (!record.data.empty()) {
    payload.push_back(record.data);
    log.in_flight_bytes += record.data.size();
    meter_.begin_record(is_flush);
  }
  store_.set_bulk_route(choose_route(log_index, limiter));
  update_flush_route();
  log.last_traffic_class = traffic_class;
  auto result = store_.append(log_index, record.extents, std::move(payload), traffic_class);
  log.in_flight.push_back({std::move(record), std::move(result), get_time(), is_flush});
}

Task<> Writeback::process_commits(size_t log_index) {
  for (Log& log = logs_[log_index]; !log.in_flight.empty(); log.in_flight.pop_front()) {
    const auto& [record, future, append_time, is_flush] = log.in_flight.front();
    Result<> result = co_await future.wait();
    progressed_.notify_all();
    schedule_changed_.notify_all();
    if (!result) {
      // The record stays in flight, so its blocks stay pinned and readable.
      status_ = std::move(result);
      co_return;
    }
    if (!record.data.empty()) {
      log.in_flight_bytes -= record.data.size();
      meter_.commit_record({std::ssize(record.blocks), std::ssize(record.data)}, get_time() - append_time,
                           is_flush);
      update_peak_rate();
    }
    if (commit_listener_) {
      commit_listener_(record);
    }
    dirty_blocks_.commit_record(record);
  }
}

// Waits for the records that are in flight now.
Task<Result<>> Writeback::wait_for_commits(size_t log_index) {
  const auto& in_flight = logs_[log_index].in_flight;
  const uint64_t last_number = in_flight.empty() ? 0 : in_flight.back().record.number;
  while (status_ && !in_flight.empty() && in_flight.front().record.number <= last_number) {
    CO_RETURN_IF_ERROR(co_await wait_for_progress(log_index));
  }
  co_return status_;
}

Task<Result<>> Writeback::wait_for_logs(std::set<size_t> log_indexes) {
  for (const size_t log_index : log_indexes) {
    CO_RETURN_IF_ERROR(co_await wait_for_commits(log_index));
  }
  co_return {};
}

Task<Result<>> Writeback::flush_all(wire::TrafficClass traffic_class, BandwidthLimiter* limiter) {
  while (!has_started_) {
    co_await progressed_.wait();
  }
  std::vector<Task<Result<>>> flushes;
  for (size_t log_index = 0; log_index < logs_.size(); ++log_index) {
    if (dirty_blocks_.get_queue_status(log_index).block_count > 0 || !logs_[log_index].in_flight.empty()) {
      flushes.push_back(flush_log(log_index, dirty_blocks_.get_last_write_time(), traffic_class, limiter));
    }
  }
  co_return co_await run_all(std::move(flushes));
}

Task<Result<>> Writeback::flush_log(size_t log_index, TimePoint max_dirty_time,
                                    wire::TrafficClass traffic_class, BandwidthLimiter* limiter) {
  const auto has_earlier_write = [&] {
    return dirty_blocks_.get_queue_status(log_index).oldest_dirty_time <= max_dirty_time;
  };
  for (uint64_t flushed_bytes = 0; has_earlier_write();) {
    if (traffic_class == wire::TRAFFIC_CLASS_GUEST && flushed_bytes >= flow::kMaxGuestFlushSize) {
      traffic_class = wire::TRAFFIC_CLASS_WRITEBACK;
    }
    const Backlog amount = plan_record(log_index, traffic_class, limiter);
    if (limiter != nullptr) {
      co_await sleep_until(limiter->reserve_bytes(amount.byte_count, get_time()));
    }
    CO_RETURN_IF_ERROR(co_await prepare_append(log_index, amount, traffic_class));
    append_blocks(log_index, dirty_blocks_.find_oldest_blocks(log_index, max_dirty_time, amount),
                  traffic_class, limiter);
    flushed_bytes += amount.byte_count;
    if (has_earlier_write()) {
      co_await sleep_for(0s);
    }
  }
  if (Log& log = logs_[log_index]; !log.in_flight.empty() && log.last_traffic_class > traffic_class) {
    log.last_traffic_class = traffic_class;
    update_flush_route();
    store_.raise_priority(log_index, traffic_class);
  }
  co_return co_await wait_for_commits(log_index);
}

Task<Result<>> Writeback::flush_range(ByteRange range) {
  static_assert(wire::kSegmentAlignment % wire::kMaxRecordPayloadSize == 0);
  std::set<size_t> log_indexes;
  while (range.length > 0) {
    const size_t log_index = store_.get_geometry().get_log_index(range.offset);
    const ByteRange part = take_aligned_prefix(
        range, std::bit_floor(store_.get_record_size(log_index, wire::TRAFFIC_CLASS_GUEST)));
    const auto block_count = static_cast<int64_t>(count_blocks(part));
    const Backlog amount{block_count, static_cast<int64_t>(block_count * kBlockSize)};
    CO_RETURN_IF_ERROR(co_await prepare_append(log_index, amount, wire::TRAFFIC_CLASS_GUEST));
    append_blocks(log_index, dirty_blocks_.find_dirty_blocks(part), wire::TRAFFIC_CLASS_GUEST);
    log_indexes.insert(log_index);
  }
  co_return co_await wait_for_logs(std::move(log_indexes));
}

// Other disks free descriptors without notifying this one.
Task<Result<ZeroHandle>> Writeback::wait_for_zero_descriptor() {
  while (true) {
    if (ZeroHandle descriptor = dirty_blocks_.allocate_zero_descriptor()) {
      co_return descriptor;
    }
    co_await progressed_.wait_until(get_time() + kSpaceCheckInterval);
    CO_RETURN_IF_ERROR(status_);
  }
}

Task<Result<>> Writeback::write_zeroes(ByteRange range, bool force_unit_access) {
  const replication::VolumeGeometry& geometry = store_.get_geometry();
  std::set<size_t> log_indexes;
  while (range.length > 0) {
    ByteRange step = get_aligned_prefix(range, geometry.segment_size * wire::kMaxRecordExtentCount);
    step = dirty_blocks_.limit_zero_range(step);
    range = make_range(step.end(), range.end());
    std::map<size_t, std::vector<Extent>> extents_by_log;
    while (step.length > 0) {
      const ByteRange part = take_aligned_prefix(step, geometry.segment_size);
      extents_by_log[geometry.get_log_index(part.offset)].push_back({part, ExtentKind::kZero});
    }
    for (auto& [log_index, extents] : extents_by_log) {
      CO_ASSIGN_OR_RETURN(ZeroHandle descriptor, co_await wait_for_zero_descriptor());
      CO_RETURN_IF_ERROR(
          co_await prepare_append(log_index, {std::ssize(extents), 0}, wire::TRAFFIC_CLASS_GUEST));
      append_record(log_index, dirty_blocks_.create_zero_record(std::move(extents), std::move(descriptor)),
                    wire::TRAFFIC_CLASS_GUEST);
      log_indexes.insert(log_index);
    }
    co_await sleep_for(0s);
  }
  if (force_unit_access) {
    co_return co_await wait_for_logs(std::move(log_indexes));
  }
  co_return {};
}

Duration Writeback::estimate_latency() const {
  Duration latency{};
  for (size_t log_index = 0; log_index < logs_.size(); ++log_index) {
    if (dirty_blocks_.get_queue_status(log_index).block_count > 0 || !logs_[log_index].in_flight.empty()) {
      latency = std::max(latency, store_.estimate_flush_latency(log_index));
    }
  }
  return latency;
}

void Writeback::erase_ranges_in_flight(ExtentMap& map) const {
  for (const Log& log : logs_) {
    for (const AppendedRecord& appended : log.in_flight) {
      for (const Extent& extent : appended.record.extents) {
        map.erase_range(extent.range);
      }
    }
  }
}

}  // namespace handoff::cache
