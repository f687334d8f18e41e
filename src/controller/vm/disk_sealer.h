#pragma once

#include "controller/vm/group_manager.h"

namespace handoff::controller {

// Turns the volumes of disks into layers. The catalog first gives each disk a new volume above a sealing
// layer. From then on every acquisition seals that layer, so the change is never undone.
// Precondition of every method: the caller holds the lock of `group`, which has the disks.
class DiskSealer {
 public:
  DiskSealer(const TermContext& context, LogManager& logs, OwnershipAuthority& authority,
             GroupManager& groups);

  // Checks that the disks can be sealed, and creates their next volumes. Nothing depends on those yet.
  // Afterwards, each disk may have max_layer_count layers.
  Task<Result<>> prepare_seal(Group& group, std::vector<std::string> disk_names, int max_layer_count);
  // Gives the disks their next volumes. on_recorded runs in the same batch, and gets the new layers in the
  // order of disk_names.
  void record_seal(Group& group, const std::vector<std::string>& disk_names,
                   const std::function<void(const std::vector<LayerId>&)>& on_recorded = {});
  // Has the group's sealing layers sealed, by its owner or else by this controller. kPending means that a
  // repetition may succeed. With any other error, it erases the group's incomplete snapshots.
  Task<Result<>> apply_seal(Group& group);
  void delete_next_volumes(const std::vector<std::string>& disk_names);

 private:
  Result<> check_disks_can_be_sealed(const Group& group, const std::vector<std::string>& disk_names,
                                     int max_layer_count) const;
  Task<Result<>> create_next_volumes(const std::vector<std::string>& disk_names);
  Task<Result<>> send_seal(Group& group);

  const TermContext& context_;
  Inventory& inventory_;
  LogManager& logs_;
  OwnershipAuthority& authority_;
  GroupManager& groups_;
};

}  // namespace handoff::controller
