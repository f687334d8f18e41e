#include "storage/engine/types.h"

namespace handoff::engine {

const std::string& LogState::get_last_metadata() const {
  for (auto record = tail.rbegin(); record != tail.rend(); ++record) {
    if ((*record)->metadata) {
      return *(*record)->metadata;
    }
  }
  return metadata;
}

const RecordHeader* LogState::find_record(Sequence sequence) const {
  if (sequence <= applied.sequence || sequence - applied.sequence > tail.size()) {
    return nullptr;
  }
  return tail[sequence - applied.sequence - 1].get();
}

void LogState::apply_first_record() {
  if (tail.front()->position.epoch != applied.epoch) {
    if (epoch_ends.size() >= kMaxEpochEndCount) {
      epoch_ends.erase(epoch_ends.begin());
    }
    epoch_ends.push_back(applied);
  }
  applied = tail.front()->position;
  if (tail.front()->metadata) {
    metadata = *tail.front()->metadata;
  }
  tail.pop_front();
}

}  // namespace handoff::engine
