#include "storage/catch_up/catch_up_pass.h"

#include "base/common/log.h"
#include "base/common/ranges.h"
#include "base/io/combinators.h"
#include "base/io/race.h"
#include "storage/catch_up/exported_tail.h"
#include "storage/catch_up/intact_copies.h"
#include "storage/catch_up/lost_writes.h"
#include "storage/messages/record_codec.h"

namespace handoff::storage {
namespace {

constexpr Duration kDeviceTimeout = 30s;
constexpr Duration kCursorSaveInterval = 2s;
// The windows of the bulk classes yield to any standing queue, but a quarantined replica has no vote until
// its copy ends. After the grace period, a pass to one uses the guest class whenever it is slower than this.
constexpr double kMinQuarantinedBytesPerSecond = kMiB;
constexpr Duration kMinRateGracePeriod = 1s;

bool has_newer_version(const engine::ExtentData& page, Sequence sequence) {
  return std::ranges::any_of(page.extents, [&](const auto& extent) { return extent.sequence > sequence; });
}

}  // namespace

Task<Result<>> CatchUpPass::begin_export(wire::TrafficClass traffic_class) {
  CO_RETURN_IF_ERROR(co_await export_.begin_export());
  const AppliedHistory history = export_.get_history();
  CO_RETURN_IF_ERROR(co_await discard_forked_data(history, traffic_class));
  // The copy replaces the tail, which may hold the last intact copy of a committed record.
  const auto& tail = replica_.get_log().tail;
  const auto last_committed = std::find_if(tail.rbegin(), tail.rend(), [&](const auto& record) {
    return history.includes_position(record->position);
  });
  if (last_committed != tail.rend()) {
    replica_.commit_position((*last_committed)->position);
  }
  if (is_ahead_of_replica(wire::decode_position(export_.get_snapshot().last())) &&
      !replica_.commit_position(history.position)) {
    CO_ASSIGN_OR_RETURN(import_, context_.engine.begin_import(log_id_));
    // The other members may have used it for the same data. A learner must not fill its server.
    if (replica_.is_member()) {
      import_->allow_space_margin();
    }
    applied_sequence_ = replica_.get_log().applied.sequence;
    if (replica_.is_partly_copied()) {
      initial_cursor_ = replica_.get_attributes().copy_cursor();
    }
    source_position_ = std::max(history.position, get_stored_source_position());
    next_offset_ = 0;
  }
  co_return {};
}

void CatchUpPass::add_second_source(wire::StorageServer source) {
  second_export_.emplace(context_, log_id_, std::move(source), wire::TRAFFIC_CLASS_GUEST);
  scope_.spawn(begin_second_export());
}

// A peer of an earlier epoch may have applied records that the first source's epoch lost. Legacy versions may
// differ between the sources although their positions agree.
Task<> CatchUpPass::begin_second_export() {
  if (co_await second_export_->begin_export()) {
    const AppliedHistory history = second_export_->get_history();
    is_second_source_usable_ = history.includes_position(export_.get_history().position) &&
                               history.position.epoch >= export_.get_snapshot().last().epoch() &&
                               export_.get_legacy_sequence() == 0 &&
                               second_export_->get_legacy_sequence() == 0;
  }
}

void CatchUpPass::end_exports(TaskScope& scope) {
  scope.spawn(export_.end_export());
  if (second_export_) {
    scope.spawn(second_export_->end_export());
  }
}

Task<Result<bool>> CatchUpPass::copy_pages(wire::TrafficClass traffic_class, uint64_t max_cost) {
  TaskScope scope;
  scope.spawn(save_cursor_periodically());
  // The pages of other transfers in the window may outlast the idle timeout of an export.
  scope.spawn(export_.renew_export_periodically());
  const Result<> started = co_await start_chunks(traffic_class, max_cost, scope);
  while (running_chunk_count_ > 0) {
    co_await chunk_ended_.wait();
  }
  scope.cancel_all();
  const bool is_complete = next_offset_ >= kMaxDiskSize && unfinished_offsets_.empty();
  const Result<> saved = is_complete ? Result<>() : co_await save_cursor();
  CO_RETURN_IF_ERROR(status_);
  CO_RETURN_IF_ERROR(started);
  CO_RETURN_IF_ERROR(saved);
  co_return is_complete;
}

Task<Result<>> CatchUpPass::copy_discards() {
  for (uint64_t offset = 0; import_ && offset < kMaxDiskSize;) {
    CO_ASSIGN_OR_RETURN(ExportPage page, co_await read_page(make_query(offset), wire::TRAFFIC_CLASS_REPAIR));
    std::erase_if(page.data.extents, [](const auto& extent) { return extent.kind != ExtentKind::kZero; });
    CO_RETURN_IF_ERROR(co_await write_page(wire::TRAFFIC_CLASS_REPAIR, {std::move(page.data.extents)}));
    offset = page.next_offset;
  }
  co_return {};
}

Task<Result<>> CatchUpPass::install_snapshot() {
  CO_ASSIGN_OR_RETURN(std::vector<engine::Record> tail, co_await export_.read_tail());
  // A voter must not acknowledge a record without its data: the owner may still have it, or it may never
  // commit.
  if (replica_.is_member() && !replica_.is_quarantined()) {
    tail.erase(std::ranges::find_if(tail, has_lost_data), tail.end());
  } else {
    CO_RETURN_IF_ERROR(co_await restore_tail(context_, replica_, export_.get_source(), tail));
  }
  if (import_) {
    CO_RETURN_IF_ERROR(co_await flush_pages());
  }
  const wire::BeginExportResponse& snapshot = export_.get_snapshot();
  const wire::Position committed = wire::decode_position(snapshot.committed());
  const wire::Position last = tail.empty() ? committed : tail.back().header.position;
  // From this check to the mutations there is no suspension.
  if (is_ahead_of_replica(last)) {
    // Otherwise a leader of a lower epoch could truncate the copied records.
    replica_.adopt_copied_epoch(last.epoch);
    if (replica_.commit_position(committed)) {
      CO_RETURN_IF_ERROR(replica_.merge_records(committed, std::move(tail), wire::TRAFFIC_CLASS_GUEST));
    } else if (import_) {
      replica_.record_copy(committed.sequence, export_.get_legacy_sequence());
      const engine::LogState state{.applied = committed,
                                   .metadata = snapshot.metadata(),
                                   .epoch_ends = wire::decode_positions(snapshot.epoch_ends())};
      CO_RETURN_IF_ERROR(import_->install_log({state, std::move(tail)}));
    } else {
      co_return make_error(ErrorCode::kUnavailable, "replica was recreated during the transfer: log_id={}",
                           replica_.get_log_id());
    }
    ++context_.statistics.catch_up_count;
  }
  co_return co_await run_with_timeout(context_.engine.wait_until_durable(log_id_, wire::TRAFFIC_CLASS_GUEST),
                                      kDeviceTimeout, "installing a snapshot");
}

bool CatchUpPass::is_ahead_of_replica(wire::Position position) const {
  return !replica_.is_tombstone() && position > replica_.get_log().get_last_position();
}

engine::PageQuery CatchUpPass::make_query(uint64_t offset) const {
  if (offset < initial_cursor_.offset()) {
    return {make_range(offset, initial_cursor_.offset()), Sequence(initial_cursor_.sequence())};
  }
  return {make_range(offset, kMaxDiskSize), applied_sequence_};
}

bool CatchUpPass::is_below_minimum_rate() const {
  const double seconds = to_seconds(get_time() - start_time_ - kMinRateGracePeriod);
  return replica_.is_quarantined() && static_cast<double>(cost_) < seconds * kMinQuarantinedBytesPerSecond;
}

Task<Result<>> CatchUpPass::start_chunks(wire::TrafficClass requested_class, uint64_t max_cost,
                                         TaskScope& scope) {
  while (status_ && next_offset_ < kMaxDiskSize && cost_ < max_cost) {
    if (replica_.is_tombstone()) {
      co_return make_error(ErrorCode::kNotFound, "replica was removed during the transfer: log_id={}",
                           replica_.get_log_id());
    }
    const wire::TrafficClass traffic_class =
        is_below_minimum_rate() ? wire::TRAFFIC_CLASS_GUEST : requested_class;
    const uint64_t max_data_size =
        std::min(get_window(export_, traffic_class).get_transfer_size(), wire::kMaxRecordPayloadSize);
    CO_ASSIGN_OR_RETURN(Chunk chunk, co_await find_next_chunk(traffic_class, max_data_size));
    const ByteRange range = make_range(next_offset_, chunk.end_offset);
    if (chunk.cost > 0) {
      ChunkAdmission admission = co_await admit_chunk(chunk, traffic_class);
      cost_ += chunk.cost;
      unfinished_offsets_.insert(range.offset);
      ++running_chunk_count_;
      scope.spawn([this, traffic_class, range, chunk = std::move(chunk),
                   admitted = std::move(admission)]() mutable -> Task<> {
        if (Result<> copied = co_await copy_chunk(std::move(chunk), admitted.source, traffic_class)) {
          admitted.permit.complete();
          unfinished_offsets_.erase(range.offset);
        } else if (status_) {
          status_ = std::move(copied);
        }
        --running_chunk_count_;
        chunk_ended_.notify_all();
      });
    }
    next_offset_ = range.end();
  }
  co_return {};
}

// A page's end is known only from its reply, so the peer first lists its extents without their data.
Task<Result<CatchUpPass::Chunk>> CatchUpPass::find_next_chunk(wire::TrafficClass traffic_class,
                                                              uint64_t max_data_size) {
  Chunk chunk{make_query(next_offset_)};
  if (listed_extents_.empty()) {
    CO_ASSIGN_OR_RETURN(ExportPage page, co_await read_page(chunk.query, traffic_class));
    if (get_data_size(page.data.extents) == get_total_size(page.data.payload)) {
      chunk.end_offset = page.next_offset;
      chunk.cost = page.data.extents.empty() ? 0 : compute_page_cost(page.data);
      chunk.data = std::move(page.data);
      co_return chunk;
    }
    listed_extents_.assign(page.data.extents.begin(), page.data.extents.end());
    listed_end_offset_ = page.next_offset;
  }
  // The peer scans the index of the chunk's range again, so that covers only the listed extents.
  const uint64_t offset = listed_extents_.front().range.offset;
  uint64_t end_offset = offset;
  uint64_t data_size = 0;
  size_t extent_count = 0;
  for (; !listed_extents_.empty() && data_size < max_data_size; ++extent_count) {
    engine::VersionedExtent& extent = listed_extents_.front();
    const uint64_t size = std::min(get_data_size({&extent, 1}), max_data_size - data_size);
    data_size += size;
    if (size > 0 && size < extent.range.length) {
      end_offset = extent.range.offset + size;
      extent.range = make_range(end_offset, extent.range.end());
    } else {
      end_offset = extent.range.end();
      listed_extents_.pop_front();
    }
  }
  chunk.end_offset = listed_extents_.empty() ? listed_end_offset_ : listed_extents_.front().range.offset;
  chunk.query.range = make_range(offset, end_offset);
  chunk.query.max_data_size = max_data_size;
  chunk.cost = wire::compute_transfer_cost(data_size, extent_count);
  co_return chunk;
}

Task<Result<ExportPage>> CatchUpPass::read_page(engine::PageQuery query, wire::TrafficClass traffic_class) {
  CO_ASSIGN_OR_RETURN(ExportPage page, co_await export_.read_page(query, traffic_class));
  if (has_newer_version(page.data, source_position_.sequence)) {
    source_position_ = std::max(source_position_, page.source_position);
  }
  co_return std::move(page);
}

// The sources are known to share their history only up to the snapshot, and the cursor records one history.
Task<std::optional<ExportPage>> CatchUpPass::read_second_source_page(engine::PageQuery query,
                                                                     wire::TrafficClass traffic_class) {
  Result<ExportPage> page = co_await second_export_->read_page(query, traffic_class);
  if (!page || has_lost_extent(page->data.extents)) {
    is_second_source_usable_ = false;
    co_return std::nullopt;
  }
  if (has_newer_version(page->data, Sequence(export_.get_snapshot().committed().sequence()))) {
    co_return std::nullopt;
  }
  co_return std::move(*page);
}

flow::Window& CatchUpPass::get_window(const ExportClient& source, wire::TrafficClass traffic_class) {
  return context_.catch_up_windows.get_window(ServerId(source.get_source().server_id()), traffic_class);
}

Task<CatchUpPass::ChunkAdmission> CatchUpPass::admit_chunk(const Chunk& chunk,
                                                           wire::TrafficClass traffic_class) {
  const auto acquire_permit = [](ExportClient& source, flow::Window& window,
                                 uint64_t cost) -> Task<ChunkAdmission> {
    co_return ChunkAdmission{source, co_await window.acquire(cost)};
  };
  Task<ChunkAdmission> first = acquire_permit(export_, get_window(export_, traffic_class), chunk.cost);
  if (!is_second_source_usable_ || chunk.data) {
    return first;
  }
  return race_tasks(std::move(first),
                    acquire_permit(*second_export_, get_window(*second_export_, traffic_class), chunk.cost));
}

Task<Result<>> CatchUpPass::copy_chunk(Chunk chunk, const ExportClient& source,
                                       wire::TrafficClass traffic_class) {
  if (chunk.data) {
    co_return co_await write_page(traffic_class, std::move(*chunk.data));
  }
  // Writes since the listing can make it more than one page.
  for (ByteRange& range = chunk.query.range; range.length > 0;) {
    std::optional<ExportPage> page;
    if (&source != &export_ && is_second_source_usable_) {
      page = co_await read_second_source_page(chunk.query, traffic_class);
    }
    if (!page) {
      CO_ASSIGN_OR_RETURN(page, co_await read_page(chunk.query, traffic_class));
    }
    CO_RETURN_IF_ERROR(co_await write_page(traffic_class, std::move(page->data)));
    range = make_range(page->next_offset, range.end());
  }
  co_return {};
}

Task<Result<>> CatchUpPass::write_page(wire::TrafficClass traffic_class, engine::ExtentData page) {
  if (page.extents.empty()) {
    co_return {};
  }
  if (stops_at_shortage_ && get_total_size(page.payload) > 0 && context_.engine.is_space_short()) {
    co_return make_error(ErrorCode::kNoSpace, "space is short: log_id={}", log_id_);
  }
  if (!replica_.is_partly_copied()) {
    store_cursor(0);
  } else if (CopyCursor cursor = replica_.get_attributes().copy_cursor();
             get_stored_source_position() < source_position_) {
    *cursor.mutable_source_position() = wire::encode_position(source_position_);
    replica_.set_copy_cursor(cursor);
  }
  context_.statistics.catch_up_bytes += get_total_size(page.payload);
  co_return co_await run_with_timeout(import_->add_page(std::move(page), traffic_class), kDeviceTimeout,
                                      "writing a page");
}

Task<Result<>> CatchUpPass::flush_pages() {
  return run_with_timeout(import_->flush_pages(), kDeviceTimeout, "storing copied pages");
}

Task<> CatchUpPass::save_cursor_periodically() {
  while (status_) {
    co_await sleep_for(kCursorSaveInterval);
    if (Result<> saved = co_await save_cursor(); !saved && status_) {
      status_ = std::move(saved);
    }
  }
}

// Chunks finish in any order, so the cursor stays at the first unfinished one.
Task<Result<>> CatchUpPass::save_cursor() {
  const uint64_t offset = unfinished_offsets_.empty() ? next_offset_ : *unfinished_offsets_.begin();
  CO_RETURN_IF_ERROR(co_await flush_pages());
  if (offset >= initial_cursor_.offset() && replica_.is_partly_copied()) {
    store_cursor(offset);
  }
  co_return {};
}

void CatchUpPass::store_cursor(uint64_t offset) {
  if (!replica_.is_tombstone()) {
    CopyCursor cursor;
    cursor.set_applied_sequence(applied_sequence_);
    cursor.set_offset(offset);
    cursor.set_sequence(export_.get_snapshot().committed().sequence());
    *cursor.mutable_source_position() = wire::encode_position(source_position_);
    // A pass that waits for the window would otherwise take device time from the pages of the others.
    if (!replica_.is_partly_copied() ||
        cursor.SerializeAsString() != replica_.get_attributes().copy_cursor().SerializeAsString()) {
      replica_.set_copy_cursor(cursor);
    }
  }
}

Task<Result<>> CatchUpPass::discard_forked_data(const AppliedHistory& history,
                                                wire::TrafficClass traffic_class) {
  const wire::Position applied = replica_.get_log().applied;
  // A finished copy, too, may have versions that are newer than its position.
  const wire::Position copied = std::max(applied, get_stored_source_position());
  // The source's tail may need this replica to commit, which refuses it while it has those versions.
  const wire::Position last = wire::decode_position(export_.get_snapshot().last());
  const bool blocks_tail = copied != applied && last > copied && are_on_different_branches(copied, last);
  // The copy drops a tail that it cannot place in the history, also if nothing is applied.
  const bool is_tail_before_history = history.has_truncated_position(replica_.get_log().get_last_position());
  if (!history.may_exclude_position(applied) && !history.may_exclude_position(copied) && !blocks_tail &&
      !is_tail_before_history) {
    co_return {};
  }
  const bool is_forked =
      history.excludes_position(applied) || history.excludes_position(copied) || blocks_tail;
  // After an undetected rollback of another member, this is the only copy of flushed writes.
  if (is_forked) {
    CO_RETURN_IF_ERROR(co_await save_lost_writes(context_, log_id_, history));
  }
  if (replica_.get_log().get_last_position().sequence > 0) {
    CO_RETURN_IF_ERROR(co_await preserve_intact_copies(context_, replica_, export_, traffic_class));
  }
  if (replica_.get_log().applied != applied) {
    co_return make_error(ErrorCode::kUnavailable, "replica has changed during the transfer: log_id={}",
                         log_id_);
  }
  if (is_forked) {
    log_error(
        "replica has applied records that a later epoch lost, and is copied anew: log_id={} position=({}, "
        "{}) source={}",
        log_id_, applied.epoch, applied.sequence, export_.get_source().name());
    ++context_.statistics.divergent_range_count;
  } else {
    log_warning(
        "replica is older than the epochs that its source remembers, and is copied anew: log_id={} "
        "position=({}, {}) source={}",
        log_id_, applied.epoch, applied.sequence, export_.get_source().name());
  }
  replica_.discard_data();
  co_return {};
}

wire::Position CatchUpPass::get_stored_source_position() const {
  return wire::decode_position(replica_.get_attributes().copy_cursor().source_position());
}

}  // namespace handoff::storage
