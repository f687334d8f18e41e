#pragma once

#include <functional>
#include <list>

#include "cache/writeback_meter.h"
#include "common/token_bucket.h"

namespace handoff::cache {

// Appends one disk's dirty data to its logs, in the background and for flushes. Each flush acquires its own
// credit and appends its own records, so it never waits behind a request of a lower traffic class.
class Writeback {
 public:
  Writeback(CacheShard& shard, replication::VolumeStore& store, DirtyBlocks& dirty_blocks);
  ~Writeback();

  // Calls DirtyBlocks::write_range and schedules the writeback. Precondition: `range` is in one segment.
  Backlog write_range(ByteRange range, const std::byte* data);
  // Commits every write that preceded the call.
  Task<Result<>> flush_all(wire::TrafficClass traffic_class);
  Task<Result<>> flush_range(ByteRange range);
  // Fails with kNoSpace if a full server would refuse some of the dirty data.
  Task<Result<>> check_free_space();
  // Appends the zero extents before it returns, which orders them against earlier and later writes.
  Task<Result<>> write_zeroes(ByteRange range, bool force_unit_access);

  // Writes back regardless of age and limits, with a token of rate_limit for each byte unless it is null.
  void start_draining(std::shared_ptr<TokenBucket> rate_limit);
  void stop_draining();

  const WritebackMeter& get_meter() const { return meter_; }
  bool has_rate_limit() const { return rate_limit_ != nullptr; }
  // In bytes per second, for a flush, which takes no tokens.
  double estimate_flush_rate() const;
  // The commit latency that a flush would see: 0 if nothing is uncommitted. It includes the age of the
  // records in flight, so it rises while storage does not answer.
  Duration estimate_latency() const;
  // An error once an append has failed.
  const Result<>& get_status() const { return status_; }
  // Why storage refused the latest data record, while data is dirty. Otherwise an empty string.
  std::string get_obstacle() const;
  // Notified after each commit or failure.
  Condition& get_progress_condition() { return progressed_; }
  // `listener` is called before the record's blocks become clean.
  void set_commit_listener(std::function<void(const Record&)> listener) {
    commit_listener_ = std::move(listener);
  }
  // Erases the ranges of the records in flight from `map`.
  void erase_ranges_in_flight(ExtentMap& map) const;

 private:
  struct AppendedRecord {
    Record record;
    Future<Result<>> result;
    TimePoint append_time;
  };

  struct Log {
    std::list<AppendedRecord> in_flight;
    uint64_t in_flight_bytes = 0;
    // Of the last record. Its predecessors are at least as urgent.
    wire::TrafficClass last_traffic_class{};
  };

  Task<> run_background_writeback(size_t log_index);
  bool is_urgent() const;
  TimePoint get_background_start_time(size_t log_index) const;
  Task<> wait_for_rate_limit(uint64_t byte_count);
  void update_peak_rate();
  Backlog plan_record(size_t log_index, wire::TrafficClass traffic_class) const;
  bool has_window_capacity(size_t log_index, wire::TrafficClass traffic_class) const;
  Task<Result<>> prepare_append(size_t log_index, Backlog amount, wire::TrafficClass traffic_class);
  Task<Result<>> wait_for_progress(size_t log_index);
  bool has_overdue_data(size_t log_index) const;
  Task<Result<>> check_log_space(size_t log_index);
  void append_blocks(size_t log_index, std::vector<Block*> blocks, wire::TrafficClass traffic_class);
  void append_record(size_t log_index, Record record, wire::TrafficClass traffic_class);
  Task<> process_commits(size_t log_index);
  Task<Result<>> flush_log(size_t log_index, TimePoint max_dirty_time, wire::TrafficClass traffic_class);
  Task<Result<>> wait_for_commits(size_t log_index);
  Task<Result<>> wait_for_logs(std::set<size_t> log_indexes);

  CacheShard& shard_;
  replication::VolumeStore& store_;
  DirtyBlocks& dirty_blocks_;
  std::vector<Log> logs_;
  WritebackMeter meter_;
  Result<> status_;
  Result<> last_data_credit_;
  bool is_draining_ = false;
  std::shared_ptr<TokenBucket> rate_limit_;
  // The highest burst rate of the latest draining if that had a rate limit, and the latency at that time.
  double peak_bytes_per_second_ = 0;
  Duration peak_latency_{};
  std::function<void(const Record&)> commit_listener_;
  Condition progressed_;
  // Notified when get_background_start_time may have decreased.
  Condition schedule_changed_;
  TaskScope scope_;
};

}  // namespace handoff::cache
