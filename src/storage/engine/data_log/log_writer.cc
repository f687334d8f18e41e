#include "storage/engine/data_log/log_writer.h"

namespace handoff::engine {
namespace {

// Keeps a batch below IOV_MAX buffers.
constexpr size_t kMaxBatchOperationCount = 1000;
// After this idle time an empty batch follows, which proves to recovery that its predecessors are not torn.
constexpr Duration kSealDelay = 20ms;
// The tag and length of an element of OperationList.
constexpr uint64_t kMaxFramingSize = 6;
// Guests have one batch in flight, and so have the bulk classes together.
constexpr size_t kMaxSwitchoverBatchCount = 2;
static_assert(kMaxSwitchoverBatchCount + 2 <= kMaxUnsyncedBatchCount);

constexpr std::array kBulkClasses{wire::TRAFFIC_CLASS_WRITEBACK, wire::TRAFFIC_CLASS_REPAIR,
                                  wire::TRAFFIC_CLASS_PREFETCH};

}  // namespace

Task<Result<>> LogWriter::start_writing(LogHead head) {
  head_ = started_head_ = head;
  // An intact batch that followed a torn one may still be on the device, so its number is not used again.
  CO_RETURN_IF_ERROR(co_await start_batch({}, /*skipped_count=*/kMaxUnsyncedBatchCount - 1));
  CO_RETURN_IF_ERROR(co_await context_.wait_until([this] { return started_batches_.empty(); }));
  scope_.spawn(context_.supervise_task(dispatch_batches()));
  co_return {};
}

void LogWriter::submit_operation(uint64_t stream_id, format::Operation operation, const BufferList& payload,
                                 wire::TrafficClass traffic_class, DurableCallback on_durable) {
  if (!context_.status) {
    return;
  }
  PendingStream& stream =
      pending_streams_.try_emplace(stream_id, PendingStream{last_sequence_}).first->second;
  stream.last_sequence = ++last_sequence_;
  QueuedWrite write{stream_id, last_sequence_, traffic_class, std::move(operation)};
  write.payload = prepare_payload(payload, write.operation);
  write.encoded_size = write.operation.ByteSizeLong() + kMaxFramingSize;
  write.on_durable = std::move(on_durable);
  write.submit_time = get_time();
  pending_bytes_ += write.get_size();
  queue_.push(std::move(write));
  state_changed_.notify_all();
}

Task<Result<>> LogWriter::wait_until_durable(uint64_t stream_id, wire::TrafficClass traffic_class) {
  queue_.raise_priority(stream_id, traffic_class);
  if (!queue_.empty()) {
    state_changed_.notify_all();
  }
  const auto entry = pending_streams_.find(stream_id);
  const uint64_t sequence = entry == pending_streams_.end() ? 0 : entry->second.last_sequence;
  return context_.wait_until([=, this] {
    const auto current = pending_streams_.find(stream_id);
    return current == pending_streams_.end() || current->second.durable_sequence >= sequence;
  });
}

Task<Result<>> LogWriter::wait_for_all_streams() {
  return context_.wait_until([this, sequence = last_sequence_] {
    return std::ranges::all_of(pending_streams_,
                               [&](const auto& entry) { return entry.second.durable_sequence >= sequence; });
  });
}

Task<Result<>> LogWriter::test_write() {
  return write_empty_operation([](const format::Operation& /*written*/, Address /*address*/) {});
}

Task<Result<>> LogWriter::test_device() {
  // The callback outlives a cancellation.
  const auto payload_address = std::make_shared<Address>();
  CO_RETURN_IF_ERROR(
      co_await write_empty_operation([payload_address](const format::Operation& /*written*/,
                                                       Address address) { *payload_address = address; }));
  // At least the batch's header precedes the payload.
  const Result<Buffer> block = co_await segments_.read_blocks(*payload_address - kBlockSize, kBlockSize);
  if (!block && block.error().code == ErrorCode::kIoError) {
    context_.fault_on_error(Failure(block.error()));
  }
  co_return context_.status;
}

Task<Result<>> LogWriter::write_empty_operation(DurableCallback on_durable) {
  format::Operation operation;
  operation.mutable_rewrite();
  const uint64_t stream_id = context_.runtime.generate_random() | 1;
  submit_operation(stream_id, std::move(operation), {}, wire::TRAFFIC_CLASS_GUEST, std::move(on_durable));
  return wait_until_durable(stream_id, wire::TRAFFIC_CLASS_GUEST);
}

Duration LogWriter::get_pending_write_duration() const {
  const TimePoint now = get_time();
  const Duration write_duration =
      started_batches_.empty() ? Duration() : now - started_batches_.front().start_time;
  const Duration segment_wait_duration = now - segment_wait_start_time_.value_or(now);
  return std::max(write_duration, std::min(segment_wait_duration, segments_.get_maintenance_duration()));
}

Task<Result<>> LogWriter::wait_for_read_share(wire::TrafficClass traffic_class, uint64_t size) {
  const double tag = shares_.reserve_transfer(normalize_class(traffic_class), size);
  CO_RETURN_IF_ERROR(co_await context_.wait_until([=, this] {
    const std::optional<wire::TrafficClass> next_class = select_bulk_class();
    const bool has_bulk_writes = next_class || count_started_batches(traffic_class) > 0;
    return !has_bulk_writes || shares_.get_tag(next_class.value_or(wire::TRAFFIC_CLASS_WRITEBACK)) >= tag;
  }));
  shares_.start_transfer(tag);
  co_return {};
}

Task<Result<>> LogWriter::dispatch_batches() {
  while (context_.status) {
    const std::optional<wire::TrafficClass> traffic_class = select_class();
    if (!traffic_class) {
      if (started_batches_.empty() && get_time() >= seal_time_) {
        CO_RETURN_IF_ERROR(co_await start_batch({}));
      } else {
        co_await state_changed_.wait_until(started_batches_.empty() ? seal_time_ : kNoDeadline);
      }
      continue;
    }
    const bool is_backlog = is_bulk(*traffic_class) || full_urgent_batch_count_ > kMaxUnsyncedBatchCount;
    const auto action =
        is_backlog ? get_device_model().get_backlog_action(get_time()) : DeviceModel::BacklogAction();
    if (action.delay > 0s) {
      co_await state_changed_.wait_until(get_time() + action.delay);
    } else {
      CO_RETURN_IF_ERROR(co_await start_batch(action.should_probe ? create_batch(*traffic_class)
                                                                  : collect_batch(*traffic_class)));
    }
  }
  co_return {};
}

std::optional<wire::TrafficClass> LogWriter::select_class() const {
  std::optional<wire::TrafficClass> bulk_class =
      count_started_batches(wire::TRAFFIC_CLASS_WRITEBACK) == 0 ? select_bulk_class() : std::nullopt;
  for (const wire::TrafficClass traffic_class : {wire::TRAFFIC_CLASS_SWITCHOVER, wire::TRAFFIC_CLASS_GUEST}) {
    const size_t max_count = traffic_class == wire::TRAFFIC_CLASS_SWITCHOVER ? kMaxSwitchoverBatchCount : 1;
    const bool is_at_limit = count_started_batches(traffic_class) == max_count;
    if (!is_at_limit && queue_.find_first(traffic_class) != nullptr) {
      return traffic_class;
    }
    // Beside a class that is at its limit, the bulk classes start a batch only to get their share.
    if (is_at_limit && bulk_class && shares_.get_tag(*bulk_class) > shares_.get_tag(traffic_class)) {
      bulk_class.reset();
    }
  }
  return bulk_class;
}

std::optional<wire::TrafficClass> LogWriter::select_bulk_class() const {
  std::optional<wire::TrafficClass> selected;
  for (const wire::TrafficClass traffic_class : kBulkClasses) {
    if (queue_.find_first(traffic_class) != nullptr &&
        (!selected || shares_.get_tag(traffic_class) < shares_.get_tag(*selected))) {
      selected = traffic_class;
    }
  }
  return selected;
}

// The bulk classes count as one.
size_t LogWriter::count_started_batches(wire::TrafficClass traffic_class) const {
  return std::ranges::count_if(started_batches_, [&](const Batch& batch) {
    return is_bulk(traffic_class) ? is_bulk(batch.traffic_class) : batch.traffic_class == traffic_class;
  });
}

LogWriter::Batch LogWriter::create_batch(wire::TrafficClass traffic_class) const {
  Batch batch{traffic_class};
  for (const Batch& started : started_batches_) {
    *batch.list.add_overlapped_batches() = get_batch_logs(started.header, started.list);
  }
  batch.prefix_size += batch.list.ByteSizeLong();
  return batch;
}

LogWriter::Batch LogWriter::collect_batch(wire::TrafficClass traffic_class) {
  Batch batch = create_batch(traffic_class);
  if (is_bulk(traffic_class)) {
    fill_batch(batch, traffic_class, get_target_size());
    return batch;
  }
  fill_batch(batch, traffic_class, get_max_urgent_size());
  batch.has_backlog = queue_.find_first(traffic_class) != nullptr;
  full_urgent_batch_count_ = batch.has_backlog ? full_urgent_batch_count_ + 1 : 0;
  if (traffic_class == wire::TRAFFIC_CLASS_GUEST && !batch.has_backlog &&
      count_started_batches(wire::TRAFFIC_CLASS_WRITEBACK) == 0) {
    fill_batch(batch, wire::TRAFFIC_CLASS_WRITEBACK,
               std::min(batch.get_size() + get_target_size(), flow::kMaxBatchSize));
  }
  return batch;
}

void LogWriter::fill_batch(Batch& batch, wire::TrafficClass traffic_class, uint64_t target_size) {
  // Every other log waits for the whole batch.
  const bool limits_streams = traffic_class == wire::TRAFFIC_CLASS_GUEST &&
                              context_.options.device_activity->users.is_shared(get_time());
  std::map<uint64_t, uint64_t> stream_sizes;
  while (batch.writes.size() < kMaxBatchOperationCount) {
    const wire::TrafficClass next_class =
        is_bulk(traffic_class) ? select_bulk_class().value_or(traffic_class) : traffic_class;
    const QueuedWrite* next = queue_.find_first(next_class);
    if (next == nullptr) {
      return;
    }
    // The first operation selects the segment, and the others must fit into it.
    if (!batch.writes.empty() &&
        (batch.get_size() + next->get_size() / 2 > target_size ||
         align_up(batch.prefix_size + next->get_size(), kBlockSize) + batch.payload_size >
             get_batch_capacity(batch))) {
      return;
    }
    if (limits_streams) {
      uint64_t& stream_size = stream_sizes[next->stream_id];
      if (stream_size > 0 && stream_size + next->get_size() / 2 > get_device_model().get_single_log_size()) {
        return;
      }
      stream_size += next->get_size();
    }
    // An urgent operation may start before its turn, which must not move the clock past the queued bulk ones.
    const double tag = shares_.reserve_transfer(next_class, next->get_size());
    if (is_bulk(next_class) || !select_bulk_class()) {
      shares_.start_transfer(tag);
    }
    batch.has_backlog |= is_bulk(next_class);
    batch.prefix_size += next->encoded_size;
    batch.payload_size += next->payload.size();
    batch.writes.push_back(queue_.pop(next->stream_id));
  }
}

uint64_t LogWriter::get_batch_capacity(const Batch& batch) const {
  if (const uint64_t remaining_bytes = get_remaining_segment_bytes(); batch.get_size() <= remaining_bytes) {
    return remaining_bytes;
  }
  const Segment* next_segment = segments_.find_segment(get_segment_id(started_head_.address) + 1);
  return next_segment != nullptr ? next_segment->size : 0;
}

uint64_t LogWriter::get_remaining_segment_bytes() const {
  const Segment* segment = segments_.find_segment(get_segment_id(started_head_.address));
  return segment != nullptr ? segment->size - get_segment_offset(started_head_.address) : 0;
}

Task<Result<>> LogWriter::start_batch(Batch batch, uint8_t skipped_count) {
  LogHead start = started_head_;
  if (batch.get_size() > get_remaining_segment_bytes()) {
    if (get_segment_offset(start.address) > 0) {
      start.address = make_address(get_segment_id(start.address) + 1, 0);
    }
    segment_wait_start_time_ = get_time();
    CO_RETURN_IF_ERROR(co_await segments_.wait_for_segment(get_segment_id(start.address), batch.get_size()));
    segment_wait_start_time_.reset();
  }
  BufferList buffers(1);
  for (QueuedWrite& write : batch.writes) {
    *batch.list.add_operations() = std::move(write.operation);
    if (!write.payload.empty()) {
      buffers.push_back(write.payload);
    }
  }
  batch.header = {.number = start.batch_count + 1,
                  .address = start.address,
                  .unsynced_count = static_cast<uint8_t>(started_batches_.size()),
                  .skipped_count = skipped_count};
  buffers.front() = encode_batch_prefix(start.store_id, batch.header, batch.list);
  started_head_.advance_past_batch(batch.header, batch.list);
  batch.start_time = get_time();
  Batch& started = started_batches_.emplace_back(std::move(batch));
  started.device_write = std::make_unique<DeviceModel::Write>(get_device_model(), started.header.get_size(),
                                                              !is_bulk(started.traffic_class));
  scope_.spawn(context_.supervise_task(write_batch(started, std::move(buffers))));
  co_return {};
}

Task<Result<std::optional<Duration>>> LogWriter::write_and_sync(const Batch& batch, BufferList buffers) {
  const std::shared_ptr<File> file = segments_.find_segment(get_segment_id(batch.header.address))->file;
  const uint64_t offset = get_segment_offset(batch.header.address);
  // One call is faster, but only two tell the sync from the transfer. The batches of a backlog measure both.
  if (!batch.has_backlog || batch.get_size() < flow::kMinTransferSize / 2) {
    CO_RETURN_IF_ERROR(co_await file->write_durably_at(offset, std::move(buffers)));
    co_return std::nullopt;
  }
  CO_RETURN_IF_ERROR(co_await file->write_at(offset, std::move(buffers)));
  const TimePoint sync_start_time = get_time();
  CO_RETURN_IF_ERROR(co_await file->sync_data());
  co_return get_time() - sync_start_time;
}

Task<Result<>> LogWriter::write_batch(Batch& batch, BufferList buffers) {
  const Result<std::optional<Duration>> sync_latency = co_await write_and_sync(batch, std::move(buffers));
  const std::unique_ptr<DeviceModel::Write> device_write = std::move(batch.device_write);
  CO_RETURN_IF_ERROR(sync_latency);
  device_write->complete(get_time() - batch.start_time, *sync_latency);
  batch.is_durable = true;
  while (context_.status && !started_batches_.empty() && started_batches_.front().is_durable) {
    complete_batch(started_batches_.front());
    started_batches_.pop_front();
  }
  // The next batch starts before the waiters send their responses.
  state_changed_.notify_all();
  context_.progress.notify_all();
  co_return {};
}

void LogWriter::complete_batch(const Batch& batch) {
  const TimePoint now = get_time();
  Address address = batch.header.address + batch.header.get_prefix_size();
  for (size_t index = 0; index < batch.writes.size(); ++index) {
    const QueuedWrite& write = batch.writes[index];
    write.on_durable(batch.list.operations(static_cast<int>(index)), address);
    address += write.payload.size();
    pending_bytes_ -= write.get_size();
    PendingStream& stream = pending_streams_.at(write.stream_id);
    stream.durable_sequence = write.sequence;
    if (stream.durable_sequence == stream.last_sequence) {
      pending_streams_.erase(write.stream_id);
    }
    context_.statistics.queue_latencies.at(write.traffic_class).record(batch.start_time - write.submit_time);
    context_.statistics.write_latencies.at(write.traffic_class).record(now - batch.start_time);
  }
  const TimePoint min_submit_time = now - get_device_model().get_fixed_cost() - flow::kTargetDelay;
  if (std::ranges::any_of(batch.writes, [&](const QueuedWrite& write) {
        return write.stream_id != kBackgroundStreamId && write.submit_time < min_submit_time;
      })) {
    ++context_.options.device_activity->delayed_batch_count;
  }
  head_.advance_past_batch(batch.header, batch.list);
  segments_.set_head_address(head_.address);
  context_.statistics.device_written_bytes += batch.header.get_size();
  const bool is_seal = batch.writes.empty() && batch.header.unsynced_count == 0;
  seal_time_ = is_seal ? kNoDeadline : now + kSealDelay;
}

}  // namespace handoff::engine
