#include "replication/record_window.h"

#include "base/common/log.h"
#include "base/common/sizes.h"
#include "base/common/threshold.h"

namespace handoff::replication {
namespace {

constexpr Threshold kMaxRetainedBytesPerLog{32 * kMiB, 2 * kMiB};
constexpr uint64_t kMaxRetainedBytesPerPool = 128 * kMiB;
// Estimates of the memory that a record needs besides its payload.
constexpr uint64_t kRecordOverhead = 512;
constexpr uint64_t kExtentOverhead = 64;

}  // namespace

RecordWindow::RecordWindow(storage_client::PoolCounters& counters, LogTail tail)
    : counters_(counters), base_(tail.committed), committed_sequence_(tail.committed.sequence) {
  for (WindowRecord& record : tail.records) {
    const Epoch epoch{record.header.position().epoch()};
    add_record(epoch, std::move(record));
  }
}

RecordWindow::~RecordWindow() {
  counters_.retained_bytes -= get_size_between(Sequence(), committed_sequence_);
}

const WindowRecord& RecordWindow::get_record(Sequence sequence) const {
  HANDOFF_CHECK(sequence > base_.sequence && sequence <= get_last_sequence(),
                "sequence={} is outside the window ({}, {}]", sequence, base_.sequence, get_last_sequence());
  return records_[sequence - base_.sequence - 1];
}

wire::Position RecordWindow::get_position(Sequence sequence) const {
  return sequence == base_.sequence ? base_ : wire::decode_position(get_record(sequence).header.position());
}

bool RecordWindow::contains_position(wire::Position position) const {
  return position.sequence >= base_.sequence && position.sequence <= get_last_sequence() &&
         get_position(position.sequence) == position;
}

uint64_t RecordWindow::get_end_offset(Sequence sequence) const {
  return sequence <= base_.sequence ? base_offset_ : get_record(sequence).end_offset;
}

uint64_t RecordWindow::get_size_between(Sequence from_sequence, Sequence to_sequence) const {
  return from_sequence < to_sequence ? get_end_offset(to_sequence) - get_end_offset(from_sequence) : 0;
}

wire::TrafficClass RecordWindow::get_inherited_class(Sequence sequence) const {
  const auto entry = std::ranges::find_if(last_sequences_by_class_,
                                          [&](Sequence last_sequence) { return last_sequence >= sequence; });
  return static_cast<wire::TrafficClass>(entry - last_sequences_by_class_.begin());
}

Sequence RecordWindow::get_last_urgent_sequence() const {
  return std::max(last_sequences_by_class_[wire::TRAFFIC_CLASS_SWITCHOVER],
                  last_sequences_by_class_[wire::TRAFFIC_CLASS_GUEST]);
}

WindowRecord& RecordWindow::add_record(Epoch epoch, WindowRecord record) {
  const Sequence sequence = get_last_sequence() + 1;
  *record.header.mutable_position() = wire::encode_position({epoch, sequence});
  record.append_time = get_time();
  record.end_offset = get_end_offset(sequence - 1) + get_total_size(record.payload) + kRecordOverhead +
                      kExtentOverhead * record.header.extents().offsets_size();
  last_sequences_by_class_[record.traffic_class] = sequence;
  return records_.emplace_back(std::move(record));
}

const WindowRecord& RecordWindow::commit_next_record() {
  const WindowRecord& record = get_record(++committed_sequence_);
  counters_.retained_bytes += get_size_between(committed_sequence_ - 1, committed_sequence_);
  record.completion.set_value({});
  return record;
}

std::vector<WindowRecord> RecordWindow::take_records_after(Sequence sequence) {
  const auto first = records_.begin() + static_cast<ptrdiff_t>(sequence - base_.sequence);
  std::vector<WindowRecord> records(std::make_move_iterator(first), std::make_move_iterator(records_.end()));
  records_.erase(first, records_.end());
  for (Sequence& last_sequence : last_sequences_by_class_) {
    last_sequence = std::min(last_sequence, sequence);
  }
  return records;
}

void RecordWindow::fail_uncommitted_records(const Error& error) {
  for (const WindowRecord& record : records_) {
    record.completion.set_value(Failure(error));
  }
}

void RecordWindow::trim_records(Sequence unneeded_sequence) {
  while (base_.sequence < committed_sequence_ &&
         (base_.sequence < unneeded_sequence || counters_.retained_bytes > kMaxRetainedBytesPerPool ||
          get_size_between(Sequence(), committed_sequence_) > kMaxRetainedBytesPerLog)) {
    const WindowRecord& record = records_.front();
    counters_.retained_bytes -= record.end_offset - base_offset_;
    base_offset_ = record.end_offset;
    base_ = wire::decode_position(record.header.position());
    records_.pop_front();
  }
}

}  // namespace handoff::replication
