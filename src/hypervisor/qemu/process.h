#pragma once

#include <array>

#include "hypervisor/qemu/instance_directory.h"

namespace handoff::qemu {

// A QEMU process and its directory. Unless it is detached, the process gets SIGKILL when this object is
// destroyed and when handoff-host crashes.
class Process {
 public:
  explicit Process(InstanceDirectory directory) : directory_(std::move(directory)) {}
  ~Process();
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;

  Result<> start(std::vector<std::string> arguments, std::vector<int> inherited_descriptors = {});
  // Takes over the running process of the directory.
  Result<> adopt();
  Result<> detach();

  const InstanceDirectory& get_directory() const { return directory_; }
  // Returns the exit status and the last output as text.
  Task<std::string> wait_for_exit();

 private:
  Result<> enable_kill_on_close();

  InstanceDirectory directory_;
  std::unique_ptr<Subprocess> subprocess_;
  std::array<uring::SharedDescriptor, 2> kill_pipe_;
  bool is_detached_ = false;
};

}  // namespace handoff::qemu
