#include "storage/engine/data_log/write_queue.h"

namespace handoff::engine {

void WriteQueue::push(QueuedWrite write) {
  write.traffic_class = normalize_class(write.traffic_class);
  raise_priority(write.stream_id, write.traffic_class);
  std::list<QueuedWrite>& stream = streams_[write.stream_id];
  const QueuedWrite& queued = stream.emplace_back(std::move(write));
  if (stream.size() == 1) {
    get_heads(queued).emplace(queued.sequence, &queued);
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
    // It is empty unless the write is the first of its stream.
    Heads::node_type head = get_heads(*write).extract(write->sequence);
    write->is_raised |= is_bulk(write->traffic_class) && !is_bulk(traffic_class);
    write->traffic_class = traffic_class;
    get_heads(*write).insert(std::move(head));
  }
}

const QueuedWrite* WriteQueue::find_first(wire::TrafficClass traffic_class) const {
  const ClassQueue& queue = classes_.at(traffic_class);
  const QueuedWrite* const raised = queue.raised_heads.empty() ? nullptr : queue.raised_heads.begin()->second;
  const QueuedWrite* const other = queue.heads.empty() ? nullptr : queue.heads.begin()->second;
  if (raised == nullptr || other == nullptr) {
    return raised != nullptr ? raised : other;
  }
  return queue.overtaking_allowance > 0 || other->sequence < raised->sequence ? other : raised;
}

QueuedWrite WriteQueue::pop(uint64_t stream_id) {
  std::list<QueuedWrite>& stream = streams_.at(stream_id);
  QueuedWrite write = std::move(stream.front());
  stream.pop_front();
  get_heads(write).erase(write.sequence);
  uint64_t& allowance = classes_.at(write.traffic_class).overtaking_allowance;
  allowance = write.is_raised ? write.get_size() : allowance - std::min(allowance, write.get_size());
  if (stream.empty()) {
    streams_.erase(stream_id);
  } else {
    get_heads(stream.front()).emplace(stream.front().sequence, &stream.front());
  }
  return write;
}

WriteQueue::Heads& WriteQueue::get_heads(const QueuedWrite& write) {
  ClassQueue& queue = classes_.at(write.traffic_class);
  return write.is_raised ? queue.raised_heads : queue.heads;
}

}  // namespace handoff::engine
