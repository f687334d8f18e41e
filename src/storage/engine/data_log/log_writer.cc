#include "storage/engine/data_log/log_writer.h"
#include "storage/engine/trace.h"
namespace handoff::engine {
namespace {

// Keeps a batch below IOV_MAX buffers.
constexpr size_t kMaxBatchOperationCount = 1000;
// After this idle time an empty batch follows, which proves to recovery that its predecessors are not torn.
constexpr Duration kSealDelay = 20ms;
// The tag and length of an element of OperationList.
constexpr uint64_t kMaxFramingSize = 6;
// Of each of the two urgent classes. The bulk classes together have one batch in flight.
const size_t kMaxUrgentBatchCount = get_switch("URGENT", 2);
const size_t kTotal = get_switch("TOTAL", 5);
const uint64_t kUrgentSize = get_switch("USIZE", 0) * 1024;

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
  format::Operation operation;
  operation.mutable_rewrite();
  const uint64_t stream_id = context_.runtime.generate_random() | 1;
  submit_operation(stream_id, std::move(operation), {}, wire::TRAFFIC_CLASS_GUEST,
                   [](const format::Operation& /*written*/, Address /*address*/) {});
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
      CO_RETURN_IF_ERROR(
          co_await start_batch(action.should_probe ? Batch{*traffic_class} : collect_batch(*traffic_class)));
    }
  }
  co_return {};
}

std::optional<wire::TrafficClass> LogWriter::select_class() const {
  if (started_batches_.size() >= kTotal) return std::nullopt;
  std::optional<wire::TrafficClass> bulk_class =
      count_started_batches(wire::TRAFFIC_CLASS_WRITEBACK) == 0 ? select_bulk_class() : std::nullopt;
  for (const wire::TrafficClass traffic_class : {wire::TRAFFIC_CLASS_SWITCHOVER, wire::TRAFFIC_CLASS_GUEST}) {
    if (queue_.find_first(traffic_class) == nullptr) {
      continue;
    }
    if (count_started_batches(traffic_class) < kMaxUrgentBatchCount) {
      return traffic_class;
    }
    if (bulk_class && shares_.get_tag(*bulk_class) > shares_.get_tag(traffic_class)) {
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

LogWriter::Batch LogWriter::collect_batch(wire::TrafficClass traffic_class) {
  Batch batch{traffic_class};
  uint64_t max_size = get_remaining_segment_bytes();
  const uint64_t target_size = std::max(get_target_size(), is_bulk(traffic_class) ? 0 : kUrgentSize);
  while (batch.writes.size() < kMaxBatchOperationCount) {
    const wire::TrafficClass next_class =
        is_bulk(traffic_class) ? select_bulk_class().value_or(traffic_class) : traffic_class;
    const QueuedWrite* next = queue_.find_first(next_class);
    if (next == nullptr || (!batch.writes.empty() && batch.get_size() + next->get_size() / 2 > target_size)) {
      break;
    }
    if (align_up(batch.prefix_size + next->get_size(), kBlockSize) + batch.payload_size > max_size) {
      if (!batch.writes.empty()) {
        break;
      }
      const Segment* next_segment = segments_.find_segment(get_segment_id(started_head_.address) + 1);
      max_size = next_segment != nullptr ? next_segment->size : 0;
    }
    // An urgent operation may start before its turn, which must not move the clock past the queued bulk ones.
    const double tag = shares_.reserve_transfer(next_class, next->get_size());
    if (is_bulk(next_class) || !select_bulk_class()) {
      shares_.start_transfer(tag);
    }
    batch.prefix_size += next->encoded_size;
    batch.payload_size += next->payload.size();
    batch.writes.push_back(queue_.pop(next->stream_id));
  }
  if (!is_bulk(traffic_class)) {
    full_urgent_batch_count_ = queue_.find_first(traffic_class) != nullptr ? full_urgent_batch_count_ + 1 : 0;
  }
  return batch;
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
    write_trace("S", to_us(get_time().time_since_epoch()), to_us(get_time() - *segment_wait_start_time_));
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

Task<Result<>> LogWriter::write_batch(Batch& batch, BufferList buffers) {
  const std::shared_ptr<File> file = segments_.find_segment(get_segment_id(batch.header.address))->file;
  const Result<> written =
      co_await file->write_durably_at(get_segment_offset(batch.header.address), std::move(buffers));
  const std::unique_ptr<DeviceModel::Write> device_write = std::move(batch.device_write);
  CO_RETURN_IF_ERROR(written);
  device_write->complete(get_time() - batch.start_time);
  batch.is_durable = true;
  { TimePoint oldest = batch.start_time; for (auto& w : batch.writes) oldest = std::min(oldest, w.submit_time);
  write_trace("B", to_us(batch.start_time.time_since_epoch()), to_us(get_time() - batch.start_time), batch.header.get_size(), int(batch.traffic_class), batch.writes.size(), to_us(batch.start_time - oldest), get_target_size(), to_us(get_device_model().get_fixed_cost())); }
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
