#pragma once

#include "io/file_system.h"
#include "io/sync.h"
#include "protocol/report.pb.h"

namespace handoff::storage {

// The server's copy of the hosts' cordons. etcd has the original, so a failure of the file is only logged.
class CordonListFile {
 public:
  CordonListFile(FileSystem& file_system, const std::string& data_directory)
      : file_system_(file_system), path_(data_directory + "/host-cordons") {}

  Task<> load_list();
  // Replaces the list at once, and the file in the background.
  void replace_list(wire::CordonList list);
  void stop_writing() { writer_.cancel_all(); }
  const wire::CordonList& get_list() const { return list_; }

 private:
  Task<> write_latest_list();

  FileSystem& file_system_;
  const std::string path_;
  wire::CordonList list_;
  bool has_unwritten_list_ = false;
  TaskScope writer_;
};

}  // namespace handoff::storage
