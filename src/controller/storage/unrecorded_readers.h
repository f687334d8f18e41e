#pragma once

#include "controller/storage/log_manager.h"
#include "controller/storage/unrecorded_logs.h"

namespace handoff::controller {

// Whether a VM, disk, snapshot, layer or image needs a confirmation.
bool has_unconfirmed_records(const Inventory& inventory);

// After a lossy recovery of the catalog, a volume without a record may read a recorded layer or image. This
// finds those in the labels, until it can clear stored::Cluster.may_lack_records.
class UnrecordedReaders {
 public:
  UnrecordedReaders(const TermContext& context, const LogManager& logs);

  // Both fail unless a complete listing shows that no unrecorded volume reads the layer or the image.
  Result<> check_layer_is_unread(LayerId layer_id);
  Task<Result<>> check_image_is_unread(VolumeId volume_id);
  // For a caller that has confirmed records or deleted unrecorded logs.
  void request_search();

 private:
  Task<> search_periodically();
  Task<Result<>> search_labels();
  bool has_current_search() const { return searched_forgotten_count_ == logs_.get_forgotten_count(); }
  Result<> check_has_no_reader(VolumeId volume_id) const;

  const TermContext& context_;
  Inventory& inventory_;
  const LogManager& logs_;
  // One unrecorded volume directly above each layer or image, as of the last complete search.
  std::map<VolumeId, VolumeId> reader_ids_;
  // LogManager::get_forgotten_count at the start of that search. Nothing else adds an unrecorded volume.
  std::optional<uint64_t> searched_forgotten_count_;
  bool is_search_requested_ = false;
  Condition search_requested_;
  TaskScope tasks_;
};

}  // namespace handoff::controller
