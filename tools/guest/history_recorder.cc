#include "tools/guest/history_recorder.h"

#include <utility>

#include "tools/checker/format/codec.h"

namespace handoff::guest {

template <typename Payload>
void HistoryRecorder::append_payload(Payload& payload) {
  payload_buffer_.clear();
  checker::Encoder{payload_buffer_}(payload);
  checker::LogEntry entry{copy_index_, payload_buffer_};
  entry_buffer_.clear();
  checker::Encoder{entry_buffer_}(entry);
  sink_.append_entry(entry_buffer_);
}

HistoryRecorder::HistoryRecorder(HistorySink& sink, checker::CopyInfo copy)
    : sink_(sink), copy_index_(sink.allocate_copy_index()), last_timestamp_(sink.get_timestamp()) {
  copy.start_time = last_timestamp_;
  append_payload(copy);
}

void HistoryRecorder::record_event(checker::Event event) {
  const int64_t timestamp = sink_.get_timestamp();
  event.elapsed_ns = timestamp - std::exchange(last_timestamp_, timestamp);
  append_payload(event);
}

}  // namespace handoff::guest
