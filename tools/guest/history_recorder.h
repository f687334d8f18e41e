#pragma once

#include "tools/checker/format/event.h"
#include "tools/guest/history_sink.h"

namespace handoff::guest {

// Records the events of one copy of a VM in `sink`, which must outlive it.
class HistoryRecorder {
 public:
  // Sets copy.start_time and records `copy`.
  HistoryRecorder(HistorySink& sink, checker::CopyInfo copy);

  // Sets event.elapsed_ns and records `event`.
  void record_event(checker::Event event);

 private:
  template <typename Payload>
  void append_payload(Payload& payload);

  HistorySink& sink_;
  const uint64_t copy_index_;
  int64_t last_timestamp_;
  // Reused, to avoid allocations.
  std::string payload_buffer_;
  std::string entry_buffer_;
};

}  // namespace handoff::guest
