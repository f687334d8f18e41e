#include "cli/client/operation_watch.h"

#include <thread>

namespace handoff::client {
namespace {

// A poll that takes this much longer than its wait is repeated, in case the leader is frozen.
constexpr Duration kResponseTimeout = 5s;

bool has_ended(const v1::Drain& drain) { return drain.state() != v1::DRAIN_STATE_RUNNING; }

bool has_ended(const v1::Migration& migration) {
  return migration.status().outcome() != wire::MIGRATION_OUTCOME_PENDING;
}

bool has_ended(const v1::Command& command) { return command.state() != v1::COMMAND_STATE_PENDING; }

template <typename Operation>
Result<Operation> watch_operation(const ApiClient& client,
                                  const Method<v1::OperationRequest, Operation>& method, uint64_t id,
                                  const WatchOptions<Operation>& options) {
  const v1::OperationRequest request = make_operation_request(id, options.poll_interval);
  TimePoint response_time = TimePoint::clock::now();
  std::optional<Operation> latest;
  while (true) {
    Result<Operation> polled = client.call(method, request, options.poll_interval + kResponseTimeout);
    if (polled) {
      response_time = TimePoint::clock::now();
      latest = std::move(*polled);
    } else if (is_transient(polled.error()) &&
               TimePoint::clock::now() < response_time + options.outage_timeout) {
      std::this_thread::sleep_for(options.poll_interval);
    } else {
      return polled;
    }
    if (latest && options.report_progress) {
      RETURN_IF_ERROR(options.report_progress(*latest));
    }
    if (latest && has_ended(*latest)) {
      return std::move(*latest);
    }
  }
}

}  // namespace

Result<v1::Drain> watch_drain(const ApiClient& client, uint64_t drain_id,
                              const WatchOptions<v1::Drain>& options) {
  return watch_operation(client, kGetDrain, drain_id, options);
}

Result<v1::Migration> watch_migration(const ApiClient& client, uint64_t migration_id,
                                      const WatchOptions<v1::Migration>& options) {
  return watch_operation(client, kGetMigration, migration_id, options);
}

Result<v1::Command> watch_command(const ApiClient& client, uint64_t command_id,
                                  const WatchOptions<v1::Command>& options) {
  return watch_operation(client, kGetCommand, command_id, options);
}

}  // namespace handoff::client
