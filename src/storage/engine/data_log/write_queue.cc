#include "storage/engine/data_log/write_queue.h"

namespace handoff::engine {

void WriteQueue::push(QueuedWrite write) {
  write.traffic_class = normalize_class(write.traffic_class);
  raise_priority(write.stream_id, write.traffic_class);
  std::list<QueuedWrite>& stream = streams_[write.stream_id];
  const QueuedWrite& queued = stream.emplace_back(std::move(write));
  if (stream.size() == 1) {
<<<<<<< released
    add_head(queued);
||||||| 3101ec1
    heads_[queued.traffic_class].emplace(queued.ticket, &queued);
=======
    heads_[queued.traffic_class].emplace(queued.sequence, &queued);
>>>>>>> f59c5a9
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
<<<<<<< released
    const bool is_head = &*write == &stream.front();
    if (is_head) {
      remove_head(*write);
||||||| 3101ec1
    if (&*write == &stream.front()) {
      heads_[traffic_class].insert(heads_[write->traffic_class].extract(write->ticket));
=======
    if (&*write == &stream.front()) {
      heads_[traffic_class].insert(heads_[write->traffic_class].extract(write->sequence));
>>>>>>> f59c5a9
    }
    write->is_raised |= is_bulk(*write) && traffic_class <= wire::TRAFFIC_CLASS_GUEST;
    write->traffic_class = traffic_class;
    if (is_head) {
      add_head(*write);
    }
  }
}

<<<<<<< released
const QueuedWrite& WriteQueue::get_most_urgent() const {
  const QueuedWrite* const raised = find_most_urgent(raised_heads_);
  const QueuedWrite* const other = find_most_urgent(heads_);
  if (raised == nullptr || other == nullptr) {
    return *(raised != nullptr ? raised : other);
  }
  const bool may_overtake = overtaking_allowance_ > 0 && !is_bulk(*other);
  return may_overtake || std::tie(other->traffic_class, other->ticket) <
                             std::tie(raised->traffic_class, raised->ticket)
             ? *other
             : *raised;
}

const QueuedWrite& WriteQueue::get_oldest() const {
  const QueuedWrite* oldest = nullptr;
  for (const Heads* heads : {&heads_, &raised_heads_}) {
    for (const auto& writes : *heads) {
      if (!writes.empty() && (oldest == nullptr || writes.begin()->first < oldest->ticket)) {
        oldest = writes.begin()->second;
      }
    }
  }
  return *oldest;
||||||| 3101ec1
const QueuedWrite& WriteQueue::get_most_urgent() const {
  return *std::ranges::find_if(heads_, [](const auto& heads) { return !heads.empty(); })->begin()->second;
}

const QueuedWrite& WriteQueue::get_oldest() const {
  const auto get_first_ticket = [](const auto& heads) {
    return heads.empty() ? UINT64_MAX : heads.begin()->first;
  };
  return *std::ranges::min_element(heads_, {}, get_first_ticket)->begin()->second;
=======
const QueuedWrite* WriteQueue::find_first(wire::TrafficClass traffic_class) const {
  const auto& heads = heads_.at(traffic_class);
  return heads.empty() ? nullptr : heads.begin()->second;
>>>>>>> f59c5a9
}

QueuedWrite WriteQueue::pop(uint64_t stream_id) {
  std::list<QueuedWrite>& stream = streams_.at(stream_id);
  remove_head(stream.front());
  QueuedWrite write = std::move(stream.front());
  stream.pop_front();
<<<<<<< released
||||||| 3101ec1
  heads_[write.traffic_class].erase(write.ticket);
=======
  heads_[write.traffic_class].erase(write.sequence);
>>>>>>> f59c5a9
  if (stream.empty()) {
    streams_.erase(stream_id);
  } else {
<<<<<<< released
    add_head(stream.front());
||||||| 3101ec1
    heads_[stream.front().traffic_class].emplace(stream.front().ticket, &stream.front());
=======
    heads_[stream.front().traffic_class].emplace(stream.front().sequence, &stream.front());
>>>>>>> f59c5a9
  }
  overtaking_allowance_ = write.is_raised
                              ? write.get_size()
                              : overtaking_allowance_ - std::min(overtaking_allowance_, write.get_size());
  return write;
}

const QueuedWrite* WriteQueue::find_most_urgent(const Heads& heads) {
  const auto writes = std::ranges::find_if(heads, [](const auto& candidates) { return !candidates.empty(); });
  return writes == heads.end() ? nullptr : writes->begin()->second;
}

void WriteQueue::add_head(const QueuedWrite& write) {
  (write.is_raised ? raised_heads_ : heads_)[write.traffic_class].emplace(write.ticket, &write);
}

void WriteQueue::remove_head(const QueuedWrite& write) {
  (write.is_raised ? raised_heads_ : heads_)[write.traffic_class].erase(write.ticket);
}

}  // namespace handoff::engine
