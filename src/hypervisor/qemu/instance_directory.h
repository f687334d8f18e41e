#pragma once

#include <string>

#include "io/uring/process_handle.h"

namespace handoff::qemu {

// The private directory with the sockets and files of one QEMU process.
struct InstanceDirectory {
  std::string path;

  std::string get_monitor_path() const { return path + "/qmp"; }
  // See event_recording.h.
  std::string get_event_monitor_path() const { return path + "/ev"; }
  std::string get_event_log_path() const { return path + "/events"; }
  std::string get_incoming_memory_address() const { return "unix:" + path + "/in"; }
  std::string get_pid_path() const { return path + "/pid"; }
  std::string get_log_path() const { return path + "/log"; }
  // Only under libvirt, which ends QEMU at a power-off.
  std::string get_console_log_path() const { return path + "/console"; }
  std::string get_shutdown_trace_path() const { return path + "/shutdown"; }

  // Returns the process that has locked the PID file, so a reused PID is never returned, or kNotFound.
  Result<uring::ProcessHandle> find_process() const;
  // Returns the end of the log as one line. It waits for no device, so old output may be missing.
  std::string read_log_tail() const;
  // Returns whether the shutdown trace shows that the guest powered itself off. It blocks.
  bool has_guest_powered_off() const;
  // A QEMU that has not yet locked the PID file exits, because it cannot create its files.
  void kill_process_and_remove_files() const;
  // The same in the background.
  void start_removal() const;
};

}  // namespace handoff::qemu
