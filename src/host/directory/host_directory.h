#pragma once

#include <map>

#include "base/io/sync.h"
#include "host/directory/host_identity.pb.h"
#include "host/host_options.h"
#include "protocol/witnesses.h"

namespace handoff::host {

// Fails if the data directory belongs to another host or cluster. It must precede every other use of the
// directory, whose records name the processes and disks of its owner. It may wait for a controller.
Task<Result<>> check_data_directory(Runtime& runtime, const HostOptions& options);

// The identity and the witnesses in a host's data directory. A failed write is repeated later.
class HostDirectory {
 public:
  HostDirectory(FileSystem& file_system, const HostOptions& options)
      : file_system_(file_system), options_(options) {}

  // A missing or corrupt file is treated as empty.
  Task<> load_files();

  ClusterId get_cluster_id() const { return ClusterId(identity_.cluster_id()); }
  // Stores the first nonzero ID in the background, with the host's name.
  void adopt_cluster_id(ClusterId cluster_id);

  std::vector<wire::ServerWitness> list_witnesses() const;
  // Keeps the highest counter of each storage shard.
  void add_witnesses(const std::vector<wire::ServerWitness>& witnesses);
  // Stores them if one has risen. Calls may overlap.
  Task<> save_witnesses();

 private:
  FileSystem& file_system_;
  const HostOptions& options_;
  HostIdentity identity_;
  // By server ID and shard index.
  std::map<std::pair<ServerId, uint32_t>, wire::ServerWitness> witnesses_;
  bool has_unsaved_witnesses_ = false;
  Semaphore witness_file_mutex_{1};
  TaskScope identity_scope_;
};

}  // namespace handoff::host
