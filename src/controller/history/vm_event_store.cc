#include "controller/history/vm_event_store.h"

#include "base/common/log.h"
#include "protocol/io_waits.h"

namespace handoff::controller {
namespace {

constexpr int kChunkEventCount = 8;
// Events stay in the recent record while a later report may extend them.
constexpr int kMinRecentEventCount = 8;
constexpr size_t kMutationsPerInterval = 64;
constexpr Duration kWriteInterval = 100ms;
constexpr Duration kLoadRetryInterval = 1s;

stored::VmEventChunk make_chunk(GroupId group_id, uint64_t sequence) {
  stored::VmEventChunk chunk;
  chunk.set_group_id(group_id);
  chunk.set_sequence(sequence);
  return chunk;
}

template <typename Record>
Task<Result<std::vector<Record>>> read_records(MetadataStore& store, std::string id_prefix) {
  CO_ASSIGN_OR_RETURN(const auto entries,
                      co_await read_prefix(store, format_key_prefix<Record>() + id_prefix));
  std::vector<Record> records;
  for (const Entry& entry : entries) {
    if (Record record; record.ParseFromString(entry.value) && format_key(record) == entry.key) {
      records.push_back(std::move(record));
    } else {
      log_warning("ignoring malformed VM events in etcd: key={}", entry.key);
    }
  }
  co_return records;
}

}  // namespace

VmEventStore::VmEventStore(Inventory& inventory, MetadataStore& store)
    : inventory_(inventory), store_(store) {
  tasks_.spawn(load_and_write_records());
}

void VmEventStore::add_event(GroupId group_id, v1::VmEvent event) {
  if (event.has_state() && has_state(group_id, event.state())) {
    return;
  }
  stored::RecentVmEvents& record = records_[group_id];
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
  queue_write(group_id);
}

void VmEventStore::write_events(GroupId group_id) {
  if (loaded_.is_ready()) {
    write_records(group_id);
  }
}

bool VmEventStore::has_state(GroupId group_id, v1::VmState state) const {
  const auto entry = records_.find(group_id);
  return entry != records_.end() && entry->second.has_state() && entry->second.state() == state;
}

Task<Result<VmEventStore::Events>> VmEventStore::read_events(GroupId group_id) {
  co_await loaded_.wait();
  const stored::RecentVmEvents record =
      records_.contains(group_id) ? records_.at(group_id) : stored::RecentVmEvents();
  Events result{.is_truncated = record.chunk_count() > kVmEventChunkCount};
  if (record.chunk_count() > 0) {
    co_await inventory_.sync();
    CO_ASSIGN_OR_RETURN(auto chunks,
                        co_await read_records<stored::VmEventChunk>(store_, fmt::format("{}/", group_id)));
    std::ranges::sort(chunks, {}, &stored::VmEventChunk::sequence);
    for (const stored::VmEventChunk& chunk : chunks) {
      // `record` still has the events of a chunk that was written meanwhile.
      if (chunk.sequence() < record.chunk_count()) {
        result.events.insert(result.events.end(), chunk.events().begin(), chunk.events().end());
      }
    }
  }
  result.events.insert(result.events.end(), record.events().begin(), record.events().end());
  co_return result;
}

void VmEventStore::erase_orphans() {
  for (const auto& [group_id, record] : records_) {
    if (!inventory_.find_group(group_id)) {
      queue_write(group_id);
    }
  }
}

void VmEventStore::queue_write(GroupId group_id) {
  if (queued_ids_.insert(group_id).second) {
    write_queue_.push_back(group_id);
    write_queued_.notify_all();
  }
}

Task<> VmEventStore::load_and_write_records() {
  Result<std::vector<stored::RecentVmEvents>> stored_records;
  while (!(stored_records = co_await read_records<stored::RecentVmEvents>(store_, ""))) {
    co_await sleep_for(kLoadRetryInterval);
  }
  const auto new_records = std::exchange(records_, {});
  for (stored::RecentVmEvents& record : *stored_records) {
    records_[GroupId(record.id())].Swap(&record);
  }
  for (const auto& [group_id, record] : new_records) {
    for (const v1::VmEvent& event : record.events()) {
      add_event(group_id, event);
    }
  }
  loaded_.set_value(true);
  while (true) {
    while (write_queue_.empty()) {
      co_await write_queued_.wait();
    }
    for (size_t mutation_count = 0; !write_queue_.empty() && mutation_count < kMutationsPerInterval;
         write_queue_.pop_front()) {
      mutation_count += write_records(write_queue_.front());
    }
    co_await inventory_.sync();
    co_await sleep_for(kWriteInterval);
  }
}

// A failover after any prefix of the mutations leaves no chunk without a recent record.
size_t VmEventStore::write_records(GroupId group_id) {
  if (queued_ids_.erase(group_id) == 0) {
    return 0;
  }
  stored::RecentVmEvents& record = records_.at(group_id);
  if (!inventory_.find_group(group_id)) {
    const uint64_t chunk_count = std::min(record.chunk_count(), kVmEventChunkCount);
    for (uint64_t sequence = 0; sequence < chunk_count; ++sequence) {
      inventory_.erase_external_record(make_chunk(group_id, sequence));
    }
    inventory_.erase_external_record(records_.extract(group_id).mapped());
    return chunk_count + 1;
  }
  size_t mutation_count = 0;
  auto& events = *record.mutable_events();
  do {
    const auto batch = inventory_.begin_batch();
    if (events.size() >= kMinRecentEventCount + kChunkEventCount) {
      stored::VmEventChunk chunk = make_chunk(group_id, record.chunk_count());
      chunk.mutable_events()->Add(events.begin(), events.begin() + kChunkEventCount);
      events.DeleteSubrange(0, kChunkEventCount);
      record.set_chunk_count(record.chunk_count() + 1);
      inventory_.save_external_record(chunk);
      ++mutation_count;
    }
    inventory_.save_external_record(record);
    ++mutation_count;
  } while (events.size() >= kMinRecentEventCount + kChunkEventCount);
  return mutation_count;
}

}  // namespace handoff::controller
