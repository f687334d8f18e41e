#pragma once

#include <functional>
#include <optional>
#include <thread>
#include <vector>

#include "base/io/runtime.h"
#include "host/launcher/shared_state.h"

namespace handoff::launcher {

// The daemon's side of its launcher.
class LauncherClient {
 public:
  static bool has_launcher();
  // Also connects the process's DescriptorStore. Precondition: has_launcher(), and the process has one
  // thread.
  Result<> connect();
  // For daemon::Definition::read_config.
  Result<std::string> read_config(const std::string& path);
  // Fails unless the launcher has locked data_directory.
  Result<> check_lock(const std::string& data_directory) const;

  // Whether an earlier daemon of the launcher has served, and may have left guests.
  bool is_successor() const { return state_->start_count > 0; }
  uint64_t get_crash_count() const { return state_->crash_count; }
  // Empty unless the previous daemon has crashed.
  std::string get_crash_cause() const { return state_->crash_cause.data(); }
  TimePoint get_previous_exit_time() const { return TimePoint(Duration(state_->exit_time_ns)); }

  // From now on the launcher replaces a failed daemon, because its own exit would end the guests.
  void announce_clients() const { state_->has_clients = true; }
  // Tells the launcher that the daemon serves, and retains its program and config. While the returned thread
  // exists, it sends the heartbeats of `runtimes`, and calls handle_command on shard 0.
  [[nodiscard]] std::jthread start_monitoring(std::vector<Runtime*> runtimes, Duration hang_timeout,
                                              std::function<void(Command)> handle_command) const;
  // Makes `handoff-host reload` fail with `cause`.
  void refuse_reload(std::string_view cause) const;

 private:
  Result<> retain_files() const;

  uring::SharedDescriptor connection_;
  uring::SharedDescriptor launcher_stat_;
  SharedState* state_ = nullptr;
  std::optional<std::string> config_text_;
};

}  // namespace handoff::launcher
