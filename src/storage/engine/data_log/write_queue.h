#pragma once

#include <array>
#include <functional>
#include <list>
#include <map>

#include "base/common/clock.h"
#include "protocol/storage.pb.h"
#include "storage/engine/format/format.pb.h"
#include "storage/engine/index/extent_map.h"

namespace handoff::engine {

// A class that this version does not know has the lowest priority.
inline wire::TrafficClass normalize_class(wire::TrafficClass traffic_class) {
  return wire::TrafficClass_IsValid(traffic_class) ? traffic_class : wire::TrafficClass_MAX;
}

inline bool is_bulk(wire::TrafficClass traffic_class) {
  return normalize_class(traffic_class) > wire::TRAFFIC_CLASS_GUEST;
}

// Called in log order, as soon as an operation is durable.
using DurableCallback = std::function<void(const format::Operation& operation, Address payload_address)>;

struct QueuedWrite {
  uint64_t stream_id = 0;
  // Increases in submission order.
  uint64_t sequence = 0;
  wire::TrafficClass traffic_class{};
  format::Operation operation;
  // An upper bound of the bytes that `operation` adds to an OperationList.
  uint64_t encoded_size = 0;
  Buffer payload;
  DurableCallback on_durable;
  TimePoint submit_time;
  // It was submitted in a bulk class, and has inherited an urgent one.
  bool is_raised = false;
  // Of the first write of a stream in TRAFFIC_CLASS_GUEST: the bytes that each backlogged stream will have
  // written at its end.
  uint64_t finish_tag = 0;

  uint64_t get_size() const { return encoded_size + payload.size(); }
};

// Orders writes by traffic class and then by sequence, except that one stream's writes stay in order, and
// that guests' streams get equal bytes, so that a small flush does not wait for the backlog of another. A
// raised backlog can last long on a slow device, so it shares the bytes equally with the other writes of its
// class.
class WriteQueue {
 public:
  // The write's predecessors in its stream inherit its class.
  void push(QueuedWrite write);
  // Raises the stream's queued writes to at least traffic_class.
  void raise_priority(uint64_t stream_id, wire::TrafficClass traffic_class);

  bool empty() const { return streams_.empty(); }
  // Returns the next write of the class, which is the first of its stream, or null.
  const QueuedWrite* find_first(wire::TrafficClass traffic_class) const;
  // Removes the stream's first write.
  QueuedWrite pop(uint64_t stream_id);

 private:
  // The first writes of streams by finish tag and sequence.
  using Heads = std::map<std::pair<uint64_t, uint64_t>, const QueuedWrite*>;

  struct ClassQueue {
    Heads heads;
    Heads raised_heads;
    // The bytes of other writes that may precede the next raised write.
    uint64_t overtaking_allowance = 0;
  };

  Heads& get_heads(const QueuedWrite& write);
  void add_head(QueuedWrite& write);
  // Returns false if `write` is not the first of its stream.
  bool remove_head(const QueuedWrite& write);

  std::map<uint64_t, std::list<QueuedWrite>> streams_;
  std::array<ClassQueue, wire::TrafficClass_ARRAYSIZE> classes_;
  // The highest of the writes that have left the queue.
  uint64_t finish_tag_ = 0;
};

}  // namespace handoff::engine
