#pragma once

#include <array>
#include <functional>
#include <list>
#include <map>

#include "protocol/storage.pb.h"
#include "storage/engine/extent_map.h"
#include "storage/engine/format.pb.h"

namespace handoff::engine {

// Called in log order, as soon as an operation is durable.
using DurableCallback = std::function<void(const format::Operation& operation, Address payload_address)>;

struct QueuedWrite {
  uint64_t stream_id = 0;
  // Increases in submission order.
  uint64_t ticket = 0;
  wire::TrafficClass traffic_class{};
  format::Operation operation;
  // An upper bound of the bytes that `operation` adds to an OperationList.
  uint64_t encoded_size = 0;
  Buffer payload;
  DurableCallback on_durable;
  // It was submitted in a bulk class, and has inherited an urgent one.
  bool is_raised = false;

  uint64_t get_size() const { return encoded_size + payload.size(); }
};

inline bool is_bulk(const QueuedWrite& write) { return write.traffic_class > wire::TRAFFIC_CLASS_GUEST; }

// Orders writes by traffic class and then by ticket, except that one stream's writes stay in order. A
// raised backlog can last long on a slow device, so it shares the bytes equally with the other urgent writes.
class WriteQueue {
 public:
  // The write's predecessors in its stream inherit its class.
  void push(QueuedWrite write);
  // Raises the stream's queued writes to at least traffic_class.
  void raise_priority(uint64_t stream_id, wire::TrafficClass traffic_class);

  bool empty() const { return streams_.empty(); }
  // Precondition of these three: the queue is not empty.
  const QueuedWrite& get_most_urgent() const;
  const QueuedWrite& get_oldest() const;
  // Removes the stream's first write.
  QueuedWrite pop(uint64_t stream_id);

 private:
  // For each class, the first writes of the streams by ticket.
  using Heads = std::array<std::map<uint64_t, const QueuedWrite*>, wire::TrafficClass_ARRAYSIZE>;

  // Returns null if `heads` has no write.
  static const QueuedWrite* find_most_urgent(const Heads& heads);
  void add_head(const QueuedWrite& write);
  void remove_head(const QueuedWrite& write);

  std::map<uint64_t, std::list<QueuedWrite>> streams_;
  Heads heads_;
  Heads raised_heads_;
  // The bytes of other urgent writes that may precede the next raised write.
  uint64_t overtaking_allowance_ = 0;
};

}  // namespace handoff::engine
