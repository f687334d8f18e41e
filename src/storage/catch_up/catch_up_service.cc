#include "storage/catch_up/catch_up_service.h"

#include "base/io/race.h"
#include "protocol/catalog_ids.h"

namespace handoff::storage {
namespace {

constexpr uint64_t kShortPassCost = 4 * kMiB;
constexpr int kMaxPassCount = 16;
constexpr Duration kMaxResponseDelay = 30s;
constexpr Duration kShortageGracePeriod = 10s;
constexpr Duration kShortagePollInterval = 100ms;
constexpr std::array<wire::TrafficClass, wire::CatchUpUrgency_ARRAYSIZE> kClassByUrgency{
    wire::TRAFFIC_CLASS_REPAIR, wire::TRAFFIC_CLASS_WRITEBACK, wire::TRAFFIC_CLASS_GUEST};

}  // namespace

Task<Result<wire::LogResponse>> CatchUpService::handle_catch_up(const wire::CatchUpRequest& request) {
  CO_RETURN_IF_ERROR(wire::validate_server(request.source()));
  if (request.has_second_source()) {
    CO_RETURN_IF_ERROR(wire::validate_server(request.second_source()));
  }
  if (!wire::CatchUpUrgency_IsValid(request.urgency())) {
    co_return make_error(ErrorCode::kInvalidArgument, "unknown catch-up urgency: urgency={}",
                         static_cast<int>(request.urgency()));
  }
  const LogId log_id{request.log_id()};
  if (replicas_.check_replica(log_id) == wire::LOG_STATUS_OK) {
    const TimePoint deadline = get_time() + kMaxResponseDelay;
    // A running transfer may have an older snapshot, or another source that fails, so one more follows it.
    const auto running = transfers_.find(log_id);
    const bool was_running = running != transfers_.end();
    const bool has_same_source =
        was_running && running->second.request.source().server_id() == request.source().server_id();
    // A learner that stays unverified compares all data in each transfer, which may outlast every request.
    // For a quarantined replica, a successor would only delay the transfer that follows the new membership
    // number.
    const Replica& replica = *replicas_.find_entry(log_id);
    const bool is_repeated_request =
        has_same_source &&
        (replica.is_quarantined() || (running->second.is_successor && !replica.is_member()));
    std::optional<Result<>> result = co_await get_or_start_transfer(request).wait_until(deadline);
    if (was_running && !is_repeated_request && result && (*result || !has_same_source)) {
      const Future<Result<>> successor = get_or_start_transfer(request);
      transfers_.at(log_id).is_successor = true;
      result = co_await successor.wait_until(deadline);
    }
    if (!result) {
      co_return make_error(ErrorCode::kTimeout, "catch-up is still running: log_id={}", log_id);
    }
    if (!*result) {
      co_return make_error(ErrorCode::kUnavailable, "transfer failed: log_id={}: {}", log_id,
                           result->error().message);
    }
  }
  co_return co_await replicas_.make_response(log_id, replicas_.check_replica(log_id));
}

Future<Result<>> CatchUpService::get_or_start_transfer(const wire::CatchUpRequest& request) {
  const auto [entry, is_new] = transfers_.try_emplace(LogId(request.log_id()));
  TransferHandle& handle = entry->second;
  if (is_new || request.urgency() > handle.request.urgency()) {
    handle.request = request;
    handle.urgency_raised.notify_all();
  }
  const Future<Result<>> result = handle.result;
  if (is_new) {
    scope_.spawn([this, entry, result, pin = replicas_.pin_log(LogId(request.log_id()))]() -> Task<> {
      Result<> outcome = co_await run_preemptible_transfer(entry->second);
      transfers_.erase(entry);
      result.set_value(std::move(outcome));
    });
  }
  return result;
}

// A less urgent transfer is cancelled, because it may be waiting for a permit, a window or a failed source.
// Its export expires.
Task<Result<>> CatchUpService::run_preemptible_transfer(TransferHandle& handle) {
  while (true) {
    const wire::CatchUpUrgency urgency = handle.request.urgency();
    const auto wait_for_higher_urgency = [&]() -> Task<Result<>> {
      while (handle.request.urgency() == urgency) {
        co_await handle.urgency_raised.wait();
      }
      co_return {};
    };
    Result<> result = co_await race_tasks(run_transfer(handle.request), wait_for_higher_urgency());
    if (handle.request.urgency() == urgency) {
      co_return result;
    }
  }
}

Task<Result<>> CatchUpService::run_transfer(wire::CatchUpRequest request) {
  const LogId log_id{request.log_id()};
  Transfer transfer{request, kClassByUrgency.at(request.urgency())};
  transfer.permit = co_await transfer_limits_.at(request.urgency()).acquire();
  uint64_t previous_cost = std::numeric_limits<uint64_t>::max();
  // Of the pass that had previous_cost.
  bool was_in_guest_class = false;
  for (int pass_count = 0; pass_count < kMaxPassCount && previous_cost >= kShortPassCost; ++pass_count) {
    // A saturated source would otherwise fail the passes in the guest class, and a rebuild would start over.
    const bool can_wait = request.urgency() == wire::CATCH_UP_URGENCY_NONE && pass_count > 0;
    CatchUpPass pass(context_, *replicas_.find_entry(log_id), request.source(),
                     can_wait ? wire::TRAFFIC_CLASS_REPAIR : wire::TRAFFIC_CLASS_GUEST);
    const bool stops_at_shortage = should_stop_at_shortage(request);
    if (stops_at_shortage) {
      pass.stop_at_shortage();
    }
    CO_RETURN_IF_ERROR(co_await pass.begin_export(transfer.traffic_class));
    auto result = co_await run_pass(transfer, pass);
    const bool is_full = !result && result.error().code == ErrorCode::kNoSpace;
    const Result<> discarded = is_full ? co_await pass.copy_discards() : Result<>();
    pass.end_exports(scope_);
    CO_RETURN_IF_ERROR(discarded);
    if (is_full && stops_at_shortage) {
      co_await wait_for_space(transfer);
      continue;
    }
    CO_ASSIGN_OR_RETURN(const std::optional<uint64_t> cost, std::move(result));
    if (!cost) {
      co_await acquire_long_permit(transfer);
      continue;
    }
    // A reinstatement needs only the position at its request, and makes another request after this one.
    if (replicas_.find_entry(log_id)->is_quarantined()) {
      break;
    }
    const bool has_shrunk = *cost < previous_cost - previous_cost / 8;
    // The log is written faster than this server can copy, so further passes would only delay other logs.
    if (was_in_guest_class && !has_shrunk) {
      break;
    }
    was_in_guest_class = transfer.traffic_class == wire::TRAFFIC_CLASS_GUEST;
    // The log is written too fast for the share of this class, so the passes would never converge.
    if (*cost > previous_cost / 2) {
      transfer.traffic_class = has_shrunk && transfer.traffic_class == wire::TRAFFIC_CLASS_REPAIR
                                   ? wire::TRAFFIC_CLASS_WRITEBACK
                                   : wire::TRAFFIC_CLASS_GUEST;
    }
    previous_cost = *cost;
  }
  transfer.permit.reset();
  // A learner is about to replace a member, which may be the last one with a version that the source lacks.
  if (Replica& replica = *replicas_.find_entry(log_id); !replica.is_member()) {
    CO_RETURN_IF_ERROR(co_await verifier_.verify_replica(replica));
  }
  co_return {};
}

Task<Result<std::optional<uint64_t>>> CatchUpService::run_pass(Transfer& transfer, CatchUpPass& pass) {
  const wire::TrafficClass short_class = std::min(transfer.traffic_class, wire::TRAFFIC_CLASS_WRITEBACK);
  const uint64_t max_cost = transfer.request.urgency() == wire::CATCH_UP_URGENCY_NONE
                                ? kShortPassCost
                                : std::numeric_limits<uint64_t>::max();
  CO_ASSIGN_OR_RETURN(const bool is_complete, co_await pass.copy_pages(short_class, max_cost));
  if (!is_complete) {
    if (!transfer.is_long && long_transfer_limit_.get_available_count() == 0) {
      co_return std::nullopt;
    }
    co_await acquire_long_permit(transfer);
    if (transfer.request.has_second_source()) {
      pass.add_second_source(transfer.request.second_source());
    }
    CO_RETURN_IF_ERROR(
        co_await pass.copy_pages(transfer.traffic_class, std::numeric_limits<uint64_t>::max()));
  }
  CO_RETURN_IF_ERROR(co_await pass.install_snapshot());
  co_return pass.get_cost();
}

Task<> CatchUpService::acquire_long_permit(Transfer& transfer) {
  if (!std::exchange(transfer.is_long, true)) {
    transfer.permit.reset();
    transfer.permit = co_await long_transfer_limit_.acquire();
  }
}

bool CatchUpService::should_stop_at_shortage(const wire::CatchUpRequest& request) {
  if (!context_.engine.is_space_short()) {
    shortage_deadline_ = kNoDeadline;
  }
  return request.urgency() == wire::CATCH_UP_URGENCY_NONE && !wire::is_catalog_log_id(request.log_id()) &&
         replicas_.find_entry(LogId(request.log_id()))->is_member() && get_time() < shortage_deadline_;
}

Task<> CatchUpService::wait_for_space(Transfer& transfer) {
  transfer.permit.reset();
  shortage_deadline_ = std::min(shortage_deadline_, get_time() + kShortageGracePeriod);
  const TimePoint deadline = shortage_deadline_;
  do {
    co_await sleep_for(kShortagePollInterval);
  } while (context_.engine.is_space_short() && get_time() < deadline);
  Semaphore& limit =
      transfer.is_long ? long_transfer_limit_ : transfer_limits_.at(transfer.request.urgency());
  transfer.permit = co_await limit.acquire();
}

}  // namespace handoff::storage
