#pragma once

#include <array>
#include <deque>
#include <optional>
#include <set>

#include "base/common/result.h"
#include "base/io/sync.h"
#include "base/memory/buffer.h"
#include "protocol/limits.h"
#include "protocol/position.h"
#include "protocol/storage.pb.h"
#include "replication/volume_store.h"
#include "storage_client/pool_counters.h"

namespace handoff::replication {

// The state of a payload that is sent ahead of its record.
struct StagedPayload {
  std::string sha256;
  bool is_in_transit = true;
  // The servers that have the payload, and to which no append has named it yet.
  std::set<ServerId> server_ids{};
};

struct WindowRecord {
  wire::LogRecord header;
  BufferList payload;
  PayloadRoute route = PayloadRoute::kFanOut;
  std::shared_ptr<StagedPayload> staged;
  wire::TrafficClass traffic_class = wire::TRAFFIC_CLASS_SWITCHOVER;
  TimePoint append_time;
  Future<Result<>> completion;
  // The sum of the memory sizes of this record and the earlier ones in its window.
  uint64_t end_offset = 0;
  // Of a discard: it, or a copy of it, has been moved ahead of the data records that preceded it.
  bool has_overtaken_data = false;

  bool is_discard() const { return payload.empty() && header.extents().offsets_size() > 0; }
  uint64_t get_cost() const {
    return wire::compute_transfer_cost(get_total_size(payload), header.extents().offsets_size());
  }
};

// The end of a log, from which a new epoch continues.
struct LogTail {
  // The predecessor of records[0].
  wire::Position committed;
  std::vector<WindowRecord> records;

  wire::Position get_last_position() const {
    return records.empty() ? committed : wire::decode_position(records.back().header.position());
  }
};

// The leader's records in memory: all uncommitted ones, and a bounded suffix of the committed ones.
class RecordWindow {
 public:
  RecordWindow(storage_client::PoolCounters& counters, LogTail tail);
  ~RecordWindow();
  RecordWindow(const RecordWindow&) = delete;
  RecordWindow& operator=(const RecordWindow&) = delete;

  // The window holds the sequences in (base, last].
  Sequence get_base_sequence() const { return base_.sequence; }
  Sequence get_last_sequence() const { return base_.sequence + records_.size(); }
  Sequence get_committed_sequence() const { return committed_sequence_; }
  const WindowRecord& get_record(Sequence sequence) const;
  // Precondition: `sequence` is in [base, last].
  wire::Position get_position(Sequence sequence) const;
  bool contains_position(wire::Position position) const;
  // Returns the memory size of the window's records in (from_sequence, to_sequence].
  uint64_t get_size_between(Sequence from_sequence, Sequence to_sequence) const;

  // Returns the most urgent class of the record at `sequence` and of those that wait behind it.
  wire::TrafficClass get_inherited_class(Sequence sequence) const;
  // The last switchover or guest record, or 0.
  Sequence get_last_urgent_sequence() const;
  bool has_uncommitted_record() const { return get_last_sequence() > committed_sequence_; }
  bool has_uncommitted_urgent_record() const { return get_last_urgent_sequence() > committed_sequence_; }

  // Gives `record` the next sequence.
  WindowRecord& add_record(Epoch epoch, WindowRecord record);
  // Marks the first uncommitted record of the window as committed, and returns it.
  const WindowRecord& commit_next_record();
  // Removes and returns the records after `sequence`. Precondition: none of them has committed.
  std::vector<WindowRecord> take_records_after(Sequence sequence);
  void fail_uncommitted_records(const Error& error);
  // Drops the committed records up to unneeded_sequence, and further ones while a size limit is exceeded.
  void trim_records(Sequence unneeded_sequence);

 private:
  uint64_t get_end_offset(Sequence sequence) const;

  storage_client::PoolCounters& counters_;
  wire::Position base_;
  uint64_t base_offset_ = 0;
  Sequence committed_sequence_;
  std::deque<WindowRecord> records_;
  std::array<Sequence, wire::TrafficClass_ARRAYSIZE> last_sequences_by_class_{};
};

}  // namespace handoff::replication
