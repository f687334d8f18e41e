#pragma once

#include "controller/state/layer_chain.h"
#include "controller/storage/volume_export.h"

namespace handoff::controller {

struct LeadershipTerm;

// One state of a disk, a snapshot or an image, which no merge changes while this object exists.
class ExportSource {
 public:
  static Task<Result<std::unique_ptr<ExportSource>>> open(LeadershipTerm& term,
                                                          v1::ExportVolumeRequest request);

  uint64_t get_size() const { return layout_.overlay().size(); }
  // See ChunkSource. It fails if the volume has changed.
  Task<Result<std::optional<v1::DataChunk>>> read_chunk();

 private:
  ExportSource(LeadershipTerm& term, v1::ExportVolumeRequest request)
      : term_(term), request_(std::move(request)) {}

  // Each gives layout_ volumes that all have sealed_positions.
  Task<Result<>> select_volume();
  Task<Result<>> select_stored_volume();
  Result<> select_snapshot();
  Task<Result<>> select_disk();

  Result<> start_reading();
  Task<Error> explain_read_timeout(Error error);

  LeadershipTerm& term_;
  const v1::ExportVolumeRequest request_;
  wire::DiskLayout layout_;
  // With since_snapshot: the volumes above its layer.
  std::optional<size_t> changed_volume_count_;
  ChainPin pin_;
  ChunkSource read_chain_;
  TaskScope layout_updates_;
};

}  // namespace handoff::controller
