#pragma once

#include <deque>
#include <list>

#include "controller/state/inventory.h"

namespace handoff::controller {

// A bounded list of events for each VM, in the catalog: a record of its recent events, and a ring of chunks
// of older ones. Events are written at a limited rate, so that those of a storage outage delay no operation.
// While the catalog is read-only, they accumulate in the recent records.
class VmEventStore {
 public:
  // Every new leader loads all chunks, so this bounds their share of a failover.
  static constexpr uint64_t kMaxTotalChunkBytes = 32 * kMiB;

  struct Events {
    // In the order of their arrival.
    std::list<v1::VmEvent> events;
    bool is_truncated = false;
  };

  // Above max_total_chunk_bytes, the oldest chunks of all VMs are erased.
  explicit VmEventStore(Inventory& inventory, uint64_t max_total_chunk_bytes = kMaxTotalChunkBytes);

  // Ignores a state that equals the previous one, and merges an I/O wait into a recent one if it can.
  void add_event(GroupId group_id, v1::VmEvent event);
  // Writes the VM's new events with the operation that caused them, regardless of the rate. It adds at most
  // one mutation to the caller's batch.
  void write_events(GroupId group_id);
  bool has_state(GroupId group_id, v1::VmState state) const;
  Events list_events(GroupId group_id) const;
  // Erases the events of the VMs that no longer exist.
  void erase_orphans();
  // Precondition: the VM no longer exists.
  void erase_events(GroupId group_id);

 private:
  void queue_write(GroupId group_id);
  Task<> write_records_forever();
  void write_records(GroupId group_id);
  void write_chunk(stored::VmEventChunk chunk);
  void index_chunk(const stored::VmEventChunk& chunk);
  void erase_chunk(VmEventChunkId chunk_id);

  Inventory& inventory_;
  const uint64_t max_total_chunk_bytes_;
  // The start time of the first event of each chunk, and the chunk.
  std::set<std::pair<int64_t, VmEventChunkId>> chunks_by_time_;
  uint64_t total_chunk_bytes_ = 0;
  std::deque<GroupId> write_queue_;
  // Those of write_queue_ that are not yet written.
  std::set<GroupId> queued_ids_;
  Condition write_queued_;
  TaskScope tasks_;
};

}  // namespace handoff::controller
