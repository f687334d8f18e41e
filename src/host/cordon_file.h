#pragma once

#include "io/file_system.h"
#include "io/sync.h"
#include "protocol/host.pb.h"

namespace handoff::host {

// The host's copy of its cordons. etcd has the original, so a failure to read or write it is only logged.
class CordonFile {
 public:
  CordonFile(FileSystem& file_system, const std::string& data_directory)
      : file_system_(file_system), path_(data_directory + "/cordons") {}

  Task<> load_state();
  // Stores `state` in the background, unless its version is older.
  void start_update(const wire::CordonState& state);
  // Also waits for that, but not long enough for a slow device to fail the controller's request.
  Task<> update_state(wire::CordonState state);
  const wire::CordonState& get_stored_state() const { return stored_state_; }

 private:
  Task<> write_latest_state();

  FileSystem& file_system_;
  const std::string path_;
  wire::CordonState stored_state_;
  wire::CordonState latest_state_;
  Condition write_ended_;
  TaskScope writer_;
};

}  // namespace handoff::host
