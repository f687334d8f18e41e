#include "storage/engine/data_log/write_queue.h"

namespace handoff::engine {

void WriteQueue::push(QueuedWrite write) {
  write.traffic_class = normalize_class(write.traffic_class);
  raise_priority(write.stream_id, write.traffic_class);
  std::list<QueuedWrite>& stream = streams_[write.stream_id];
  QueuedWrite& queued = stream.emplace_back(std::move(write));
  if (stream.size() == 1) {
    add_head(queued);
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
    const bool is_head = remove_head(*write);
    write->is_raised |= is_bulk(write->traffic_class) && !is_bulk(traffic_class);
    write->traffic_class = traffic_class;
    if (is_head) {
      add_head(*write);
    }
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
  remove_head(write);
  finish_tag_ = std::max(finish_tag_, write.finish_tag);
  uint64_t& allowance = classes_.at(write.traffic_class).overtaking_allowance;
  allowance = write.is_raised ? write.get_size() : allowance - std::min(allowance, write.get_size());
  if (stream.empty()) {
    streams_.erase(stream_id);
  } else {
    add_head(stream.front());
  }
  return write;
}

void WriteQueue::add_head(QueuedWrite& write) {
  const bool is_fair = write.traffic_class == wire::TRAFFIC_CLASS_GUEST && !write.is_raised;
  write.finish_tag = is_fair ? finish_tag_ + write.get_size() : 0;
  get_heads(write).emplace(std::pair(write.finish_tag, write.sequence), &write);
}

bool WriteQueue::remove_head(const QueuedWrite& write) {
  return get_heads(write).erase({write.finish_tag, write.sequence}) > 0;
}

WriteQueue::Heads& WriteQueue::get_heads(const QueuedWrite& write) {
  ClassQueue& queue = classes_.at(write.traffic_class);
  return write.is_raised ? queue.raised_heads : queue.heads;
}

}  // namespace handoff::engine
