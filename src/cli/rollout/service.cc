#include "cli/rollout/service.h"

#include <fstream>
#include <future>

#include "base/common/log.h"
#include "cli/client/atomic_file.h"
#include "cli/rollout/record.h"
#include "cli/rollout/store.h"
#include "protocol/enum_names.h"

namespace handoff::rollout {
namespace {

constexpr Duration kListInterval = 500ms;

void log_changes(const v1::Rollout& previous, const v1::Rollout& current) {
  for (int index = 0; index < std::min(previous.hosts_size(), current.hosts_size()); ++index) {
    if (const v1::RolloutHost& host = current.hosts(index); host.state() != previous.hosts(index).state()) {
      log_info("host state changed: rollout={} host={} state={} reason={:?}", current.name(), host.name(),
               wire::get_enum_name(host.state()), host.reason());
    }
  }
}

Result<> serve_rollout(const client::ApiClient& client, v1::Rollout record, const std::string& log_directory,
                       const std::function<Result<>()>& check_interrupt) {
  // A restore of etcd must not restart a rollout that has ended. The runner stores the later record again.
  const std::string final_record_path = get_output_directory(log_directory, record) + "/final-record";
  std::ifstream file(final_record_path, std::ios::binary);
  if (v1::Rollout saved; saved.ParseFromIstream(&file) && saved.revision() > record.revision()) {
    record = std::move(saved);
  }
  log_info("running a rollout: rollout={} requested_by={:?} command={:?}", record.name(),
           record.requested_by(), record.command());
  const auto report_progress = [&, previous = record](const v1::Rollout& current,
                                                      const std::string& /*delay_reason*/) mutable {
    log_changes(std::exchange(previous, current), current);
    return check_interrupt();
  };
  ASSIGN_OR_RETURN(record, run_rollout(client, record,
                                       {.role = RunnerRole::kService,
                                        .log_directory = log_directory,
                                        .report_progress = report_progress}));
  log_info("stopped running a rollout: rollout={} state={} progress={:?}", record.name(),
           get_state_name(record), format_progress(record));
  return has_remaining_work(record)
             ? Result<>()
             : client::write_file_atomically(final_record_path, record.SerializeAsString());
}

}  // namespace

void serve_rollouts(const client::ApiClient& client, const std::string& log_directory,
                    const std::function<Result<>()>& check_interrupt) {
  const auto serve_and_log = [&](const v1::Rollout& record) {
    if (const Result<> result = serve_rollout(client, record, log_directory, check_interrupt); !result) {
      log_warning("stopped running a rollout: rollout={} error={:?}", record.name(), result.error().message);
    }
  };
  log_info("serving rollouts: log_dir={}", log_directory);
  // The key is the rollout's name. Destroying a future waits for its thread.
  std::map<std::string, std::future<void>> runners;
  for (; check_interrupt(); std::this_thread::sleep_for(kListInterval)) {
    std::erase_if(runners,
                  [](const auto& entry) { return entry.second.wait_for(0s) == std::future_status::ready; });
    const Result<v1::RolloutList> list = list_unfinished_rollouts(client);
    if (!list) {
      log_warning("cannot list the rollouts: error={:?}", list.error().message);
      continue;
    }
    for (const v1::Rollout& record : list->rollouts()) {
      if (record.uses_service() && has_remaining_work(record) && record.lease_remaining_ns() == 0 &&
          !runners.contains(record.name())) {
        try {
          runners.emplace(record.name(), std::async(std::launch::async, serve_and_log, record));
        } catch (const std::system_error& error) {
          log_warning("cannot start a thread, and will retry: rollout={} error={:?}", record.name(),
                      error.what());
        }
      }
    }
  }
}

}  // namespace handoff::rollout
