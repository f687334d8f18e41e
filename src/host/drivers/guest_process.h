#pragma once

#include "base/common/sizes.h"
#include "base/process/subprocess.h"
#include "host/host_options.h"
#include "host/supervisor/kill_pipe.h"

namespace handoff::host {

struct GuestProcessOptions {
  // If empty, handoff-guest in the directory of this program.
  std::string program_path;
  // If empty, no history is recorded.
  std::string history_directory;
  uint64_t history_limit_bytes = 4 * kGiB;
};

// The handoff-guest process of a host, with one shard for each shard of the host. It is killed on
// destruction and when the launcher ends. Create and destroy this object on shard 0.
class GuestProcess {
 public:
  GuestProcess(std::vector<Runtime*> runtimes, const HostOptions& host, const GuestProcessOptions& options);
  ~GuestProcess();

  // Takes over the process of the launcher's previous daemon, if it runs.
  Result<> adopt_process();
  std::string get_address(size_t shard_index) const { return "unix:" + socket_paths_[shard_index]; }
  // Starts the process unless it is running, and returns when it accepts connections.
  Task<Result<>> ensure_running(size_t calling_shard_index);

 private:
  Task<Result<>> start_and_connect();
  Task<Result<>> start_process();
  Task<> watch_process();

  const std::vector<Runtime*> runtimes_;
  std::vector<std::string> socket_paths_;
  SubprocessOptions command_;
  std::unique_ptr<Subprocess> process_;
  supervisor::KillPipe kill_pipe_;
  Semaphore start_mutex_{1};
  const std::shared_ptr<TaskScope> tasks_ = std::make_shared<TaskScope>();
};

}  // namespace handoff::host
