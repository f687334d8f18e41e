// The requests of MigrationManager to the source host, and the progress that they return.

#include "base/common/units.h"
#include "controller/drain/drain_order.h"
#include "controller/drain/migration_manager.h"
#include "controller/state/host_placement.h"
#include "controller/state/layouts.h"

namespace handoff::controller {
namespace {

// A drain uses the slot of a migration that has become idle, so one that may do so is polled sooner.
constexpr Duration kMinProgressInterval = 20ms;
constexpr uint64_t kMaxIdleDirtyBytes = 256 * kKiB;
// A source that reaches the destination or storage leaves the phase Commit much sooner.
constexpr Duration kInDoubtTimeout = 10s;

// Returns nullopt unless the backlog is known to shrink.
std::optional<double> compute_remaining_seconds(uint64_t remaining_bytes, uint64_t send_rate,
                                                uint64_t dirty_rate) {
  if (remaining_bytes == 0) {
    return 0;
  }
  return send_rate > dirty_rate
             ? std::optional(static_cast<double>(remaining_bytes) / (send_rate - dirty_rate))
             : std::nullopt;
}

std::optional<double> estimate_remaining_seconds(const Group& group, const wire::MigrationStatus& status) {
  const auto disk_seconds = compute_remaining_seconds(
      status.dirty_bytes(), status.writeback_bytes_per_second(), status.dirty_bytes_per_second());
  if (!status.has_memory() && !group.record.vm().has_qemu()) {
    return status.dirty_bytes() == 0 ? std::nullopt : disk_seconds;
  }
  const wire::MemoryProgress& memory = status.memory();
  const auto memory_seconds = compute_remaining_seconds(
      memory.remaining_bytes(), memory.send_bytes_per_second(), memory.dirty_bytes_per_second());
  if (memory.pass_count() == 0 || !memory_seconds || has_unpredictable_end(memory)) {
    return std::nullopt;
  }
  // The rates of a converged disk are about equal.
  if (status.dirty_bytes() <= kMaxIdleDirtyBytes) {
    return memory_seconds;
  }
  return disk_seconds ? std::max(disk_seconds, memory_seconds) : std::nullopt;
}

}  // namespace

wire::MigrationStatus MigrationManager::make_final_status(const v1::Migration& migration,
                                                          wire::MigrationOutcome outcome,
                                                          const std::string& reason) {
  wire::MigrationStatus status = migration.status();
  status.set_outcome(outcome);
  status.set_reason(reason);
  return status;
}

Task<Result<wire::MigrationStatus>> MigrationManager::send_start(Group& group,
                                                                 wire::MigrationOptions options) {
  const v1::Migration& migration = *group.migration;
  wire::StartMigrationRequest request;
  request.set_migration_id(migration.id());
  *request.mutable_layout() = build_group_layout(inventory_, group.record);
  request.set_destination_host(migration.destination_host());
  const Host& destination = *inventory_.hosts.at(migration.destination_host());
  request.set_destination_address(destination.record.address());
  *request.mutable_known_destination_status() = destination.known_status;
  const uint64_t source_limit = find_source_bandwidth_limit(inventory_, migration.source_host());
  request.set_source_max_bytes_per_second(source_limit);
  // A host of version 0.2.0 limits only each migration. The rollout that upgrades it still has to drain it.
  if (source_limit != 0 && !inventory_.hosts.at(migration.source_host())->link_bytes_per_second) {
    const uint64_t share = std::max<uint64_t>(1, source_limit / kDefaultMigrationLimit.max_busy);
    options.set_max_bytes_per_second(
        std::min(share, options.max_bytes_per_second() == 0 ? share : options.max_bytes_per_second()));
  }
  *request.mutable_options() = std::move(options);
  auto status = co_await host_client_.call_group(group, migration.source_host(), wire::kStartMigration,
                                                 std::move(request));
  if (status) {
    CO_RETURN_IF_ERROR(check_message_size(*status));
  } else if (!is_transient(status.error())) {
    co_return make_final_status(
        migration,
        migration.is_cancel_requested() ? wire::MIGRATION_OUTCOME_CANCELLED : wire::MIGRATION_OUTCOME_REFUSED,
        status.error().message);
  }
  co_return status;
}

Task<Result<wire::MigrationStatus>> MigrationManager::fetch_progress(const Group& group,
                                                                     Duration wait_duration,
                                                                     Duration timeout) {
  wire::GetMigrationRequest request;
  request.set_migration_id(group.migration->id());
  request.set_group_id(group.get_id());
  request.set_wait_ns(wait_duration.count());
  CO_ASSIGN_OR_RETURN(auto status,
                      co_await host_client_.call(group.migration->source_host(), wire::kGetMigration, request,
                                                 wait_duration + timeout));
  CO_RETURN_IF_ERROR(check_message_size(status));
  co_return status;
}

Task<Result<wire::Empty>> MigrationManager::send_cancellation(const v1::Migration& migration,
                                                              std::string host_name) {
  wire::CancelMigrationRequest request;
  request.set_migration_id(migration.id());
  request.set_group_id(migration.status().group_id());
  request.set_reason(migration.cancel_reason());
  return host_client_.call(std::move(host_name), wire::kCancelMigration, request);
}

// Returns a status with an outcome. `status` is the result of the first request.
Task<wire::MigrationStatus> MigrationManager::poll_source(const Group& group,
                                                          Result<wire::MigrationStatus> status) {
  const v1::Migration& migration = *group.migration;
  const Host& source = *inventory_.hosts.at(migration.source_host());
  const TimePoint start_time = get_time();
  TimePoint deadline = start_time + kSourceTimeout;
  bool is_start_prevented = false;
  TimePoint relay_time = kNoDeadline;
  while (!status || status->outcome() == wire::MIGRATION_OUTCOME_PENDING) {
    Duration wait_duration = kProgressInterval;
    if (status) {
      deadline = get_time() + kSourceTimeout;
      if (group.demand.memory_bytes == 0) {
        const bool is_idle =
            status->phase() == wire::MIGRATION_PHASE_CONVERGE && status->dirty_bytes() <= kMaxIdleDirtyBytes;
        set_idle(migration, is_idle);
        if (!is_idle) {
          wait_duration = std::clamp((get_time() - start_time) / 2, kMinProgressInterval, kProgressInterval);
        }
      }
      const bool is_committing = status->phase() == wire::MIGRATION_PHASE_COMMIT;
      relay_time = is_committing ? std::min(relay_time, get_time() + kInDoubtTimeout) : kNoDeadline;
      record_progress(group, migration, std::move(*status));
      if (get_time() >= relay_time) {
        co_await relay_resumption(group);
      }
    } else if (const bool is_unknown = status.error().code == ErrorCode::kNotFound;
               (is_unknown && is_start_prevented) || source.is_timed_out || get_time() >= deadline) {
      co_return make_final_status(migration, wire::MIGRATION_OUTCOME_FAILED, status.error().message);
    } else if (is_unknown && co_await send_cancellation(migration, migration.source_host())) {
      is_start_prevented = true;
    } else {
      relay_time = kNoDeadline;
      co_await sleep_for(kRetryInterval);
    }
    status = co_await fetch_progress(group, wait_duration, kHostCallTimeout);
  }
  co_return std::move(*status);
}

// Reads the ownership log for a source in doubt that cannot. The source decides, because only it knows
// whether it has revoked its commit and runs the guest.
Task<> MigrationManager::relay_resumption(const Group& group) {
  if (co_await authority_.get_reader().has_committed_resumption(group, MigrationId(group.migration->id()))) {
    wire::GetMigrationRequest request;
    request.set_migration_id(group.migration->id());
    request.set_group_id(group.get_id());
    // The next poll repeats a failed request.
    std::ignore =
        co_await host_client_.call(group.migration->source_host(), wire::kReportResumption, request);
  }
}

void MigrationManager::record_progress(const Group& group, const v1::Migration& migration,
                                       wire::MigrationStatus status) {
  v1::Migration& record = inventory_.edit_without_saving(migration);
  record.clear_estimated_remaining_ns();
  if (const auto seconds = estimate_remaining_seconds(group, status);
      seconds && status.outcome() == wire::MIGRATION_OUTCOME_PENDING) {
    record.set_estimated_remaining_ns(std::min(1e9 * *seconds, 1e18));
  }
  if (status.has_memory()) {
    // Two requests for the progress can overlap.
    const uint64_t previous_bytes = migration.status().memory().sent_bytes();
    status.mutable_memory()->set_sent_bytes(std::max(previous_bytes, status.memory().sent_bytes()));
    statistics_.memory_sent_bytes += status.memory().sent_bytes() - previous_bytes;
  }
  status.set_reason(sanitize_reason(status.reason()));
  status.clear_destination_group();
  *record.mutable_status() = std::move(status);
}

}  // namespace handoff::controller
