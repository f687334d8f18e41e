#pragma once

#include "base/common/scope_exit.h"
#include "base/uring/socket_stream.h"
#include "host/hypervisor/qemu/instance_directory.h"
#include "host/hypervisor/qemu/state.pb.h"
#include "host/hypervisor/qemu/transfer/priority_boost.h"
#include "host/supervisor/kill_pipe.h"
#include "host/supervisor/supervision.h"

namespace handoff::qemu {

// A QEMU process and its directory. Unless it is detached, the process gets SIGKILL when this object is
// destroyed and when the launcher of handoff-host ends.
class Process {
 public:
  explicit Process(InstanceDirectory directory) : directory_(std::move(directory)) {}
  ~Process();
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;

  Task<Result<>> start(std::vector<std::string> arguments,
                       std::vector<uring::SharedDescriptor> inherited_descriptors);
  // Takes over the running process of the directory. Unless is_owned, it starts out detached.
  Result<> adopt(bool is_owned = true);
  // After start or adopt. It ends a detachment. `deadline` stays in force after detach.
  Task<Result<>> supervise(std::string supervisor_socket_path,
                           std::shared_ptr<hypervisor::RunDeadline> deadline);
  // The same for a guest whose earlier deadline must be replaced before the host's first report. It may
  // block. A supervised process keeps its registration.
  Result<> supervise_now(std::string supervisor_socket_path,
                         std::shared_ptr<hypervisor::RunDeadline> deadline);
  // For an adopted process: supervise_now and reconnect_to_monitor, with detach_if_cancelled.
  Task<Result<uring::ConnectedSocket>> supervise_and_connect(
      std::string supervisor_socket_path, std::shared_ptr<hypervisor::RunDeadline> deadline);
  // A graceful stop cancels an adoption, and leaves the guest to the next daemon.
  template <typename T>
  Task<T> detach_if_cancelled(Task<T> task) {
    bool is_waiting = true;
    const ScopeExit detach_process([&] {
      if (is_waiting) {
        std::ignore = detach();
      }
    });
    T result = co_await task;
    is_waiting = false;
    co_return result;
  }
  Result<> detach();
  // Detaches the process, and ends its supervision.
  Result<> release();
  // Also kills a detached process. Without a process, it has no effect.
  void kill() const;
  // Precondition: there is a process.
  ProcessRecord make_record() const;

  // For the switchover, and for an emulated guest's translation of its code after it.
  void raise_priority();
  void restore_priority() { priority_boost_.stop(); }

  // Returns 0 without a process.
  pid_t get_pid() const { return subprocess_ ? subprocess_->get_identity().pid : 0; }
  const InstanceDirectory& get_directory() const { return directory_; }
  // Returns the exit status and the last output as text. Without a process, it returns at once.
  Task<std::string> wait_for_exit();

 private:
  Result<> disown();

  InstanceDirectory directory_;
  std::unique_ptr<Subprocess> subprocess_;
  supervisor::KillPipe kill_pipe_;
  std::unique_ptr<supervisor::Supervision> supervision_;
  PriorityBoost priority_boost_;
  bool is_detached_ = false;
};

}  // namespace handoff::qemu
