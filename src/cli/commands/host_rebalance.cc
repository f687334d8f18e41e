#include "cli/commands/host_rebalance.h"

#include <list>

#include "cli/commands/migration_control.h"
#include "cli/framework/interrupt.h"
#include "cli/framework/progress_display.h"
#include "protocol/enum_names.h"

namespace handoff::cli {
namespace {

constexpr uint64_t kDefaultParallelMoveCount = 64;
constexpr size_t kMaxMoveCountPerHost = 2;
constexpr Duration kMovePollInterval = 100ms;

// Runs the moves of a plan, each as one migration.
class RebalanceRunner {
 public:
  RebalanceRunner(Invocation& invocation, const v1::HostRebalancePlan& plan)
      : invocation_(invocation), waiting_moves_(plan.moves().begin(), plan.moves().end()), output_(plan) {}

  Output run_moves() {
    catch_interrupts();
    const size_t move_count = waiting_moves_.size();
    Result<> result;
    for (ProgressDisplay display; result && !(waiting_moves_.empty() && active_moves_.empty());) {
      display.update_status(fmt::format("rebalance: {} of {} VMs moved, {} migrating, {} failed",
                                        completed_count_, move_count, active_moves_.size(), failed_count_));
      result = advance_moves();
    }
    output_.set_field("completed_count", completed_count_).set_field("failed_count", failed_count_);
    if (!result) {
      output_.set_error(
          {ErrorCode::kPending,
           fmt::format("{}; {} migrations continue, and {} have not started; repeat the command",
                       result.error().message, active_moves_.size(), waiting_moves_.size())});
    } else if (failed_count_ > 0) {
      output_.set_error(
          {ErrorCode::kFailedPrecondition,
           fmt::format("{} of {} VMs did not move; repeat the command", failed_count_, move_count)});
    }
    output_.set_columns(
        "failures",
        {{"VM", "vm"}, {"FROM", "source_host"}, {"TO", "destination_host"}, {"REASON", "reason"}});
    return std::move(output_.hide_in_text({"moves"}));
  }

 private:
  Result<> advance_moves() {
    const uint64_t max_active_count =
        invocation_.get_integer("--parallel").value_or(kDefaultParallelMoveCount);
    for (auto move = waiting_moves_.begin();
         move != waiting_moves_.end() && active_moves_.size() < max_active_count;) {
      if (busy_hosts_.count(move->source_host()) >= kMaxMoveCountPerHost ||
          busy_hosts_.count(move->destination_host()) >= kMaxMoveCountPerHost) {
        ++move;
        continue;
      }
      RETURN_IF_ERROR(check_interrupt());
      RETURN_IF_ERROR(start_move(*move));
      move = waiting_moves_.erase(move);
    }
    RETURN_IF_ERROR(check_interrupt());
    return collect_outcomes();
  }

  // A refusal concerns one VM. Any other error ends the command.
  Result<> start_move(const v1::PlannedMove& move) {
    const Result<v1::Migration> migration = start_migration(move);
    if (migration) {
      active_moves_[migration->id()] = move;
      busy_hosts_.insert({move.source_host(), move.destination_host()});
    } else if (migration.error().code == ErrorCode::kFailedPrecondition ||
               migration.error().code == ErrorCode::kNotFound) {
      record_failure(move, migration.error().message);
    } else {
      return Failure(migration.error());
    }
    return {};
  }

  Result<v1::Migration> start_migration(const v1::PlannedMove& move) {
    ASSIGN_OR_RETURN(const v1::Vm vm, invocation_.call(client::kGetVm, client::make_name_request(move.vm())));
    if (vm.host() != move.source_host()) {
      return make_error(ErrorCode::kFailedPrecondition, "the VM has left host {} since the plan",
                        move.source_host());
    }
    v1::MigrateRequest request;
    request.set_name(move.vm());
    request.set_destination_host(move.destination_host());
    *request.mutable_options() = make_migration_options(invocation_);
    return invocation_.call(client::kMigrateVm, request);
  }

  Result<> collect_outcomes() {
    Duration wait_duration = kMovePollInterval;
    for (auto entry = active_moves_.begin(); entry != active_moves_.end();) {
      const auto& [migration_id, move] = *entry;
      v1::OperationRequest request = client::make_operation_request(migration_id);
      request.set_wait_ns(std::exchange(wait_duration, 0s).count());
      ASSIGN_OR_RETURN(const v1::Migration migration, invocation_.call(client::kGetMigration, request));
      const wire::MigrationStatus& status = migration.status();
      if (status.outcome() == wire::MIGRATION_OUTCOME_PENDING && !migration.has_unconfirmed_epoch()) {
        ++entry;
        continue;
      }
      if (status.outcome() == wire::MIGRATION_OUTCOME_COMPLETED) {
        ++completed_count_;
      } else {
        record_failure(move, fmt::format("{}: {}", wire::get_enum_name(status.outcome()), status.reason()));
      }
      busy_hosts_.extract(move.source_host());
      busy_hosts_.extract(move.destination_host());
      entry = active_moves_.erase(entry);
    }
    return {};
  }

  void record_failure(const v1::PlannedMove& move, const std::string& reason) {
    ++failed_count_;
    output_.append_row("failures", Output(move).set_field("reason", reason));
  }

  Invocation& invocation_;
  std::list<v1::PlannedMove> waiting_moves_;
  // The key is the migration's ID.
  std::map<uint64_t, v1::PlannedMove> active_moves_;
  // Has a host's name once for each of its active moves.
  std::multiset<std::string> busy_hosts_;
  uint64_t completed_count_ = 0;
  uint64_t failed_count_ = 0;
  Output output_;
};

Result<Output> rebalance_hosts(Invocation& invocation) {
  v1::HostRebalanceRequest request;
  if (const auto percentage = invocation.get_integer("--tolerance")) {
    request.set_tolerance_percentage(*percentage);
  }
  request.set_max_move_count(invocation.get_integer("--max-moves").value_or(0));
  ASSIGN_OR_RETURN(const v1::HostRebalancePlan plan, invocation.call(client::kPlanHostRebalance, request));
  if (invocation.has_argument("--dry-run")) {
    return Output(plan).set_columns(
        "moves",
        {{"VM", "vm"}, {"FROM", "source_host"}, {"TO", "destination_host"}, {"RAM", "memory_bytes"}});
  }
  return RebalanceRunner(invocation, plan).run_moves();
}

}  // namespace

Command make_host_rebalance_command() {
  return {
      .verb = "rebalance",
      .help = "Live-migrate VMs from the hosts with the highest load to those with the lowest",
      .parameters = concatenate_parameters(
          {{"--dry-run", kFlagType, "Show the moves, and move nothing"},
           {"--tolerance", make_integer_type(0, 1000),
            "Percentage by which a host's load may exceed the mean (default: 5)"},
           {"--max-moves", make_integer_type(1, UINT32_MAX),
            "Move at most this many VMs (default: no limit)"},
           {"--parallel", make_integer_type(1, 1024),
            "Concurrent migrations, at most 2 for each host (default: 64)"}},
          make_migration_parameters("Bandwidth limit of each migration (default: none)")),
      .examples = {"--dry-run", "--max-moves 500 --bandwidth 200MiB/s"},
      .run = rebalance_hosts,
      .notes = "This command starts the migrations, so Ctrl-C starts no further one. Repeat it to continue."};
}

}  // namespace handoff::cli
