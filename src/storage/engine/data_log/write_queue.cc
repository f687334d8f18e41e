#include "storage/engine/data_log/write_queue.h"

namespace handoff::engine {

void WriteQueue::push(QueuedWrite write) {
  write.traffic_class = normalize_class(write.traffic_class);
  raise_priority(write.stream_id, write.traffic_class);
  std::list<QueuedWrite>& stream = streams_[write.stream_id];
  const QueuedWrite& queued = stream.emplace_back(std::move(write));
  if (stream.size() == 1) {
    heads_[queued.traffic_class].emplace(queued.sequence, &queued);
  }
}

void WriteQueue::raise_priority(uint64_t stream_id, wire::TrafficClass traffic_class) {
  traffic_class = normalize_class(traffic_class);
  const auto entry = streams_.find(stream_id);
  if (entry == streams_.end()) {
    return;
  }
  // Urgency never increases along a stream, so only a suffix changes.
  std::list<QueuedWrite>& stream = entry->second;
  for (auto write = stream.rbegin(); write != stream.rend() && write->traffic_class > traffic_class;
       ++write) {
    if (&*write == &stream.front()) {
      heads_[traffic_class].insert(heads_[write->traffic_class].extract(write->sequence));
    }
    write->traffic_class = traffic_class;
  }
}

const QueuedWrite* WriteQueue::find_first(wire::TrafficClass traffic_class) const {
  const auto& heads = heads_.at(traffic_class);
  return heads.empty() ? nullptr : heads.begin()->second;
}

QueuedWrite WriteQueue::pop(uint64_t stream_id) {
  std::list<QueuedWrite>& stream = streams_.at(stream_id);
  QueuedWrite write = std::move(stream.front());
  stream.pop_front();
  heads_[write.traffic_class].erase(write.sequence);
  if (stream.empty()) {
    streams_.erase(stream_id);
  } else {
    heads_[stream.front().traffic_class].emplace(stream.front().sequence, &stream.front());
  }
  return write;
}

}  // namespace handoff::engine
