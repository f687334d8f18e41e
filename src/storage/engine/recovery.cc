#include "storage/engine/recovery.h"

#include "storage/engine/batch_reader.h"
#include "storage/engine/checkpoint_format.h"

namespace handoff::engine {
namespace {

// Larger than any batch, so that it contains the successor of an unreadable one.
constexpr uint64_t kSearchWindowSize = 2 * kMaxBatchTargetSize;

// Applies the batches after a checkpoint. Only the last batch can be torn: the header of a later batch
// proves that a batch was durable.
class LogReplay {
 public:
  LogReplay(Core& core, LogHead head) : core_(core), head_(head) {}

  Task<Result<LogHead>> replay_batches() {
    std::optional<StoredBatch> last_batch;
    Address end_address = head_.address;
    uint64_t next_number = head_.batch_count + 1;
    while (true) {
      CO_ASSIGN_OR_RETURN(std::optional<StoredBatch> batch, co_await find_batch(end_address, next_number));
      if (!batch) {
        break;
      }
      if (last_batch) {
        CO_RETURN_IF_ERROR(apply_batch(*last_batch));
      }
      end_address = batch->get_end_address();
      ++next_number;
      last_batch = std::move(batch);
    }
    CO_ASSIGN_OR_RETURN(const uint64_t highest_number, co_await find_highest_batch_number(end_address));
    if (highest_number > next_number) {
      co_return make_error(
          ErrorCode::kCorruption,
          "an acknowledged batch is unreadable: directory={} batch={} segment_id={} offset={} later_batch={}",
          core_.options.directory, next_number, get_segment_id(end_address), get_segment_offset(end_address),
          highest_number);
    }
    if (last_batch) {
      CO_RETURN_IF_ERROR(highest_number == next_number ? apply_batch(*last_batch)
                                                       : co_await apply_unless_torn(*last_batch));
    }
    co_return head_;
  }

 private:
  Task<Result<std::optional<StoredBatch>>> find_batch(Address previous_end, uint64_t number) {
    for (const Address address : {previous_end, make_address(get_segment_id(previous_end) + 1, 0)}) {
      CO_ASSIGN_OR_RETURN(std::optional<StoredBatch> batch, co_await reader_.read_batch(address));
      if (batch && batch->header.number == number) {
        co_return batch;
      }
    }
    co_return std::nullopt;
  }

  // Searches after end_address and at the start of every later segment. Returns 0 without a header.
  Task<Result<uint64_t>> find_highest_batch_number(Address end_address) {
    uint64_t highest_number = 0;
    const auto& segments = core_.segments.get_segments();
    for (auto entry = segments.lower_bound(get_segment_id(end_address)); entry != segments.end(); ++entry) {
      const Address address = std::max(end_address, make_address(entry->first, 0));
      const uint64_t size = entry->first <= get_segment_id(end_address) + 1 ? kSearchWindowSize : kBlockSize;
      CO_ASSIGN_OR_RETURN(const std::vector<BatchHeader> headers,
                          co_await reader_.find_headers(address, size));
      for (const BatchHeader& header : headers) {
        highest_number = std::max(highest_number, header.number);
      }
    }
    co_return highest_number;
  }

  Task<Result<>> apply_unless_torn(const StoredBatch& batch) {
    const BatchHeader& header = batch.header;
    CO_ASSIGN_OR_RETURN(const Buffer blocks,
                        co_await core_.segments.read_blocks(header.address, header.get_size()));
    std::vector<uint32_t> checksums;
    for (const format::Operation& operation : batch.list.operations()) {
      checksums.insert(checksums.end(), operation.checksums().begin(), operation.checksums().end());
    }
    if (!verify_blocks(blocks.as_span().subspan(header.get_prefix_size()), checksums)) {
      for (const format::Operation& operation : batch.list.operations()) {
        if (!operation.has_rewrite()) {
          core_.torn_log_ids.insert(operation.log_id());
        }
      }
      co_return {};
    }
    // The batch may be readable without being durable, if its sync never ran or failed.
    File& file = *core_.segments.find_segment(get_segment_id(header.address))->file;
    CO_RETURN_IF_ERROR(co_await file.write_at(get_segment_offset(header.address), {blocks}));
    CO_RETURN_IF_ERROR(co_await file.sync_data());
    co_return apply_batch(batch);
  }

  Result<> apply_batch(const StoredBatch& batch) {
    Address payload_address = batch.header.address + batch.header.get_prefix_size();
    for (const format::Operation& operation : batch.list.operations()) {
      if (const Result<> applied = core_.catalog.apply_operation(operation, payload_address); !applied) {
        return make_error(ErrorCode::kCorruption, "replay failed: directory={} batch={}: {}",
                          core_.options.directory, batch.header.number, applied.error().message);
      }
      payload_address += operation.checksums_size() * kBlockSize;
    }
    head_.advance_past_batch(batch.list, batch.get_end_address());
    return {};
  }

  Core& core_;
  LogHead head_;
  BatchReader reader_{core_.segments, head_.store_id};
};

// The checkpoint is created before the first segment, so segments without one have lost their index.
Task<Result<LogHead>> create_checkpoint(Core& core) {
  if (!core.segments.get_segments().empty()) {
    co_return make_error(ErrorCode::kCorruption, "the data log has no index: directory={}",
                         core.options.directory);
  }
  const CheckpointInput input{.head = {.store_id = core.runtime.generate_random()},
                              .view = core.index.get_view(),
                              .has_map_usage = true};
  CO_ASSIGN_OR_RETURN(CheckpointUpdate update, compute_checkpoint_update(input));
  CO_RETURN_IF_ERROR(co_await core.store->write_batch(std::move(update.updates)));
  co_return input.head;
}

// Checks that the segment of end_address reaches up to that address.
Result<> check_segment(const Core& core, Address end_address) {
  const Segment* segment = core.segments.find_segment(get_segment_id(end_address));
  if ((segment != nullptr ? segment->size : 0) < get_segment_offset(end_address)) {
    return make_error(ErrorCode::kCorruption, "a segment is missing or truncated: directory={} segment_id={}",
                      core.options.directory, get_segment_id(end_address));
  }
  return {};
}

}  // namespace

Task<Result<SegmentUsage>> recover_core(Core& core) {
  CO_RETURN_IF_ERROR(co_await core.segments.open_segments());
  const std::shared_ptr<const KeyValueSnapshot> snapshot = core.store->get_snapshot();
  CO_ASSIGN_OR_RETURN(Checkpoint checkpoint, co_await run_on_worker(core.runtime, [snapshot] {
                        return load_checkpoint(*snapshot);
                      }));
  core.index.finish_checkpoint(snapshot, std::move(checkpoint.deferred_extents));
  if (!checkpoint.head) {
    CO_ASSIGN_OR_RETURN(checkpoint.head, co_await create_checkpoint(core));
  }
  for (const SegmentUsage& usage : {checkpoint.indexed_bytes, get_tail_usage(checkpoint.logs)}) {
    for (const auto& [segment_id, byte_count] : usage) {
      CO_RETURN_IF_ERROR(check_segment(core, make_address(segment_id, kBlockSize)));
    }
  }
  core.catalog.restore_logs(std::move(checkpoint.logs), checkpoint.last_map_id);

  CO_ASSIGN_OR_RETURN(const LogHead head, co_await LogReplay(core, *checkpoint.head).replay_batches());
  CO_RETURN_IF_ERROR(check_segment(core, head.address));
  core.catalog.discard_imports();
  CO_RETURN_IF_ERROR(co_await core.segments.start_maintenance(head.address));
  CO_RETURN_IF_ERROR(co_await core.writer.start_writing(head));
  co_return std::move(checkpoint.indexed_bytes);
}

}  // namespace handoff::engine
