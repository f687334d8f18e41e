#include "storage/engine/recovery.h"

#include <deque>

#include "protocol/limits.h"
#include "storage/engine/data_log/batch_reader.h"
#include "storage/engine/format/checkpoint_format.h"

namespace handoff::engine {
namespace {

// Contains the batches that overlap with an unreadable one, and the header of the next.
constexpr uint64_t kSearchWindowSize =
    kMaxUnsyncedBatchCount * (flow::kMaxBatchSize + wire::kMaxRecordPayloadSize);

// Applies the batches after a checkpoint. A batch can be torn unless the header of a later one proves that it
// was durable. No batch after a torn one was acknowledged, but corruption of an acknowledged batch looks the
// same, so the logs of every dropped batch are recorded.
class LogReplay {
 public:
  LogReplay(EngineState& engine, LogHead head) : engine_(engine), head_(head) {}

  Task<Result<LogHead>> replay_batches() {
    LogHead end = head_;
    while (true) {
      CO_ASSIGN_OR_RETURN(std::optional<StoredBatch> batch,
                          co_await find_batch(end.address, end.batch_count + 1));
      if (!batch) {
        break;
      }
      CO_RETURN_IF_ERROR(apply_proven_batches(batch->header.get_first_unproven_number()));
      end.advance_past_batch(batch->header, batch->list);
      unproven_batches_.push_back(std::move(*batch));
    }
    CO_ASSIGN_OR_RETURN(const std::vector<BatchHeader> later_headers,
                        co_await find_later_headers(end.address));
    uint64_t unproven_number = 0;
    for (const BatchHeader& header : later_headers) {
      unproven_number = std::max(unproven_number, header.get_first_unproven_number());
    }
    if (unproven_number > end.batch_count + 1) {
      co_return make_error(
          ErrorCode::kCorruption,
          "an acknowledged batch is unreadable: directory={} batch={} segment_id={} offset={} later_batch={}",
          engine_.options.directory, end.batch_count + 1, get_segment_id(end.address),
          get_segment_offset(end.address), unproven_number);
    }
    CO_RETURN_IF_ERROR(apply_proven_batches(unproven_number));
    for (; !unproven_batches_.empty(); unproven_batches_.pop_front()) {
      CO_ASSIGN_OR_RETURN(const bool is_intact, co_await sync_unless_torn(unproven_batches_.front()));
      if (!is_intact) {
        break;
      }
      CO_RETURN_IF_ERROR(apply_batch(unproven_batches_.front()));
    }
    for (const StoredBatch& batch : unproven_batches_) {
      record_dropped_batch(batch);
    }
    CO_RETURN_IF_ERROR(co_await record_unreachable_batches(later_headers, end.batch_count));
    // A skipped block may have been the only proof of a corrupt batch, whose logs are unknown.
    if (reader_.get_skipped_block_count() > 0) {
      log_warning("skipped unreadable blocks after the end of the data log: directory={} block_count={}",
                  engine_.options.directory, reader_.get_skipped_block_count());
      for (const auto& [key, log] : engine_.catalog.get_logs()) {
        engine_.torn_log_ids.insert(key.log_id);
      }
    }
    co_return head_;
  }

 private:
  Task<Result<std::optional<StoredBatch>>> find_batch(Address previous_end, uint64_t number) {
    for (const Address address : {previous_end, make_address(get_segment_id(previous_end) + 1, 0)}) {
      CO_ASSIGN_OR_RETURN(std::optional<StoredBatch> batch, co_await reader_.read_batch(address, number));
      if (batch) {
        co_return batch;
      }
    }
    co_return std::nullopt;
  }

  // Searches after end_address and at the start of every later segment.
  Task<Result<std::vector<BatchHeader>>> find_later_headers(Address end_address) {
    std::vector<BatchHeader> later_headers;
    const auto& segments = engine_.segments.get_segments();
    for (auto entry = segments.lower_bound(get_segment_id(end_address)); entry != segments.end(); ++entry) {
      const Address address = std::max(end_address, make_address(entry->first, 0));
      const uint64_t size = entry->first <= get_segment_id(end_address) + 1 ? kSearchWindowSize : kBlockSize;
      CO_ASSIGN_OR_RETURN(const std::vector<BatchHeader> headers,
                          co_await reader_.find_headers(address, size));
      later_headers.insert(later_headers.end(), headers.begin(), headers.end());
    }
    co_return later_headers;
  }

  Result<> apply_proven_batches(uint64_t first_unproven_number) {
    for (; !unproven_batches_.empty() && unproven_batches_.front().header.number < first_unproven_number;
         unproven_batches_.pop_front()) {
      RETURN_IF_ERROR(apply_batch(unproven_batches_.front()));
    }
    return {};
  }

  // Returns false if the batch is torn.
  Task<Result<bool>> sync_unless_torn(const StoredBatch& batch) {
    const BatchHeader& header = batch.header;
    CO_ASSIGN_OR_RETURN(const Buffer blocks,
                        co_await engine_.segments.read_blocks(header.address, header.get_size()));
    std::vector<uint32_t> checksums;
    for (const format::Operation& operation : batch.list.operations()) {
      checksums.insert(checksums.end(), operation.checksums().begin(), operation.checksums().end());
    }
    if (!verify_blocks(blocks.as_span().subspan(header.get_prefix_size()), checksums)) {
      co_return false;
    }
    // The batch may be readable without being durable, if its sync never ran or failed.
    const std::shared_ptr<File> file = engine_.segments.find_segment(get_segment_id(header.address))->file;
    CO_RETURN_IF_ERROR(co_await file->write_at(get_segment_offset(header.address), {blocks}));
    CO_RETURN_IF_ERROR(co_await file->sync_data());
    co_return true;
  }

  void record_dropped_logs(const format::BatchLogs& logs) {
    for (const uint64_t log_id : logs.log_ids()) {
      engine_.torn_log_ids.emplace(log_id);
    }
  }

  // Also records the batch's dropped predecessors, which may be unreadable. Precondition: head_ is final.
  void record_dropped_batch(const StoredBatch& batch) {
    record_dropped_logs(get_batch_logs(batch.header, batch.list));
    for (const format::BatchLogs& logs : batch.list.overlapped_batches()) {
      if (logs.batch_number() > head_.batch_count) {
        record_dropped_logs(logs);
      }
    }
  }

  // Records the successors of an unreadable batch. Those up to last_number are from before an earlier
  // recovery.
  Task<Result<>> record_unreachable_batches(std::span<const BatchHeader> headers, uint64_t last_number) {
    for (const BatchHeader& header : headers) {
      if (header.number > last_number) {
        CO_ASSIGN_OR_RETURN(const std::optional<StoredBatch> batch,
                            co_await reader_.read_batch(header.address));
        if (batch) {
          record_dropped_batch(*batch);
        }
      }
    }
    co_return {};
  }

  Result<> apply_batch(const StoredBatch& batch) {
    Address payload_address = batch.header.address + batch.header.get_prefix_size();
    for (const format::Operation& operation : batch.list.operations()) {
      if (const Result<> applied = engine_.catalog.apply_operation(operation, payload_address); !applied) {
        return make_error(ErrorCode::kCorruption, "replay failed: directory={} batch={}: {}",
                          engine_.options.directory, batch.header.number, applied.error().message);
      }
      payload_address += operation.checksums_size() * kBlockSize;
    }
    head_.advance_past_batch(batch.header, batch.list);
    return {};
  }

  EngineState& engine_;
  LogHead head_;
  std::deque<StoredBatch> unproven_batches_;
  BatchReader reader_{engine_.segments, head_.store_id};
};

// The checkpoint is created before the first segment, so segments without one have lost their index.
Task<Result<LogHead>> create_checkpoint(EngineState& engine) {
  if (!engine.segments.get_segments().empty()) {
    co_return make_error(ErrorCode::kCorruption, "the data log has no index: directory={}",
                         engine.options.directory);
  }
  const CheckpointInput input{.head = {.store_id = engine.runtime.generate_random()},
                              .view = engine.index.get_view(),
                              .has_map_usage = true};
  CO_ASSIGN_OR_RETURN(CheckpointUpdate update, compute_checkpoint_update(input));
  CO_RETURN_IF_ERROR(co_await engine.store->write_batch(std::move(update.updates)));
  co_return input.head;
}

// Checks that the segment of end_address reaches up to that address.
Result<> check_segment(const EngineState& engine, Address end_address) {
  const Segment* segment = engine.segments.find_segment(get_segment_id(end_address));
  if ((segment != nullptr ? segment->size : 0) < get_segment_offset(end_address)) {
    return make_error(ErrorCode::kCorruption, "a segment is missing or truncated: directory={} segment_id={}",
                      engine.options.directory, get_segment_id(end_address));
  }
  return {};
}

Task<Result<>> check_segments(const EngineState& engine, const SegmentUsage& usage) {
  size_t step_count = 0;
  for (const auto& [segment_id, byte_count] : usage) {
    CO_RETURN_IF_ERROR(check_segment(engine, make_address(segment_id, kBlockSize)));
    if (++step_count % kSegmentsPerStep == 0) {
      co_await sleep_for(0s);
    }
  }
  co_return {};
}

}  // namespace

Task<Result<SegmentUsage>> recover_core(EngineState& engine) {
  CO_RETURN_IF_ERROR(co_await engine.segments.open_segments());
  const std::shared_ptr<const KeyValueSnapshot> snapshot = engine.store->get_snapshot();
  CO_ASSIGN_OR_RETURN(Checkpoint checkpoint, co_await run_on_worker(engine.runtime, [snapshot] {
                        return load_checkpoint(*snapshot);
                      }));
  engine.index.finish_checkpoint(snapshot, std::move(checkpoint.deferred_extents));
  if (!checkpoint.head) {
    CO_ASSIGN_OR_RETURN(checkpoint.head, co_await create_checkpoint(engine));
  }
  engine.catalog.restore_logs(std::move(checkpoint.logs), checkpoint.last_map_id);
  const SegmentUsage tail_usage = get_tail_usage(engine.catalog);
  CO_RETURN_IF_ERROR(co_await check_segments(engine, checkpoint.indexed_bytes));
  CO_RETURN_IF_ERROR(co_await check_segments(engine, tail_usage));

  CO_ASSIGN_OR_RETURN(const LogHead head, co_await LogReplay(engine, *checkpoint.head).replay_batches());
  CO_RETURN_IF_ERROR(check_segment(engine, head.address));
  engine.catalog.discard_imports();
  CO_RETURN_IF_ERROR(co_await engine.segments.start_maintenance(head.address));
  CO_RETURN_IF_ERROR(co_await engine.writer.start_writing(head));
  co_return std::move(checkpoint.indexed_bytes);
}

}  // namespace handoff::engine
