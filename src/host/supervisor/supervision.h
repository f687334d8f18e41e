#pragma once

#include "base/io/executor.h"
#include "host/hypervisor/run_deadline.h"
#include "host/supervisor/registration.h"

namespace handoff::supervisor {

struct SupervisorOptions {
  std::string socket_path;
  // If empty, handoff-supervisor in the directory of this program.
  std::string program_path;
};

// Starts the supervisor unless it runs, without blocking the event loop.
Task<Result<uring::SharedDescriptor>> connect_to_supervisor(SupervisorOptions options);

// Makes the host's supervisor enforce a RunDeadline on one process, and restarts the supervisor if it exits.
// After destruction, the last deadline stays in force until the process ends or is registered again.
// Create, use and destroy it on one shard of a ShardGroup.
class Supervision {
 public:
  // It blocks if it has to start the supervisor.
  static Result<std::unique_ptr<Supervision>> start(SupervisorOptions options, ProcessIdentity process,
                                                    std::shared_ptr<hypervisor::RunDeadline> deadline);
  ~Supervision() { deadline_->set_observer(nullptr); }
  Supervision(const Supervision&) = delete;
  Supervision& operator=(const Supervision&) = delete;

  // Makes the supervisor forget the process. Destroy this object next.
  void release_process() const;

 private:
  Supervision(SupervisorOptions options, Registration registration,
              std::shared_ptr<hypervisor::RunDeadline> deadline);

  void register_process(uring::SharedDescriptor connection);
  Task<> maintain_registration();

  SupervisorOptions options_;
  Registration registration_;
  std::shared_ptr<hypervisor::RunDeadline> deadline_;
  uring::SharedDescriptor connection_;
  TaskScope tasks_;
};

}  // namespace handoff::supervisor
