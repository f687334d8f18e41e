#include "storage/catch_up_pass.h"

#include "common/log.h"
#include "common/ranges.h"
#include "io/combinators.h"
#include "protocol/repair_methods.h"
#include "storage/exported_tail.h"
#include "storage/lost_writes.h"
#include "storage/peer_methods.h"
#include "storage/record_codec.h"

namespace handoff::storage {
namespace {

constexpr Duration kDeviceTimeout = 30s;
constexpr Duration kCursorSaveInterval = 2s;

}  // namespace

Task<Result<>> CatchUpPass::begin_export(wire::TrafficClass traffic_class) {
  wire::BeginExportRequest request;
  request.set_log_id(log_id_);
  CO_ASSIGN_OR_RETURN(
      auto reply, co_await context_.call_peer(source_, log_id_, wire::kBeginExport, request, timeout_class_));
  snapshot_ = std::move(reply.message);
  const AppliedHistory history{wire::decode_position(snapshot_.committed()),
                               wire::decode_positions(snapshot_.epoch_ends())};
  CO_RETURN_IF_ERROR(co_await discard_forked_data(history, traffic_class));
  // The copy replaces the tail, which may hold the last intact copy of a committed record.
  const auto& tail = replica_.get_log().tail;
  const auto last_committed = std::find_if(tail.rbegin(), tail.rend(), [&](const auto& record) {
    return history.includes_position(record->position);
  });
  if (last_committed != tail.rend()) {
    replica_.commit_position((*last_committed)->position);
  }
  if (is_snapshot_newer() && !replica_.commit_position(history.position)) {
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

Task<Result<bool>> CatchUpPass::copy_pages(wire::TrafficClass traffic_class, uint64_t max_cost) {
  TimePoint save_time = get_time() + kCursorSaveInterval;
  engine::ExtentData page;
  Result<> fetched;
  while (fetched && next_offset_ < kMaxDiskSize && cost_ < max_cost) {
    const uint64_t written_offset = next_offset_;
    std::vector<Task<Result<>>> tasks;
    tasks.push_back(write_page(traffic_class, std::exchange(page, {})));
    tasks.push_back(fetch_page(traffic_class, page));
    const std::vector<Result<>> results = co_await collect_results(std::move(tasks));
    CO_RETURN_IF_ERROR(results.front());
    fetched = results.back();
    if (get_time() >= save_time) {
      CO_RETURN_IF_ERROR(co_await save_cursor(written_offset));
      save_time = get_time() + kCursorSaveInterval;
    }
  }
  CO_RETURN_IF_ERROR(co_await write_page(traffic_class, std::move(page)));
  if (next_offset_ < kMaxDiskSize) {
    CO_RETURN_IF_ERROR(co_await save_cursor(next_offset_));
  }
  CO_RETURN_IF_ERROR(fetched);
  co_return next_offset_ >= kMaxDiskSize;
}

Task<Result<>> CatchUpPass::copy_discards() {
  wire::ReadPageRequest request;
  request.set_log_id(log_id_);
  *request.mutable_minimum() = snapshot_.committed();
  request.set_content(wire::PAGE_CONTENT_VERSIONS);
  request.set_traffic_class(wire::TRAFFIC_CLASS_REPAIR);
  while (import_ && request.offset() < kMaxDiskSize) {
    const auto [range, sequence] = get_copied_sequence(request.offset());
    request.set_length(range.length);
    request.set_after_sequence(sequence);
    CO_ASSIGN_OR_RETURN(const auto reply, co_await context_.call_peer(source_, log_id_, wire::kReadPage,
                                                                      request, request.traffic_class()));
    if (reply.message.next_offset() <= request.offset()) {
      co_return make_error(ErrorCode::kProtocolError, "page made no progress: offset={} next_offset={}",
                           request.offset(), reply.message.next_offset());
    }
    CO_ASSIGN_OR_RETURN(auto extents, decode_page_extents(reply.message));
    std::erase_if(extents, [](const auto& extent) { return extent.kind != ExtentKind::kZero; });
    engine::ExtentData page{std::move(extents)};
    record_source_position(page, reply.message.committed());
    CO_RETURN_IF_ERROR(co_await write_page(request.traffic_class(), std::move(page)));
    request.set_offset(reply.message.next_offset());
  }
  co_return {};
}

Task<Result<>> CatchUpPass::install_snapshot() {
  CO_ASSIGN_OR_RETURN(std::vector<engine::Record> tail,
                      co_await fetch_exported_tail(context_, log_id_, source_, snapshot_));
  // A voter must not acknowledge a record without its data: the owner may still have it, or it may never
  // commit.
  if (replica_.is_member() && !replica_.is_quarantined()) {
    tail.erase(std::ranges::find_if(tail, has_lost_extent), tail.end());
    *snapshot_.mutable_last() =
        tail.empty() ? snapshot_.committed() : wire::encode_position(tail.back().header.position);
  } else {
    CO_RETURN_IF_ERROR(co_await restore_tail(context_, replica_, source_, tail));
  }
  if (import_) {
    CO_RETURN_IF_ERROR(co_await flush_pages());
  }
  // From this check to the mutations there is no suspension.
  if (is_snapshot_newer()) {
    const wire::Position committed = wire::decode_position(snapshot_.committed());
    // Otherwise a leader of a lower epoch could truncate the copied records.
    replica_.adopt_copied_epoch(snapshot_.last().epoch());
    if (replica_.commit_position(committed)) {
      CO_RETURN_IF_ERROR(replica_.merge_records(committed, std::move(tail), wire::TRAFFIC_CLASS_GUEST));
    } else if (import_) {
      replica_.record_copy(committed.sequence, get_legacy_sequence(snapshot_));
      const engine::LogState state{.applied = committed,
                                   .metadata = snapshot_.metadata(),
                                   .epoch_ends = wire::decode_positions(snapshot_.epoch_ends())};
      CO_RETURN_IF_ERROR(import_->install({state, std::move(tail)}));
    } else {
      co_return make_error(ErrorCode::kUnavailable, "replica was recreated during the transfer");
    }
    ++context_.statistics.catch_up_count;
  }
  co_return co_await run_with_timeout(context_.engine.wait_until_durable(log_id_, wire::TRAFFIC_CLASS_GUEST),
                                      kDeviceTimeout, "installing a snapshot");
}

Task<> CatchUpPass::end_export() {
  wire::EndExportRequest request;
  request.set_export_id(snapshot_.export_id());
  // If the call fails, the export expires.
  return [](auto call) -> Task<> {
    std::ignore = co_await call;
  }(context_.call_peer(source_, log_id_, wire::kEndExport, request, wire::TRAFFIC_CLASS_GUEST));
}

bool CatchUpPass::is_snapshot_newer() const {
  return !replica_.is_tombstone() &&
         wire::decode_position(snapshot_.last()) > replica_.get_log().get_last_position();
}

std::pair<ByteRange, uint64_t> CatchUpPass::get_copied_sequence(uint64_t offset) const {
  if (offset < initial_cursor_.offset()) {
    return {make_range(offset, initial_cursor_.offset()), initial_cursor_.sequence()};
  }
  return {make_range(offset, kMaxDiskSize), applied_sequence_};
}

Task<Result<rpc::Reply<wire::ExtentPage>>> CatchUpPass::read_export_page(uint64_t offset,
                                                                         uint64_t after_sequence,
                                                                         wire::TrafficClass traffic_class) {
  if (replica_.is_tombstone()) {
    co_return make_error(ErrorCode::kNotFound, "replica was removed during the transfer");
  }
  wire::ReadExportPageRequest request;
  request.set_export_id(snapshot_.export_id());
  request.set_after_sequence(after_sequence);
  request.set_offset(offset);
  request.set_traffic_class(traffic_class);
  // A page is written whole, so a larger one would delay urgent commits.
  request.set_max_data_size(is_bulk_class(traffic_class) ? context_.engine.get_batch_target_size()
                                                         : wire::kMaxRecordPayloadSize);
  CO_ASSIGN_OR_RETURN(auto reply,
                      co_await context_.call_peer(source_, log_id_, wire::kReadExportPage, request,
                                                  std::max(traffic_class, timeout_class_)));
  if (reply.message.next_offset() <= offset) {
    co_return make_error(ErrorCode::kProtocolError, "export made no progress: offset={} next_offset={}",
                         offset, reply.message.next_offset());
  }
  co_return std::move(reply);
}

Task<Result<>> CatchUpPass::fetch_page(wire::TrafficClass traffic_class, engine::ExtentData& page) {
  const auto [range, sequence] = get_copied_sequence(next_offset_);
  CO_ASSIGN_OR_RETURN(const auto reply, co_await read_export_page(next_offset_, sequence, traffic_class));
  CO_ASSIGN_OR_RETURN(page, decode_page(reply));
  record_source_position(page, reply.message.committed());
  next_offset_ = std::min(reply.message.next_offset(), range.end());
  cost_ += compute_page_cost(page);
  co_return {};
}

Task<Result<>> CatchUpPass::write_page(wire::TrafficClass traffic_class, engine::ExtentData page) {
  if (page.extents.empty()) {
    co_return {};
  }
  if (!replica_.is_partly_copied()) {
    store_cursor(0);
  } else if (CopyCursor cursor = replica_.get_attributes().copy_cursor();
             get_stored_source_position() < source_position_) {
    *cursor.mutable_source_position() = wire::encode_position(source_position_);
    replica_.set_copy_cursor(cursor);
  }
  const uint64_t cost = compute_page_cost(page);
  CO_RETURN_IF_ERROR(co_await context_.credits.acquire_page_credit(source_.name(), traffic_class, cost));
  Semaphore::Permit permit;
  if (is_bulk_class(traffic_class)) {
    permit = co_await context_.page_write_mutex.acquire();
  }
  const auto operation = context_.credits.track_operation(wire::TRAFFIC_CLASS_REPAIR, cost);
  context_.statistics.catch_up_bytes += get_total_size(page.payload);
  co_return co_await run_with_timeout(import_->add_page(std::move(page), traffic_class), kDeviceTimeout,
                                      "writing a page");
}

Task<Result<>> CatchUpPass::flush_pages() {
  return run_with_timeout(import_->flush_pages(), kDeviceTimeout, "storing copied pages");
}

Task<Result<>> CatchUpPass::save_cursor(uint64_t offset) {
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
    cursor.set_sequence(snapshot_.committed().sequence());
    *cursor.mutable_source_position() = wire::encode_position(source_position_);
    replica_.set_copy_cursor(cursor);
  }
}

Task<Result<>> CatchUpPass::discard_forked_data(const AppliedHistory& history,
                                                wire::TrafficClass traffic_class) {
  const wire::Position applied = replica_.get_log().applied;
  // A finished copy, too, may have versions that are newer than its position.
  const wire::Position copied = std::max(applied, get_stored_source_position());
  // The source's tail may need this replica to commit, which refuses it while it has those versions.
  const wire::Position last = wire::decode_position(snapshot_.last());
  const bool blocks_tail = copied != applied && last > copied && are_on_different_branches(copied, last);
  // The copy drops a tail that it cannot place in the history, also if nothing is applied.
  const bool has_forgotten_tail = history.has_forgotten_position(replica_.get_log().get_last_position());
  if (!history.may_exclude_position(applied) && !history.may_exclude_position(copied) && !blocks_tail &&
      !has_forgotten_tail) {
    co_return {};
  }
  const bool is_forked =
      history.excludes_position(applied) || history.excludes_position(copied) || blocks_tail;
  // After an undetected rollback of another member, this is the only copy of flushed writes.
  if (is_forked) {
    CO_RETURN_IF_ERROR(co_await save_lost_writes(context_, log_id_, history));
  }
  if (replica_.get_log().get_last_position().sequence > 0) {
    CO_RETURN_IF_ERROR(co_await preserve_intact_copies(traffic_class));
  }
  if (replica_.get_log().applied != applied) {
    co_return make_error(ErrorCode::kUnavailable, "replica has changed during the transfer: log_id={}",
                         log_id_);
  }
  if (is_forked) {
    log_error(
        "replica has applied records that a later epoch lost, and is copied anew: log_id={} position=({}, "
        "{}) source={}",
        log_id_, applied.epoch, applied.sequence, source_.name());
    ++context_.statistics.divergent_range_count;
  } else {
    log_warning(
        "replica is older than the epochs that its source remembers, and is copied anew: log_id={} "
        "position=({}, {}) source={}",
        log_id_, applied.epoch, applied.sequence, source_.name());
  }
  replica_.discard_data();
  co_return {};
}

Task<Result<>> CatchUpPass::preserve_intact_copies(wire::TrafficClass traffic_class) {
  CO_ASSIGN_OR_RETURN(const auto lost_extents, co_await list_lost_extents(kWholeDisk, traffic_class));
  std::vector<engine::VersionedExtent> remaining_extents;
  for (const engine::VersionedExtent& lost : lost_extents) {
    if (lost.sequence <= replica_.get_log().get_last_position().sequence) {
      CO_RETURN_IF_ERROR(co_await request_salvage(lost.range));
      CO_ASSIGN_OR_RETURN(const auto extents, co_await list_lost_extents(lost.range, traffic_class));
      remaining_extents.insert(remaining_extents.end(), extents.begin(), extents.end());
    }
  }
  CO_ASSIGN_OR_RETURN(const auto path,
                      co_await save_intact_copies(context_, log_id_, std::move(remaining_extents)));
  if (path) {
    log_error("saved sectors of which the source has no intact copy: log_id={} path={}", log_id_, *path);
  }
  co_return {};
}

Task<Result<>> CatchUpPass::request_salvage(ByteRange range) {
  const std::vector<wire::StorageServer> servers = wire::list_servers(replica_.get_attributes().membership());
  const auto local_server = std::ranges::find(servers, context_.server_id, &wire::StorageServer::server_id);
  // A learner does not know its own address.
  if (local_server == servers.end()) {
    co_return {};
  }
  wire::SalvageRequest request;
  request.set_log_id(log_id_);
  *request.mutable_source() = *local_server;
  while (range.length > 0) {
    request.set_offset(range.offset);
    request.set_length(range.length);
    const auto reply =
        co_await context_.call_peer(source_, log_id_, wire::kSalvage, request, wire::TRAFFIC_CLASS_REPAIR);
    if (!reply) {
      const ErrorCode code = reply.error().code;
      const bool is_earlier_release =
          code == ErrorCode::kProtocolError || code == ErrorCode::kPermissionDenied;
      co_return is_earlier_release ? Result<>() : Failure(reply.error());
    }
    range = make_range(std::max(reply->message.next_offset(), range.offset + kSectorSize), range.end());
  }
  co_return {};
}

Task<Result<std::vector<engine::VersionedExtent>>> CatchUpPass::list_lost_extents(
    ByteRange range, wire::TrafficClass traffic_class) {
  std::vector<engine::VersionedExtent> lost_extents;
  for (uint64_t offset = range.offset; offset < range.end();) {
    CO_ASSIGN_OR_RETURN(const auto reply, co_await read_export_page(offset, 0, traffic_class));
    CO_ASSIGN_OR_RETURN(auto extents, decode_page_extents(reply.message));
    for (engine::VersionedExtent& extent : extents) {
      extent.range = intersect_ranges(extent.range, range);
      if (extent.kind == ExtentKind::kLost && extent.range.length > 0) {
        lost_extents.push_back(extent);
      }
    }
    offset = reply.message.next_offset();
  }
  co_return std::move(lost_extents);
}

wire::Position CatchUpPass::get_stored_source_position() const {
  return wire::decode_position(replica_.get_attributes().copy_cursor().source_position());
}

void CatchUpPass::record_source_position(const engine::ExtentData& page, const wire::LogPosition& position) {
  const auto is_newer = [&](const auto& extent) { return extent.sequence > source_position_.sequence; };
  if (std::ranges::any_of(page.extents, is_newer)) {
    source_position_ = std::max(source_position_, wire::decode_position(position));
  }
}

}  // namespace handoff::storage
