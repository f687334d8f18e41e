#include "storage/engine/write_queue.h"

namespace handoff::engine {
namespace {

// A class that this version does not know has the lowest priority.
wire::TrafficClass normalize_class(wire::TrafficClass traffic_class) {
  return wire::TrafficClass_IsValid(traffic_class) ? traffic_class : wire::TrafficClass_MAX;
}

}  // namespace

void WriteQueue::push(QueuedWrite write) {
  write.traffic_class = normalize_class(write.traffic_class);
  raise_priority(write.stream_id, write.traffic_class);
  std::list<QueuedWrite>& stream = streams_[write.stream_id];
  const QueuedWrite& queued = stream.emplace_back(std::move(write));
  if (stream.size() == 1) {
    heads_[queued.traffic_class].emplace(queued.ticket, &queued);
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
      heads_[traffic_class].insert(heads_[write->traffic_class].extract(write->ticket));
    }
    write->traffic_class = traffic_class;
  }
}

const QueuedWrite& WriteQueue::get_most_urgent() const {
  return *std::ranges::find_if(heads_, [](const auto& heads) { return !heads.empty(); })->begin()->second;
}

const QueuedWrite& WriteQueue::get_oldest() const {
  const auto get_first_ticket = [](const auto& heads) {
    return heads.empty() ? UINT64_MAX : heads.begin()->first;
  };
  return *std::ranges::min_element(heads_, {}, get_first_ticket)->begin()->second;
}

QueuedWrite WriteQueue::pop(uint64_t stream_id) {
  std::list<QueuedWrite>& stream = streams_.at(stream_id);
  QueuedWrite write = std::move(stream.front());
  stream.pop_front();
  heads_[write.traffic_class].erase(write.ticket);
  if (stream.empty()) {
    streams_.erase(stream_id);
  } else {
    heads_[stream.front().traffic_class].emplace(stream.front().ticket, &stream.front());
  }
  return write;
}

}  // namespace handoff::engine
