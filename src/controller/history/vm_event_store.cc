#include "controller/history/vm_event_store.h"

#include "protocol/io_waits.h"

namespace handoff::controller {
namespace {

constexpr int kChunkEventCount = 8;
// Events stay in the recent record while a later report may extend them.
constexpr int kMinRecentEventCount = 8;
constexpr uint64_t kBatchesPerInterval = 64;
constexpr Duration kWriteInterval = 100ms;

// Returns how many chunks the events of `record` would fill.
uint64_t count_unwritten_chunks(const stored::RecentVmEvents& record) {
  return std::max(record.events_size() - kMinRecentEventCount, 0) / kChunkEventCount;
}

// Precondition: count_unwritten_chunks(record) > 0.
stored::VmEventChunk take_chunk(stored::RecentVmEvents& record) {
  stored::VmEventChunk chunk;
  chunk.set_group_id(record.id());
  chunk.set_sequence(record.chunk_count());
  auto& events = *record.mutable_events();
  chunk.mutable_events()->Add(events.begin(), events.begin() + kChunkEventCount);
  events.DeleteSubrange(0, kChunkEventCount);
  record.set_chunk_count(record.chunk_count() + 1);
  return chunk;
}

int64_t get_start_time_ns(const stored::VmEventChunk& chunk) {
  const v1::VmEvent& event = chunk.events(0);
  return event.has_io_wait() ? event.io_wait().start_time_ns() : event.start_time_ns();
}

}  // namespace

VmEventStore::VmEventStore(Inventory& inventory, uint64_t max_total_chunk_bytes)
    : inventory_(inventory), max_total_chunk_bytes_(max_total_chunk_bytes) {
  for (const auto& [chunk_id, chunk] : inventory_.vm_event_chunks) {
    index_chunk(chunk.record);
  }
  tasks_.spawn(write_records_forever());
}

void VmEventStore::add_event(GroupId group_id, v1::VmEvent event) {
  if (event.has_state() && has_state(group_id, event.state())) {
    return;
  }
  stored::RecentVmEvents& record = Inventory::edit_without_saving(inventory_.recent_vm_events[group_id]);
  record.set_id(group_id);
  if (event.has_state()) {
    record.set_state(event.state());
  }
  const auto try_merge = [&](v1::VmEvent& known) {
    return event.has_io_wait() && known.has_io_wait() && known.host() == event.host() &&
           wire::try_merge_periods(*known.mutable_io_wait(), event.io_wait());
  };
  if (std::ranges::none_of(*record.mutable_events(), try_merge)) {
    *record.add_events() = std::move(event);
  }
  // The later chunks would replace the first one in the ring.
  if (count_unwritten_chunks(record) > kVmEventChunkCount) {
    take_chunk(record);
  }
  queue_write(group_id);
}

void VmEventStore::write_events(GroupId group_id) {
  if (!queued_ids_.contains(group_id)) {
    return;
  }
  auto& recent = inventory_.recent_vm_events.at(group_id);
  inventory_.save_pending_changes(recent);
  if (count_unwritten_chunks(recent.record) == 0) {
    queued_ids_.erase(group_id);
  }
}

bool VmEventStore::has_state(GroupId group_id, v1::VmState state) const {
  const auto entry = inventory_.recent_vm_events.find(group_id);
  return entry != inventory_.recent_vm_events.end() && entry->second.record.has_state() &&
         entry->second.record.state() == state;
}

// The result ends before a missing chunk, so that it has no gap.
VmEventStore::Events VmEventStore::list_events(GroupId group_id) const {
  const auto recent = inventory_.recent_vm_events.find(group_id);
  if (recent == inventory_.recent_vm_events.end()) {
    return {};
  }
  const stored::RecentVmEvents& record = recent->second.record;
  std::list<v1::VmEvent> events(record.events().begin(), record.events().end());
  uint64_t first_sequence = record.chunk_count();
  for (; first_sequence > 0; --first_sequence) {
    const auto chunk = inventory_.vm_event_chunks.find(make_chunk_id(group_id, first_sequence - 1));
    if (chunk == inventory_.vm_event_chunks.end() || chunk->second.record.sequence() != first_sequence - 1) {
      break;
    }
    events.insert(events.begin(), chunk->second.record.events().begin(), chunk->second.record.events().end());
  }
  const bool is_truncated = first_sequence > 0 && !events.empty();
  return {std::move(events), is_truncated};
}

void VmEventStore::erase_orphans() {
  for (const auto& [group_id, recent] : inventory_.recent_vm_events) {
    if (!inventory_.groups.contains(group_id)) {
      queue_write(group_id);
    }
  }
}

void VmEventStore::erase_events(GroupId group_id) {
  if (inventory_.recent_vm_events.contains(group_id)) {
    queue_write(group_id);
  }
}

void VmEventStore::queue_write(GroupId group_id) {
  if (queued_ids_.insert(group_id).second) {
    write_queue_.push_back(group_id);
    write_queued_.notify_all();
  }
}

Task<> VmEventStore::write_records_forever() {
  while (true) {
    while (write_queue_.empty()) {
      co_await write_queued_.wait();
    }
    // No write is queued while the catalog is read-only.
    co_await inventory_.sync();
    const uint64_t max_batch_count = inventory_.get_batch_count() + kBatchesPerInterval;
    for (; !write_queue_.empty() && inventory_.get_batch_count() < max_batch_count;
         write_queue_.pop_front()) {
      write_records(write_queue_.front());
    }
    co_await sleep_for(kWriteInterval);
  }
}

// A failover after any prefix of the batches leaves no chunk without a recent record.
void VmEventStore::write_records(GroupId group_id) {
  if (queued_ids_.erase(group_id) == 0) {
    return;
  }
  if (!inventory_.groups.contains(group_id)) {
    for (uint64_t sequence = 0; sequence < kVmEventChunkCount; ++sequence) {
      erase_chunk(make_chunk_id(group_id, sequence));
    }
    inventory_.erase_history_record(inventory_.recent_vm_events, group_id);
    return;
  }
  auto& recent = inventory_.recent_vm_events.at(group_id);
  {
    const auto batch = inventory_.begin_batch();
    const auto record = inventory_.edit_record(recent);
    while (count_unwritten_chunks(*record) > 0) {
      write_chunk(take_chunk(*record));
    }
  }
  while (total_chunk_bytes_ > max_total_chunk_bytes_) {
    erase_chunk(chunks_by_time_.begin()->second);
  }
}

void VmEventStore::write_chunk(stored::VmEventChunk chunk) {
  const VmEventChunkId chunk_id = make_chunk_id(GroupId(chunk.group_id()), chunk.sequence());
  erase_chunk(chunk_id);
  index_chunk(chunk);
  *inventory_.edit_record(inventory_.vm_event_chunks[chunk_id]) = std::move(chunk);
}

void VmEventStore::index_chunk(const stored::VmEventChunk& chunk) {
  chunks_by_time_.emplace(get_start_time_ns(chunk),
                          make_chunk_id(GroupId(chunk.group_id()), chunk.sequence()));
  total_chunk_bytes_ += chunk.ByteSizeLong();
}

void VmEventStore::erase_chunk(VmEventChunkId chunk_id) {
  const auto entry = inventory_.vm_event_chunks.find(chunk_id);
  if (entry == inventory_.vm_event_chunks.end()) {
    return;
  }
  chunks_by_time_.erase({get_start_time_ns(entry->second.record), chunk_id});
  total_chunk_bytes_ -= entry->second.record.ByteSizeLong();
  inventory_.erase_history_record(inventory_.vm_event_chunks, chunk_id);
}

}  // namespace handoff::controller
