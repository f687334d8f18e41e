#pragma once

#include "base/common/clock.h"

namespace handoff::ownership {

class Holder;

struct CommitLatency {
  // Of the last record. One in flight counts with its age.
  Duration current{};
  // The lowest that was measured.
  Duration unloaded{};
};

// Measures how long an owner's logs take to commit a small record, for the admission of a pause.
class CommitProbe {
 public:
  explicit CommitProbe(Holder& holder) : holder_(holder) {}

  // Appends an empty record to each log that has no recent sample and no urgent record in flight.
  void start_measurement();
  CommitLatency get_ownership_latency() const;
  // For the slowest of all logs.
  CommitLatency get_commit_latency() const;
  // Whether every log's measurement ended shortly before `time`, or after it.
  bool is_commit_latency_recent(TimePoint time) const;
  // Pings the servers that have not just replied. Returns whether a quorum of every log answered its most
  // recent requests.
  bool check_quorum_health();

 private:
  Holder& holder_;
};

}  // namespace handoff::ownership
