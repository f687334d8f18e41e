#pragma once

#include "controller/restore/record_rebuilder.h"
#include "controller/storage/unknown_logs.h"

namespace handoff::controller {

// Rebuilds the records of the images, disks and VMs that storage has but a restored etcd backup lacks, from
// the labels of their logs. A group is rebuilt without an owner; the reconciler learns that from the hosts.
class LogAdopter {
 public:
  LogAdopter(const TermContext& context, LogManager& logs, RecordRebuilder& rebuilder);

  // Searches all servers in the background. The next call retries what could not be adopted.
  void handle_unknown_log() {
    context_.inventory.is_complete = false;
    adoptions_.enqueue(LogId());
  }
  // Searches all servers now. Fails with kFailedPrecondition, naming the cause, if storage may still have an
  // image, disk or VM without a record. A command that relies on the absence of one must call this first.
  Task<Result<>> complete_inventory();
  // Succeeds once the disk's record has at least the size that storage has committed.
  Task<Result<>> refresh_disk_size(std::string disk_name);

 private:
  Task<Result<>> adopt_logs();
  // The size is 0 unless the disk still exists, and its record has a smaller one.
  Task<Result<wire::SizeRecord>> read_unrecorded_size(LogId first_log_id) const;
  Task<Result<>> adopt_disk_size(LogId first_log_id);
  Task<Failure> explain_missing_log(LogId log_id) const;
  Task<Result<wire::VolumeLayout>> probe_volume(const stored::Volume& volume, bool is_sealed) const;
  Task<Result<MissingDisk>> probe_disk(const stored::LogLabel& label) const;
  Task<Result<>> adopt_log(const UnknownLog& log);
  Task<Result<>> adopt_image(const stored::Image& image);
  Task<Result<>> adopt_disk(const stored::LogLabel& label);
  Task<Result<>> adopt_group(const UnknownLog& log);

  const TermContext& context_;
  LogManager& logs_;
  RecordRebuilder& rebuilder_;
  Semaphore mutex_{1};
  // Empty between searches.
  UnknownLogs unknown_logs_;
  // By volume ID, the labels of the disks in unknown_logs_ that no ownership log has claimed.
  std::map<VolumeId, stored::LogLabel> unclaimed_disks_;
  WorkQueue<LogId> adoptions_;
};

}  // namespace handoff::controller
