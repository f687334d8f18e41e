#pragma once

#include <functional>
#include <list>

#include "base/common/bandwidth_limiter.h"
#include "host/cache/write/writeback_meter.h"

namespace handoff::cache {

// Appends one disk's dirty data to its logs, in the background and for flushes. Each flush appends its own
// records, so it never waits behind a request of a lower traffic class. The store limits what is in flight.
class Writeback {
 public:
  Writeback(CacheShard& shard, replication::VolumeStore& store, DirtyBlocks& dirty_blocks);
  ~Writeback();

  // Must be called once. It first appends recovered_zero_ranges, which precede all dirty data.
  void start_writeback(std::vector<ZeroHandle> recovered_zero_ranges);

  // Calls DirtyBlocks::write_range and schedules the writeback. Precondition: `range` is in one segment.
  Backlog write_range(ByteRange range, const std::byte* data);
  // Waits for start_writeback, and commits every write that preceded the call. The records wait for
  // `limiter`, which may be null.
  Task<Result<>> flush_all(wire::TrafficClass traffic_class, BandwidthLimiter* limiter = nullptr);
  Task<Result<>> flush_range(ByteRange range);
  // Fails with kNoSpace if a full server would refuse some of the dirty data.
  Task<Result<>> check_free_space();
  // Appends the zero extents before it returns, which orders them against earlier and later writes.
  Task<Result<>> write_zeroes(ByteRange range, bool force_unit_access);

  // Writes back regardless of age and dirty limits. The records wait for `limiter`, which may be null.
  void start_draining(std::shared_ptr<BandwidthLimiter> limiter);
  void stop_draining();
  // While it is set, background writeback does not yield to urgent transfers. stop_draining clears it.
  void set_reply_awaits_commit(bool awaits_commit) { reply_awaits_commit_ = awaits_commit; }

  const WritebackMeter& get_meter() const { return meter_; }
  bool has_bandwidth_limit() const;
  // The commit latency that a flush would see: 0 if nothing is uncommitted. It rises while storage does not
  // answer.
  Duration estimate_latency() const;
  // An error once an append has failed.
  const Result<>& get_status() const { return status_; }
  // Why storage refused the latest data record, while data is dirty. Otherwise an empty string.
  std::string get_blocking_reason() const;
  // Notified after each commit or failure.
  Condition& get_progress_condition() { return progressed_; }
  // `listener` is called before the record's blocks become clean.
  void set_commit_listener(std::function<void(const WritebackRecord&)> listener) {
    commit_listener_ = std::move(listener);
  }
  // Erases the ranges of the records in flight from `map`.
  void erase_ranges_in_flight(ExtentMap& map) const;

 private:
  struct AppendedRecord {
    WritebackRecord record;
    Future<Result<>> result;
    TimePoint append_time;
    bool is_flush = false;
  };

  struct Log {
    std::list<AppendedRecord> in_flight;
    uint64_t in_flight_bytes = 0;
    // Of the last record. Its predecessors are at least as urgent.
    wire::TrafficClass last_traffic_class{};
  };

  Task<Result<ZeroHandle>> wait_for_zero_descriptor();
  Task<> run_background_writeback(size_t log_index);
  bool is_urgent() const;
  bool should_yield_link() const;
  TimePoint get_background_start_time(size_t log_index) const;
  Task<> wait_for_drain_limiter(uint64_t byte_count);
  void update_peak_rate();
  Backlog plan_record(size_t log_index, wire::TrafficClass traffic_class,
                      const BandwidthLimiter* limiter) const;
  Task<Result<>> prepare_append(size_t log_index, Backlog amount, wire::TrafficClass traffic_class);
  Task<Result<>> wait_for_progress(size_t log_index);
  bool has_overdue_data(size_t log_index) const;
  replication::PayloadRoute choose_route(size_t log_index, const BandwidthLimiter* limiter) const;
  void update_flush_route();
  void append_blocks(size_t log_index, std::vector<Block*> blocks, wire::TrafficClass traffic_class,
                     const BandwidthLimiter* limiter = nullptr);
  void append_record(size_t log_index, WritebackRecord record, wire::TrafficClass traffic_class,
                     const BandwidthLimiter* limiter = nullptr);
  Task<> process_commits(size_t log_index);
  Task<Result<>> flush_log(size_t log_index, TimePoint max_dirty_time, wire::TrafficClass traffic_class,
                           BandwidthLimiter* limiter);
  Task<Result<>> wait_for_commits(size_t log_index);
  Task<Result<>> wait_for_logs(std::set<size_t> log_indexes);

  CacheShard& shard_;
  replication::VolumeStore& store_;
  DirtyBlocks& dirty_blocks_;
  std::vector<Log> logs_;
  WritebackMeter meter_;
  Result<> status_;
  Result<> last_space_check_;
  bool has_started_ = false;
  bool is_draining_ = false;
  bool reply_awaits_commit_ = false;
  std::shared_ptr<BandwidthLimiter> drain_limiter_;
  std::function<void(const WritebackRecord&)> commit_listener_;
  Condition progressed_;
  // Notified when get_background_start_time may have decreased.
  Condition schedule_changed_;
  TaskScope scope_;
};

}  // namespace handoff::cache
