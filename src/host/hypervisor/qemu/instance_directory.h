#pragma once

#include <string>

#include "base/process/process_handle.h"
#include "base/uring/descriptor.h"

namespace handoff::qemu {

// Returns the last few lines of a file. It waits for no device, so old contents may be missing.
std::string read_cached_tail(const uring::Descriptor& file);

// The private directory with the sockets and files of one QEMU process.
struct InstanceDirectory {
  std::string path;

  std::string get_monitor_path() const { return path + "/qmp"; }
  // See event_recording.h.
  std::string get_event_monitor_path() const { return path + "/ev"; }
  std::string get_event_log_path() const { return path + "/events"; }
  std::string get_incoming_memory_address() const { return "unix:" + path + "/in"; }
  std::string get_outgoing_memory_address() const { return "unix:" + path + "/out"; }
  std::string get_gate_path() const { return path + "/gate"; }
  std::string get_pid_path() const { return path + "/pid"; }
  std::string get_log_path() const { return path + "/log"; }
  // Only under libvirt, which ends QEMU at a power-off.
  std::string get_console_log_path() const { return path + "/console"; }
  std::string get_trace_path() const { return path + "/shutdown"; }

  // Makes find_process return a QEMU that was started without a PID file in this directory.
  Result<> record_process(pid_t pid) const;
  // Whether the process has no monitor and no PID file in this directory.
  bool has_recorded_process() const;
  // An unsupervised process may outlive a crash of the daemon.
  Result<> set_unsupervised(bool is_unsupervised) const;
  bool is_unsupervised() const;
  // Returns the process that has locked the PID file or was recorded, never a reused PID, or kNotFound.
  Result<uring::ProcessHandle> find_process() const;
  // Returns the end of the log as one line. It waits for no device, so old output may be missing.
  std::string read_log_tail() const;
  // Returns whether the trace shows that the guest powered itself off. It blocks.
  bool has_guest_powered_off() const;
  void kill_process() const;
  // A QEMU that has not yet locked the PID file exits, because it cannot create its files.
  void kill_process_and_remove_files() const;
  // The same in the background.
  void start_removal() const;
  void remove_files() const;
  // For an unsupervised process. While it runs with the PID file of this directory in its arguments, only the
  // marker of set_unsupervised distinguishes it from an orphan, so the files then remain.
  void remove_unneeded_files() const;
  // The same in the background.
  void start_removal_of_unneeded_files() const;
};

}  // namespace handoff::qemu
