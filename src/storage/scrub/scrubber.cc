#include "storage/scrub/scrubber.h"

#include "base/common/log.h"
#include "base/common/ranges.h"
#include "protocol/extents.h"
#include "storage/scrub/page_reader.h"

namespace handoff::storage {
namespace {

// The bounds of the time after its first page in which a CompareReplicasRequest starts further ones.
constexpr Duration kMinComparisonDuration = 1s;
constexpr Duration kMaxComparisonDuration = 15s;

// Returns the smallest range that contains the lost extents.
std::optional<ByteRange> find_lost_span(std::span<const engine::VersionedExtent> extents) {
  std::optional<ByteRange> span;
  for (const engine::VersionedExtent& extent : extents) {
    if (extent.kind == ExtentKind::kLost) {
      span = make_range(span.value_or(extent.range).offset, extent.range.end());
    }
  }
  return span;
}

}  // namespace

Scrubber::Scrubber(ShardContext& context, ReplicaTable& replicas) : context_(context), replicas_(replicas) {
  scope_.spawn(retry_damaged_ranges());
  scope_.spawn(run_scheduled_repairs());
}

void Scrubber::start_passes(ScrubOptions options) {
  schedule_.emplace(context_.runtime.get_file_system(), context_.engine, std::move(options));
  scope_.spawn(run_passes());
}

Task<Result<wire::CompareReplicasResponse>> Scrubber::handle_compare(
    const wire::CompareReplicasRequest& request) {
  ByteRange range{request.offset(), request.length()};
  CO_RETURN_IF_ERROR(wire::validate_range(range));
  CO_ASSIGN_OR_RETURN(Replica* const replica, find_member(LogId(request.log_id())));
  ReplicaComparison comparison(
      context_, *replica,
      {.minimum = wire::decode_position(request.minimum()), .should_forward = !request.is_forwarded()});
  const TimePoint start_time = get_time();
  co_await comparison.probe_peers();
  CO_RETURN_IF_ERROR(co_await comparison.repair_prefix(range));
  // Every request first waits for the peers that are down or lag, which must not take most of its time. The
  // sender of a forwarded one has a short timeout.
  const Duration duration = request.is_forwarded() ? Duration() : 4 * (get_time() - start_time);
  const TimePoint deadline =
      get_time() + std::clamp(duration, kMinComparisonDuration, kMaxComparisonDuration);
  while (range.length > 0 && get_time() < deadline) {
    CO_RETURN_IF_ERROR(co_await comparison.repair_prefix(range));
  }
  wire::CompareReplicasResponse response;
  response.set_next_offset(range.offset);
  response.mutable_findings()->Add(comparison.get_findings().begin(), comparison.get_findings().end());
  co_return std::move(response);
}

Task<Result<rpc::Reply<wire::ExtentPage>>> Scrubber::handle_read_page(const wire::ReadPageRequest& request) {
  if (!request.allows_lagging() ||
      replicas_.check_member(LogId(request.log_id())) != wire::LOG_STATUS_QUARANTINED) {
    CO_RETURN_IF_ERROR(find_member(LogId(request.log_id())));
  }
  CO_ASSIGN_OR_RETURN(auto reply, co_await read_replica_page(
                                      context_, *replicas_.find_entry(LogId(request.log_id())), request));
  // What a peer's scrubber reads here counts toward this shard's rate.
  if (request.traffic_class() == wire::TRAFFIC_CLASS_PREFETCH && schedule_) {
    schedule_->charge_bytes(reply.message.sector_crc32cs_size() * kSectorSize);
  }
  co_return std::move(reply);
}

void Scrubber::schedule_repair(LogId log_id, ByteRange range) {
  scheduled_repairs_.add_range(log_id, range);
  repair_scheduled_.notify_all();
}

Task<> Scrubber::run_scheduled_repairs() {
  while (true) {
    const std::vector<LogId> log_ids = scheduled_repairs_.list_log_ids(SIZE_MAX);
    if (log_ids.empty()) {
      co_await repair_scheduled_.wait();
    }
    for (const LogId log_id : log_ids) {
      std::vector<ByteRange> ranges = scheduled_repairs_.list_ranges(log_id);
      scheduled_repairs_.remove_ranges(log_id, kWholeDisk);
      std::ignore = co_await repair_ranges(log_id, std::move(ranges));
    }
  }
}

void Scrubber::repair_lost_extents(LogId log_id, std::span<const engine::VersionedExtent> extents) {
  if (const std::optional<ByteRange> span = find_lost_span(extents)) {
    schedule_repair(log_id, *span);
  }
}

Task<Result<>> Scrubber::repair_damaged_ranges(LogId log_id) {
  return repair_ranges(log_id, context_.damaged_ranges.list_ranges(log_id));
}

Result<Replica*> Scrubber::find_member(LogId log_id) {
  if (const wire::LogStatus status = replicas_.check_member(log_id); status != wire::LOG_STATUS_OK) {
    return make_error(ErrorCode::kNotFound, "no replica to compare: log_id={} status={}", log_id,
                      wire::LogStatus_Name(status));
  }
  return replicas_.find_entry(log_id);
}

Task<Result<>> Scrubber::repair_ranges(LogId log_id, std::vector<ByteRange> ranges) {
  if (ranges.empty()) {
    co_return {};
  }
  const Semaphore::Permit permit = co_await repair_mutex_.acquire();
  if (replicas_.check_replica(log_id) != wire::LOG_STATUS_OK) {
    co_return {};
  }
  const ReplicaTable::Pin pin = replicas_.pin_log(log_id);
  Replica& replica = *replicas_.find_entry(log_id);
  ReplicaComparison comparison(context_, replica, {.minimum = replica.get_log().applied});
  co_await comparison.probe_peers();
  Result<uint64_t> cost = 0;
  for (ByteRange& range : ranges) {
    while (cost && range.length > 0) {
      cost = co_await comparison.repair_prefix(range);
    }
    if (!cost && !replica.is_tombstone()) {
      context_.damaged_ranges.add_range(log_id, range);
    }
  }
  if (!cost) {
    replica.store_damage();
    log_warning("cannot repair a range: log_id={} error={}", log_id, cost.error().message);
    co_return Failure(std::move(cost.error()));
  }
  co_return {};
}

// A peer with an intact copy may return, and an overwrite ends the damage.
Task<> Scrubber::retry_damaged_ranges() {
  while (true) {
    co_await sleep_for(kDamageRetryInterval);
    for (const LogId log_id : context_.damaged_ranges.list_log_ids(SIZE_MAX)) {
      std::ignore = co_await repair_damaged_ranges(log_id);
    }
  }
}

Task<> Scrubber::run_passes() {
  co_await sleep_for(kFirstPassDelay);
  co_await schedule_->load_cursor();
  const auto& entries = replicas_.get_entries();
  while (true) {
    const TimePoint next_pass_time = get_time() + kMinPassInterval;
    const ScrubCursor start = schedule_->get_cursor();
    for (auto entry = entries.lower_bound(LogId(start.log_id())); entry != entries.end();) {
      const LogId log_id = entry->first;
      if (entry->second.is_member()) {
        if (const Result<> result = co_await scrub_log(log_id, log_id == start.log_id() ? start.offset() : 0);
            !result) {
          log_info("scrub ended early: log_id={} error={}", log_id, result.error().message);
        }
      }
      entry = entries.upper_bound(log_id);
    }
    co_await schedule_->finish_pass();
    co_await sleep_until(next_pass_time);
  }
}

// One member compares the log's replicas. The others only verify their own checksums.
Task<Result<>> Scrubber::scrub_log(LogId log_id, uint64_t offset) {
  CO_ASSIGN_OR_RETURN(Replica* const replica, find_member(log_id));
  const auto& members = replica->get_attributes().membership().members();
  const ReplicaTable::Pin pin = replicas_.pin_log(log_id);
  std::optional<ReplicaComparison> comparison;
  if (members[static_cast<int>(log_id % members.size())].server_id() == context_.server_id) {
    comparison.emplace(context_, *replica,
                       ComparisonOptions{.minimum = replica->get_log().applied,
                                         .traffic_class = wire::TRAFFIC_CLASS_PREFETCH});
  }
  for (ByteRange range = make_range(offset, kMaxDiskSize); range.length > 0;) {
    Task<Result<uint64_t>> page =
        comparison ? comparison->repair_prefix(range) : scrub_local_prefix(log_id, range);
    CO_ASSIGN_OR_RETURN(const uint64_t cost, co_await page);
    co_await schedule_->advance_cursor(log_id, range.offset, cost);
  }
  co_return {};
}

Task<Result<uint64_t>> Scrubber::scrub_local_prefix(LogId log_id, ByteRange& range) {
  const engine::PageQuery query{.range = range,
                                .max_data_size = std::max(window_.get_size(), flow::kMinTransferSize)};
  flow::Window::Permit transfer = co_await window_.acquire(query.max_data_size);
  CO_ASSIGN_OR_RETURN(const engine::LogPage page, co_await context_.engine.read_page(log_id, query));
  transfer.set_size(compute_page_cost(page.data));
  transfer.complete();
  range = make_range(page.next_offset, range.end());
  const uint64_t data_size = get_total_size(page.data.payload);
  context_.statistics.scrubbed_bytes += data_size;
  if (const std::optional<ByteRange> span = find_lost_span(page.data.extents)) {
    std::ignore = co_await repair_ranges(log_id, std::vector(1, *span));
  }
  co_return data_size;
}

}  // namespace handoff::storage
