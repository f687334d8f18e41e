#pragma once

#include <map>

#include "base/io/executor.h"
#include "protocol/witnesses.h"
#include "storage/messages/peer.pb.h"

namespace handoff::storage {

// The highest durable counters that this server has received from each peer. Changes are saved to a file in
// the background, so that they survive a power loss on all servers.
class WitnessTable {
 public:
  WitnessTable(FileSystem& file_system, std::string path)
      : file_system_(file_system), path_(std::move(path)) {}

  // A missing or corrupt file leaves the table empty.
  Task<> load_entries();
  Result<wire::RecordCountersResponse> record_counters(const wire::RecordCountersRequest& request);

 private:
  struct Entry {
    wire::Witnesses witnesses;
    TimePoint update_time;
  };

  // Returns whether the table changed.
  bool update_entry(const wire::RecordCountersRequest& request);
  Task<> save_changes();

  FileSystem& file_system_;
  std::string path_;
  // By name and server_id. TLS authenticates the name, so that a peer cannot quarantine another.
  std::map<std::pair<std::string, uint64_t>, Entry> entries_;
  bool has_unsaved_changes_ = false;
  TaskScope save_scope_;
};

}  // namespace handoff::storage
