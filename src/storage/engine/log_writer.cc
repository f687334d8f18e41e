#include "storage/engine/log_writer.h"

#include "common/scope_exit.h"
#include "storage/engine/trace.h"
namespace handoff::engine {
namespace {

// Keeps a batch below IOV_MAX buffers.
constexpr size_t kMaxBatchOperationCount = 1000;
// After this many batches without the oldest operation, the next starts with it, so that no class starves.
constexpr uint64_t kMaxOvertakingBatchCount = 3;
// After this idle time an empty batch follows, which proves to recovery that its predecessor is not torn.
constexpr Duration kSealDelay = 20ms;
// The tag and length of an element of OperationList.
constexpr uint64_t kMaxFramingSize = 6;
// For this long after an urgent commit, a batch that queued in the device delays the next bulk batch while
// another shard is transferring. That keeps the device's queue, which has no priorities, short but not empty.
constexpr Duration kUrgentPeriod = 200ms;
constexpr int kBulkDelayFactor = 2;
constexpr Duration kMaxBulkDelay = 2ms;
constexpr Duration kTransferPollInterval = 250us;

}  // namespace

Task<Result<>> LogWriter::start_writing(LogHead head) {
  head_ = head;
  CO_RETURN_IF_ERROR(co_await write_batch({}));
  scope_.spawn(context_.supervise_task(write_batches()));
  co_return {};
}

void LogWriter::submit_operation(uint64_t stream_id, format::Operation operation, const BufferList& payload,
                                 wire::TrafficClass traffic_class, DurableCallback on_durable) {
  if (!context_.status) {
    return;
  }
  PendingStream& stream = pending_streams_.try_emplace(stream_id, PendingStream{last_ticket_}).first->second;
  stream.last_ticket = ++last_ticket_;
  QueuedWrite write{stream_id, last_ticket_, traffic_class, std::move(operation)};
  write.payload = prepare_payload(payload, write.operation);
  write.encoded_size = write.operation.ByteSizeLong() + kMaxFramingSize;
  write.on_durable = std::move(on_durable);
  pending_bytes_ += write.get_size();
  queue_.push(std::move(write));
  operation_submitted_.notify_all();
}

Task<Result<>> LogWriter::wait_until_durable(uint64_t stream_id, wire::TrafficClass traffic_class) {
  queue_.raise_priority(stream_id, traffic_class);
  if (traffic_class <= wire::TRAFFIC_CLASS_GUEST) {
    get_activity().urgent_time.store(get_time(), std::memory_order_relaxed);
    if (!queue_.empty()) {
      operation_submitted_.notify_all();
    }
  }
  const auto entry = pending_streams_.find(stream_id);
  const uint64_t ticket = entry == pending_streams_.end() ? 0 : entry->second.last_ticket;
  return context_.wait_until([=, this] {
    const auto current = pending_streams_.find(stream_id);
    return current == pending_streams_.end() || current->second.durable_ticket >= ticket;
  });
}

Task<Result<>> LogWriter::wait_for_all_streams() {
  return context_.wait_until([this, ticket = last_ticket_] {
    return std::ranges::all_of(pending_streams_,
                               [&](const auto& entry) { return entry.second.durable_ticket >= ticket; });
  });
}

Task<Result<>> LogWriter::test_write() {
  format::Operation operation;
  operation.mutable_rewrite();
  const uint64_t stream_id = context_.runtime.generate_random() | 1;
  submit_operation(stream_id, std::move(operation), {}, wire::TRAFFIC_CLASS_GUEST,
                   [](const format::Operation& /*written*/, Address /*address*/) {});
  return wait_until_durable(stream_id, wire::TRAFFIC_CLASS_GUEST);
}

Task<Result<>> LogWriter::write_batches() {
  bool is_sealed = true;
  while (true) {
    if (queue_.empty()) {
      co_await operation_submitted_.wait_until(is_sealed ? kNoDeadline : get_time() + kSealDelay);
    }
    while (!queue_.empty() && is_bulk(queue_.get_most_urgent()) && get_time() < bulk_resume_time_ &&
           get_activity().transfer_count > 0) {
      co_await operation_submitted_.wait_until(
          std::min(bulk_resume_time_, get_time() + kTransferPollInterval));
    }
    is_sealed = queue_.empty();
    CO_RETURN_IF_ERROR(context_.status);
    if (!queue_.empty() && is_bulk(queue_.get_most_urgent()) && sizer_.needs_probe()) {
      const TimePoint start_time = get_time();
      CO_RETURN_IF_ERROR(co_await write_batch({}));
      sizer_.record_probe(get_time() - start_time);
    } else {
      CO_RETURN_IF_ERROR(co_await write_batch(collect_batch()));
    }
  }
}

LogWriter::Batch LogWriter::collect_batch() {
  Batch batch;
  uint64_t max_size = get_remaining_segment_bytes();
  uint64_t target_size = has_urgent_traffic() ? sizer_.get_target_size() : sizer_.get_throughput_size();
  const uint64_t oldest_ticket = queue_.empty() ? 0 : queue_.get_oldest().ticket;
  while (!queue_.empty() && batch.get_size() < kMaxBatchTargetSize &&
         batch.writes.size() < kMaxBatchOperationCount) {
    // Operations without payload would otherwise take one turn each, and can arrive faster than that.
    const bool is_oldest_first =
        batch.payload_size == 0 && overtaking_batch_count_ >= kMaxOvertakingBatchCount;
    const QueuedWrite& next = is_oldest_first ? queue_.get_oldest() : queue_.get_most_urgent();
    // Bulk data joins only if it fits, so a commit of a few blocks does not wait for a full-sized record.
    const uint64_t bulk_size = is_bulk(next) ? next.get_size() : 0;
    if (!batch.writes.empty() && !is_oldest_first && batch.get_size() + bulk_size > target_size) {
      break;
    }
    if (align_up(batch.prefix_size + next.get_size(), kBlockSize) + batch.payload_size > max_size) {
      if (!batch.writes.empty()) {
        break;
      }
      const Segment* next_segment = segments_.find_segment(get_segment_id(head_.address) + 1);
      max_size = next_segment != nullptr ? next_segment->size : 0;
    }
    if (&next != &queue_.get_most_urgent()) {
      target_size += next.get_size();
    }
    batch.prefix_size += next.encoded_size;
    batch.payload_size += next.payload.size();
    batch.writes.push_back(queue_.pop(next.stream_id));
  }
  const bool has_overtaken = !queue_.empty() && queue_.get_oldest().ticket == oldest_ticket;
  overtaking_batch_count_ = has_overtaken ? overtaking_batch_count_ + 1 : 0;
  return batch;
}

uint64_t LogWriter::get_remaining_segment_bytes() const {
  const Segment* segment = segments_.find_segment(get_segment_id(head_.address));
  return segment != nullptr ? segment->size - get_segment_offset(head_.address) : 0;
}

Task<Result<>> LogWriter::write_batch(Batch batch) {
  LogHead start = head_;
  if (batch.get_size() > get_remaining_segment_bytes()) {
    if (get_segment_offset(start.address) > 0) {
      start.address = make_address(get_segment_id(start.address) + 1, 0);
    }
    segment_wait_start_time_ = get_time();
    CO_RETURN_IF_ERROR(co_await segments_.wait_for_segment(get_segment_id(start.address), batch.get_size()));
    write_trace("S", to_us(get_time().time_since_epoch()), to_us(get_time() - *segment_wait_start_time_));
    segment_wait_start_time_.reset();
  }
  format::OperationList list;
  BufferList buffers(1);
  for (QueuedWrite& write : batch.writes) {
    *list.add_operations() = std::move(write.operation);
    if (!write.payload.empty()) {
      buffers.push_back(write.payload);
    }
  }
  buffers.front() = encode_batch_prefix(start, list);
  Address address = start.address + buffers.front().size();

  write_start_time_ = get_time();
  CO_RETURN_IF_ERROR(co_await write_and_sync(start.address, std::move(buffers)));
  write_trace("B", to_us(write_start_time_->time_since_epoch()), to_us(get_time() - *write_start_time_), address - start.address + batch.payload_size, batch.writes.empty() ? 2 : int(batch.writes[0].traffic_class), batch.writes.size(), 0, sizer_.get_target_size(), 0);
  write_start_time_.reset();

  for (size_t index = 0; index < batch.writes.size(); ++index) {
    const QueuedWrite& write = batch.writes[index];
    write.on_durable(list.operations(static_cast<int>(index)), address);
    complete_write(write);
    address += write.payload.size();
  }
  head_.advance_past_batch(list, address);
  segments_.set_head_address(address);
  context_.statistics.device_written_bytes += address - start.address;
  context_.progress.notify_all();
  co_return {};
}

Task<Result<>> LogWriter::write_and_sync(Address address, BufferList buffers) {
  const std::shared_ptr<File> file = segments_.find_segment(get_segment_id(address))->file;
  const uint64_t size = get_total_size(buffers);
  if (!sizer_.needs_measurement(size)) {
    co_return co_await file->write_durably_at(get_segment_offset(address), std::move(buffers));
  }
  const TimePoint start_time = get_time();
  const int writer_count = ++get_activity().transfer_count;
  {
    const ScopeExit end_transfer([this] { --get_activity().transfer_count; });
    CO_RETURN_IF_ERROR(co_await file->write_at(get_segment_offset(address), std::move(buffers)));
  }
  const TimePoint sync_start_time = get_time();
  CO_RETURN_IF_ERROR(co_await file->sync_data());
  const TimePoint now = get_time();
  const Duration queue_delay =
      sizer_.record_batch(size, now - start_time, now - sync_start_time, writer_count);
  if (has_urgent_traffic()) {
    bulk_resume_time_ = now + std::min<Duration>(kBulkDelayFactor * queue_delay, kMaxBulkDelay);
  }
  co_return {};
}

bool LogWriter::has_urgent_traffic() const {
  return get_time() - kUrgentPeriod < get_activity().urgent_time.load(std::memory_order_relaxed);
}

void LogWriter::complete_write(const QueuedWrite& write) {
  pending_bytes_ -= write.get_size();
  PendingStream& stream = pending_streams_.at(write.stream_id);
  stream.durable_ticket = write.ticket;
  if (stream.durable_ticket == stream.last_ticket) {
    pending_streams_.erase(write.stream_id);
  }
}

}  // namespace handoff::engine
