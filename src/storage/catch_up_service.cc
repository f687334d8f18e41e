#include "storage/catch_up_service.h"

#include "io/race.h"

namespace handoff::storage {
namespace {

constexpr uint64_t kUnpacedCost = 512 * kKiB;
constexpr uint64_t kShortPassCost = 4 * kMiB;
constexpr int kMaxPassCount = 16;
constexpr Duration kMaxResponseDelay = 30s;

}  // namespace

Task<Result<wire::LogResponse>> CatchUpService::handle_catch_up(const wire::CatchUpRequest& request) {
  CO_RETURN_IF_ERROR(wire::validate_server(request.source()));
  const uint64_t log_id = request.log_id();
  if (replicas_.check_replica(log_id) == wire::LOG_STATUS_OK) {
    const TimePoint deadline = get_time() + kMaxResponseDelay;
    // A running transfer may have an older snapshot or a failed source, so one more follows it.
    const bool was_running = transfers_.contains(log_id);
    std::optional<Result<>> result = co_await get_or_start_transfer(request).wait_until(deadline);
    if (was_running && result) {
      result = co_await get_or_start_transfer(request).wait_until(deadline);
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
  const auto [entry, is_new] = transfers_.try_emplace(request.log_id());
  const TransferHandle handle = entry->second;
  if (request.is_urgent()) {
    handle.urgent_source.set_value(request.source());
  }
  if (is_new) {
    scope_.spawn([this, handle, log_id = request.log_id(), source = request.source()]() -> Task<> {
      Result<> result = co_await run_preemptible_transfer({log_id, source}, handle.urgent_source);
      transfers_.erase(log_id);
      handle.result.set_value(std::move(result));
    });
  }
  return handle.result;
}

// The paced transfer is cancelled, because it may be waiting for a permit, a credit or a failed source.
// Its export expires.
Task<Result<>> CatchUpService::run_preemptible_transfer(Transfer transfer,
                                                        Future<wire::StorageServer> urgent_source) {
  const uint64_t log_id = transfer.log_id;
  const auto wait_for_urgent_request = [&]() -> Task<Result<>> {
    co_await urgent_source.wait();
    co_return {};
  };
  if (!urgent_source.is_ready()) {
    Result<> result = co_await race_tasks(run_transfer(std::move(transfer)), wait_for_urgent_request());
    if (!urgent_source.is_ready()) {
      co_return result;
    }
  }
  wire::StorageServer source = co_await urgent_source.wait();
  Transfer urgent{.log_id = log_id,
                  .source = std::move(source),
                  .traffic_class = wire::TRAFFIC_CLASS_GUEST,
                  .is_urgent = true};
  co_return co_await run_transfer(std::move(urgent));
}

Task<Result<>> CatchUpService::run_transfer(Transfer transfer) {
  transfer.permit = co_await (transfer.is_urgent ? urgent_transfer_limit_ : short_transfer_limit_).acquire();
  uint64_t previous_cost = std::numeric_limits<uint64_t>::max();
  for (int pass_count = 0; pass_count < kMaxPassCount && previous_cost >= kShortPassCost; ++pass_count) {
    CatchUpPass pass(context_, *replicas_.find_entry(transfer.log_id), transfer.log_id, transfer.source);
    CO_RETURN_IF_ERROR(co_await pass.begin_export());
    auto result = co_await run_pass(transfer, pass);
    scope_.spawn(pass.end_export());
    CO_ASSIGN_OR_RETURN(const std::optional<uint64_t> cost, std::move(result));
    if (!cost) {
      co_await acquire_long_permit(transfer);
      continue;
    }
    // The log is written too fast for the repair share: pacing would never converge.
    if (*cost > previous_cost / 2) {
      transfer.traffic_class = wire::TRAFFIC_CLASS_GUEST;
    }
    previous_cost = *cost;
  }
  co_return {};
}

Task<Result<std::optional<uint64_t>>> CatchUpService::run_pass(Transfer& transfer, CatchUpPass& pass) {
  CO_RETURN_IF_ERROR(co_await pass.copy_pages(wire::TRAFFIC_CLASS_GUEST, kUnpacedCost));
  const wire::TrafficClass short_class = std::min(transfer.traffic_class, wire::TRAFFIC_CLASS_WRITEBACK);
  const uint64_t max_cost = transfer.is_urgent ? std::numeric_limits<uint64_t>::max() : kShortPassCost;
  CO_ASSIGN_OR_RETURN(const bool is_complete, co_await pass.copy_pages(short_class, max_cost));
  if (!is_complete) {
    if (!transfer.is_long && long_transfer_limit_.get_available_count() == 0) {
      co_return std::nullopt;
    }
    co_await acquire_long_permit(transfer);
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

}  // namespace handoff::storage
