#include "cache/writeback.h"

#include <map>
#include <set>

#include "io/combinators.h"
#include "protocol/limits.h"

namespace handoff::cache {
namespace {

// A block has at most four runs of dirty sectors.
constexpr size_t kMaxRecordBlockCount = wire::kMaxRecordExtentCount / 4;

// Bulk records and their window follow the measured rate, because a flush waits for the records before it.
constexpr Duration kBulkRecordDuration = 10ms;
constexpr uint64_t kMinBulkRecordSize = 128 * kKiB;
constexpr Duration kBulkWindowDuration = 50ms;
constexpr uint64_t kMinBulkWindowSize = 1 * kMiB;
// For each log. Flushes may use twice as much, so that background writeback cannot block them.
constexpr uint64_t kMaxBulkWindowSize = 8 * kMiB;
constexpr size_t kMaxBulkWindowRecordCount = 32;
// For discards behind refused data. With their copies, they stay below the tail limit of storage.
constexpr size_t kMaxDiscardWindowRecordCount = 16384;

// A guest flush writes the remainder of a log as bulk traffic, so that it cannot starve other guests.
constexpr int64_t kMaxGuestClassFlushSize = 8 * kMiB;
// A flush uses larger records than background writeback, because each record may cost it a sync.
constexpr uint64_t kFlushRecordSizeFactor = 4;
constexpr Duration kCreditRetryInterval = 500ms;

uint64_t scale_to_rate(const WritebackMeter& meter, Duration duration, uint64_t min_size, uint64_t max_size) {
  return std::clamp<double>(meter.sustained.get_bytes_per_second() * to_seconds(duration), min_size,
                            max_size);
}

}  // namespace

Writeback::Writeback(CacheShard& shard, replication::VolumeStore& store, DirtyBlocks& dirty_blocks)
    : shard_(shard), store_(store), dirty_blocks_(dirty_blocks), logs_(store.get_geometry().log_count) {
  shard_.add_pressure_listener(schedule_changed_);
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

void Writeback::start_draining(std::shared_ptr<TokenBucket> rate_limit) {
  stop_draining();
  is_draining_ = true;
  meter_.min_latency.reset();
  rate_limit_ = std::move(rate_limit);
  peak_bytes_per_second_ = 0;
  update_peak_rate();
}

void Writeback::stop_draining() {
  is_draining_ = false;
  rate_limit_.reset();
  schedule_changed_.notify_all();
}

bool Writeback::is_urgent() const {
  return is_draining_ || shard_.has_dirty_pressure() ||
         std::cmp_greater(dirty_blocks_.get_backlog().block_count,
                          shard_.get_limits().disk_dirty_block_count / 2);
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
    const Backlog amount = plan_record(log_index, kTrafficClass);
    meter_.sustained.begin_operation();
    co_await wait_for_rate_limit(amount.byte_count);
    const Result<> result = co_await prepare_append(log_index, amount, kTrafficClass);
    meter_.sustained.end_operation();
    if (!result) {
      co_await sleep_for(kCreditRetryInterval);
      continue;
    }
    // Blocks that are close to the age limit share the record of one that has reached it.
    const TimePoint max_dirty_time =
        is_urgent() ? TimePoint::max() : get_time() - shard_.get_limits().max_dirty_age * 7 / 8;
    append_blocks(log_index, dirty_blocks_.find_oldest_blocks(log_index, max_dirty_time, amount),
                  kTrafficClass);
    co_await sleep_for(0s);
  }
}

Task<> Writeback::wait_for_rate_limit(uint64_t byte_count) {
  const TimePoint deadline =
      rate_limit_ ? rate_limit_->reserve_tokens(byte_count, get_time()) : TimePoint::min();
  while (rate_limit_ && get_time() < deadline) {
    co_await schedule_changed_.wait_until(deadline);
  }
}

void Writeback::update_peak_rate() {
  if (rate_limit_ && meter_.burst.get_bytes_per_second() > peak_bytes_per_second_) {
    peak_bytes_per_second_ = meter_.burst.get_bytes_per_second();
    peak_latency_ = meter_.smoothed_latency;
  }
}

// A rate limit keeps the records few and small, so only the peak shows what storage can take. A higher
// latency shows that storage has become slower since.
double Writeback::estimate_flush_rate() const {
  const double factor = meter_.smoothed_latency > peak_latency_
                            ? to_seconds(peak_latency_) / to_seconds(meter_.smoothed_latency)
                            : 1;
  return std::max(meter_.sustained.get_bytes_per_second(), peak_bytes_per_second_ * factor);
}

Backlog Writeback::plan_record(size_t log_index, wire::TrafficClass traffic_class) const {
  const QueueStatus queue = dirty_blocks_.get_queue_status(log_index);
  const uint64_t bulk_size = store_.get_bulk_record_size(log_index);
  const uint64_t max_size =
      traffic_class == wire::TRAFFIC_CLASS_WRITEBACK
          ? std::min(bulk_size, scale_to_rate(meter_, kBulkRecordDuration, kMinBulkRecordSize,
                                              wire::kMaxRecordPayloadSize))
          : std::min(kFlushRecordSizeFactor * bulk_size, wire::kMaxRecordPayloadSize);
  // Estimates the size of the oldest blocks from the mean of the queue, so that little credit is unused.
  const uint64_t mean_size = align_up(queue.byte_count / queue.block_count, kSectorSize);
  const auto block_count =
      static_cast<int64_t>(std::min({queue.block_count, kMaxRecordBlockCount, max_size / mean_size}));
  return {block_count, static_cast<int64_t>(std::max(block_count * mean_size, kBlockSize))};
}

bool Writeback::has_window_capacity(size_t log_index, wire::TrafficClass traffic_class) const {
  const Log& log = logs_[log_index];
  if (traffic_class != wire::TRAFFIC_CLASS_WRITEBACK) {
    return log.in_flight.size() < 2 * kMaxBulkWindowRecordCount &&
           log.in_flight_bytes < 2 * kMaxBulkWindowSize;
  }
  return log.in_flight.size() < kMaxBulkWindowRecordCount &&
         log.in_flight_bytes <
             scale_to_rate(meter_, kBulkWindowDuration, kMinBulkWindowSize, kMaxBulkWindowSize);
}

Task<Result<>> Writeback::prepare_append(size_t log_index, Backlog amount, wire::TrafficClass traffic_class) {
  // A discard must reach the log even if full servers refuse a whole window of data, to free their space.
  const auto can_exceed_window = [&] {
    return amount.byte_count == 0 && !last_data_credit_ && has_overdue_data(log_index) &&
           logs_[log_index].in_flight.size() < kMaxDiscardWindowRecordCount;
  };
  while (status_ && !has_window_capacity(log_index, traffic_class) && !can_exceed_window()) {
    if (const Result<> progress = co_await wait_for_progress(log_index); !progress && !can_exceed_window()) {
      co_return progress;
    }
  }
  CO_RETURN_IF_ERROR(status_);
  const Result<> credit =
      co_await store_.acquire_credit(log_index, amount.byte_count, amount.block_count, traffic_class);
  if (amount.byte_count > 0) {
    last_data_credit_ = credit;
  }
  co_return credit ? status_ : credit;
}

// A server that fills up refuses the records in flight until it has space again, which may be never.
Task<Result<>> Writeback::wait_for_progress(size_t log_index) {
  co_await progressed_.wait_until(get_time() + kCreditRetryInterval);
  if (!has_overdue_data(log_index)) {
    co_return {};
  }
  const Result<> space = co_await check_log_space(log_index);
  if (space || space.error().code != ErrorCode::kNoSpace) {
    co_return {};
  }
  last_data_credit_ = space;
  co_return space;
}

bool Writeback::has_overdue_data(size_t log_index) const {
  const Log& log = logs_[log_index];
  return log.in_flight_bytes > 0 && get_time() >= log.in_flight.front().append_time + kCreditRetryInterval;
}

Task<Result<>> Writeback::check_log_space(size_t log_index) {
  return store_.acquire_credit(log_index, kSectorSize, 1, wire::TRAFFIC_CLASS_GUEST);
}

Task<Result<>> Writeback::check_free_space() {
  for (size_t log_index = 0; log_index < logs_.size(); ++log_index) {
    if (dirty_blocks_.get_queue_status(log_index).block_count > 0 || has_overdue_data(log_index)) {
      CO_RETURN_IF_ERROR(co_await check_log_space(log_index));
    }
  }
  co_return {};
}

std::string Writeback::get_obstacle() const {
  const bool is_dirty = dirty_blocks_.get_backlog().block_count > 0;
  return is_dirty && !last_data_credit_ ? last_data_credit_.error().message : "";
}

void Writeback::append_blocks(size_t log_index, std::vector<Block*> blocks,
                              wire::TrafficClass traffic_class) {
  // Another task may have appended the blocks during prepare_append.
  if (!blocks.empty()) {
    append_record(log_index, dirty_blocks_.create_data_record(std::move(blocks)), traffic_class);
  }
}

void Writeback::append_record(size_t log_index, Record record, wire::TrafficClass traffic_class) {
  Log& log = logs_[log_index];
  if (log.in_flight.empty()) {
    scope_.spawn(process_commits(log_index));
  }
  BufferList payload;
  if (!record.data.empty()) {
    payload.push_back(record.data);
    log.in_flight_bytes += record.data.size();
    meter_.begin_record();
  }
  const bool should_forward = is_draining_ && dirty_blocks_.get_queue_status(log_index).byte_count >=
                                                  shard_.get_limits().forwarding_threshold_bytes;
  store_.set_bulk_route(should_forward ? replication::PayloadRoute::kForwarded
                                       : replication::PayloadRoute::kFanOut);
  log.last_traffic_class = traffic_class;
  auto result = store_.append(log_index, record.extents, std::move(payload), traffic_class);
  log.in_flight.push_back({std::move(record), std::move(result), get_time()});
}

Task<> Writeback::process_commits(size_t log_index) {
  for (Log& log = logs_[log_index]; !log.in_flight.empty(); log.in_flight.pop_front()) {
    const auto& [record, future, append_time] = log.in_flight.front();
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
      meter_.commit_record({std::ssize(record.blocks), std::ssize(record.data)}, get_time() - append_time);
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

Task<Result<>> Writeback::flush_all(wire::TrafficClass traffic_class) {
  std::vector<Task<Result<>>> flushes;
  for (size_t log_index = 0; log_index < logs_.size(); ++log_index) {
    if (dirty_blocks_.get_queue_status(log_index).block_count > 0 || !logs_[log_index].in_flight.empty()) {
      flushes.push_back(flush_log(log_index, dirty_blocks_.get_last_write_time(), traffic_class));
    }
  }
  co_return co_await run_all(std::move(flushes));
}

Task<Result<>> Writeback::flush_log(size_t log_index, TimePoint max_dirty_time,
                                    wire::TrafficClass traffic_class) {
  const auto has_earlier_write = [&] {
    return dirty_blocks_.get_queue_status(log_index).oldest_dirty_time <= max_dirty_time;
  };
  for (int64_t flushed_bytes = 0; has_earlier_write();) {
    if (traffic_class == wire::TRAFFIC_CLASS_GUEST && flushed_bytes >= kMaxGuestClassFlushSize) {
      traffic_class = wire::TRAFFIC_CLASS_WRITEBACK;
    }
    const Backlog amount = plan_record(log_index, traffic_class);
    CO_RETURN_IF_ERROR(co_await prepare_append(log_index, amount, traffic_class));
    append_blocks(log_index, dirty_blocks_.find_oldest_blocks(log_index, max_dirty_time, amount),
                  traffic_class);
    flushed_bytes += amount.byte_count;
    if (has_earlier_write()) {
      co_await sleep_for(0s);
    }
  }
  if (Log& log = logs_[log_index]; !log.in_flight.empty() && log.last_traffic_class > traffic_class) {
    log.last_traffic_class = traffic_class;
    store_.raise_priority(log_index, traffic_class);
  }
  co_return co_await wait_for_commits(log_index);
}

Task<Result<>> Writeback::flush_range(ByteRange range) {
  static_assert(wire::kSegmentAlignment % wire::kMaxRecordPayloadSize == 0);
  std::set<size_t> log_indexes;
  while (range.length > 0) {
    const ByteRange part = take_aligned_prefix(range, wire::kMaxRecordPayloadSize);
    const size_t log_index = store_.get_geometry().get_log_index(part.offset);
    const auto block_count = static_cast<int64_t>(count_blocks(part));
    const Backlog amount{block_count, static_cast<int64_t>(block_count * kBlockSize)};
    CO_RETURN_IF_ERROR(co_await prepare_append(log_index, amount, wire::TRAFFIC_CLASS_GUEST));
    append_blocks(log_index, dirty_blocks_.find_dirty_blocks(part), wire::TRAFFIC_CLASS_GUEST);
    log_indexes.insert(log_index);
  }
  co_return co_await wait_for_logs(std::move(log_indexes));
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
      CO_RETURN_IF_ERROR(
          co_await prepare_append(log_index, {std::ssize(extents), 0}, wire::TRAFFIC_CLASS_GUEST));
      append_record(log_index, dirty_blocks_.create_zero_record(std::move(extents)),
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
  Duration latency = dirty_blocks_.get_backlog().block_count > 0 ? meter_.smoothed_latency : 0s;
  for (const Log& log : logs_) {
    if (!log.in_flight.empty()) {
      latency = std::max(latency, get_time() - log.in_flight.front().append_time);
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
