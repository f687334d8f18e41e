#include "storage/catch_up_pass.h"

#include "io/combinators.h"
#include "storage/peer_methods.h"
#include "storage/record_codec.h"

namespace handoff::storage {
namespace {

constexpr Duration kDeviceTimeout = 30s;

}  // namespace

Task<Result<>> CatchUpPass::begin_export() {
  wire::BeginExportRequest request;
  request.set_log_id(log_id_);
  CO_ASSIGN_OR_RETURN(auto reply, co_await context_.call_peer(source_, log_id_, wire::kBeginExport, request,
                                                              wire::TRAFFIC_CLASS_GUEST));
  snapshot_ = std::move(reply.message);
  if (is_snapshot_newer() && !replica_.commit_position(wire::decode_position(snapshot_.committed()))) {
    CO_ASSIGN_OR_RETURN(import_, context_.engine.begin_import(log_id_));
    after_sequence_ = replica_.get_log().applied.sequence;
    next_offset_ = 0;
  }
  co_return {};
}

Task<Result<bool>> CatchUpPass::copy_pages(wire::TrafficClass traffic_class, uint64_t max_cost) {
  engine::ExtentData page;
  while (next_offset_ < kMaxDiskSize && cost_ < max_cost) {
    std::vector<Task<Result<>>> tasks;
    tasks.push_back(stage_page(traffic_class, std::exchange(page, {})));
    tasks.push_back(fetch_page(traffic_class, page));
    CO_RETURN_IF_ERROR(co_await run_all(std::move(tasks)));
  }
  CO_RETURN_IF_ERROR(co_await stage_page(traffic_class, std::move(page)));
  co_return next_offset_ >= kMaxDiskSize;
}

Task<Result<>> CatchUpPass::install_snapshot() {
  CO_ASSIGN_OR_RETURN(std::vector<engine::Record> tail, co_await fetch_tail());
  // From this check to the mutations there is no suspension.
  if (is_snapshot_newer()) {
    const wire::Position committed = wire::decode_position(snapshot_.committed());
    // Otherwise a leader of a lower epoch could truncate the copied records.
    replica_.adopt_copied_epoch(snapshot_.last().epoch());
    if (replica_.commit_position(committed)) {
      CO_RETURN_IF_ERROR(replica_.merge_records(committed, std::move(tail), wire::TRAFFIC_CLASS_GUEST));
    } else if (import_) {
      CO_RETURN_IF_ERROR(import_->install(committed, snapshot_.metadata(), std::move(tail)));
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

Task<Result<>> CatchUpPass::fetch_page(wire::TrafficClass traffic_class, engine::ExtentData& page) {
  if (replica_.is_tombstone()) {
    co_return make_error(ErrorCode::kNotFound, "replica was removed during the transfer");
  }
  wire::ReadExportPageRequest request;
  request.set_export_id(snapshot_.export_id());
  request.set_after_sequence(after_sequence_);
  request.set_offset(next_offset_);
  request.set_traffic_class(traffic_class);
  // A page is written whole, so a larger one would delay urgent commits.
  request.set_max_data_size(is_bulk_class(traffic_class) ? context_.engine.get_batch_target_size()
                                                         : wire::kMaxRecordPayloadSize);
  CO_ASSIGN_OR_RETURN(const auto reply, co_await context_.call_peer(source_, log_id_, wire::kReadExportPage,
                                                                    request, traffic_class));
  CO_ASSIGN_OR_RETURN(page, decode_page(reply));
  if (reply.message.next_offset() <= next_offset_) {
    co_return make_error(ErrorCode::kProtocolError, "export made no progress: offset={} next_offset={}",
                         next_offset_, reply.message.next_offset());
  }
  next_offset_ = reply.message.next_offset();
  cost_ += compute_page_cost(page);
  co_return {};
}

Task<Result<>> CatchUpPass::stage_page(wire::TrafficClass traffic_class, engine::ExtentData page) {
  if (page.extents.empty()) {
    co_return {};
  }
  const uint64_t cost = compute_page_cost(page);
  CO_RETURN_IF_ERROR(co_await context_.credits.acquire_credit(source_.name(), traffic_class, cost));
  Semaphore::Permit permit;
  if (is_bulk_class(traffic_class)) {
    permit = co_await context_.page_write_mutex.acquire();
  }
  const auto operation = context_.credits.track_operation(wire::TRAFFIC_CLASS_REPAIR, cost);
  context_.statistics.catch_up_bytes += get_total_size(page.payload);
  co_return co_await run_with_timeout(import_->add_page(std::move(page), traffic_class), kDeviceTimeout,
                                      "staging a page");
}

Task<Result<std::vector<engine::Record>>> CatchUpPass::fetch_tail() {
  std::vector<engine::Record> tail;
  wire::Position previous = wire::decode_position(snapshot_.committed());
  const wire::Position last = wire::decode_position(snapshot_.last());
  while (previous != last) {
    wire::ReadExportTailRequest request;
    request.set_export_id(snapshot_.export_id());
    request.set_first_sequence(previous.sequence + 1);
    CO_ASSIGN_OR_RETURN(const auto reply, co_await context_.call_peer(source_, log_id_, wire::kReadExportTail,
                                                                      request, wire::TRAFFIC_CLASS_GUEST));
    CO_ASSIGN_OR_RETURN(
        auto records,
        decode_records(reply.message.records(), concatenate_buffers(reply.payload), previous, last.epoch));
    if (records.empty()) {
      co_return make_error(ErrorCode::kProtocolError,
                           "exported tail ends early: sequence={} expected_sequence={}", previous.sequence,
                           last.sequence);
    }
    previous = records.back().header.position;
    std::ranges::move(records, std::back_inserter(tail));
  }
  co_return std::move(tail);
}

}  // namespace handoff::storage
