#pragma once

#include "controller/storage/layer_writer.h"

namespace handoff::controller {

// Replaces layers by others with the same contents. Each result has a stored::ReplacedChain.
class LayerCopier {
 public:
  LayerCopier(const TermContext& context, LogManager& logs, LayerWriter& writer, Semaphore& read_slots)
      : context_(context),
        inventory_(context.inventory),
        logs_(logs),
        writer_(writer),
        read_slots_(read_slots) {}

  // Gives `child` the data of its parent that it does not hide, and that layer's parent. If the servers lack
  // the space for that, it only discards the hidden data, and fails with kNoSpace. Preconditions: both are
  // sealed, neither is pinned or has a ReplacedChain, and `child` is the parent's only reference.
  Task<Result<>> merge_with_parent(Layer& child);

  // Fails with kNoSpace if a seal of `disk_volume` would cost more space than a merge with `parent` can free.
  Task<Result<>> check_seal_frees_space(stored::Volume disk_volume, stored::Volume parent);

  // Replaces everything below the disk's own layers by one layer. Succeeds at once if there is nothing. Fails
  // with kPending if a concurrent change has made the copy useless.
  Task<Result<>> flatten_disk(std::string disk_name, VolumeId disk_id);

 private:
  // The last of a disk's own layers, or else the disk, and what lies below that.
  struct ChainRoot {
    Disk* disk = nullptr;
    Layer* layer = nullptr;
    ChainParent parent;
  };

  Task<Result<>> check_merge_fits(const Layer& child, const Layer& parent, bool is_in_place);
  Result<> check_copy_fits(const std::vector<LogId>& copied_log_ids,
                           const std::vector<LogId>& parent_log_ids) const;
  Task<Result<>> discard_hidden_data(const wire::VolumeLayout& child, Layer& parent);
  Result<> check_parent_is_unchanged(const Layer& child, LayerId parent_id) const;
  void replace_layer_volume(Layer& child, const stored::Volume& volume, LayerId replaced_parent_id);
  Result<ChainRoot> find_chain_root(const std::string& disk_name, VolumeId disk_id);

  const TermContext& context_;
  Inventory& inventory_;
  LogManager& logs_;
  LayerWriter& writer_;
  Semaphore& read_slots_;
  // The volume IDs of the children whose parents have none of the data that they hide.
  std::set<VolumeId> discarded_volume_ids_;
};

}  // namespace handoff::controller
