#pragma once

#include "base/io/sync.h"
#include "host/host_options.h"
#include "protocol/host.pb.h"

namespace handoff::host {

// The file "incarnations" of the data directory. It lets a process prove to the controller that it has
// adopted or killed the guests of the previous one, whose run lease then ends early.
class IncarnationHistory {
 public:
  IncarnationHistory(FileSystem& file_system, const HostOptions& options)
      : file_system_(file_system), options_(options), path_(options.data_directory + "/incarnations") {}

  // Sets identity.predecessors, and appends identity.incarnation to the file in the background.
  // is_directory_used tells an empty directory from that of a version without the file.
  // Precondition: identity.address is set.
  Task<> record_start(wire::HostStatus& identity, bool is_directory_used);

 private:
  FileSystem& file_system_;
  const HostOptions& options_;
  std::string path_;
  TaskScope writer_;
};

}  // namespace handoff::host
