#pragma once

#include "controller/storage/layer_copier.h"
#include "controller/storage/unrecorded_readers.h"
#include "controller/vm/command_runner.h"
#include "controller/vm/disk_sealer.h"

namespace handoff::controller {

// Brings each layer to its final state, in the background: it completes an interrupted seal, deletes a layer
// without references, merges one whose snapshot is deleted, and deletes what hosts no longer read. Each step
// follows from the records, so a new leader continues it.
class LayerCollector {
 public:
  LayerCollector(const TermContext& context, HostClient& host_client, LogManager& logs, LayerCopier& copier,
                 GroupManager& groups, DiskSealer& sealer, const CommandRunner& commands,
                 UnrecordedReaders& unrecorded_readers);
  ~LayerCollector() { inventory_.set_layer_observer(nullptr); }

 private:
  Task<Result<>> process_layer(LayerId layer_id);
  void delete_layer(const Layer& layer);
  Task<Result<>> finish_seal(std::string disk_name);
  bool needs_child_seal(LayerId layer_id, const std::string& disk_name) const;
  Task<Result<>> seal_child(LayerId layer_id, std::string disk_name);
  Layer* find_child_to_merge(LayerId layer_id) const;
  Task<Result<>> merge_layer(LayerId layer_id);
  Task<Result<>> release_replaced_chain(LayerId layer_id);
  Task<Result<>> send_chain(std::string disk_name);
  Task<Result<>> store_labels(LayerId layer_id);

  const TermContext& context_;
  Inventory& inventory_;
  HostClient& host_client_;
  LogManager& logs_;
  LayerCopier& copier_;
  GroupManager& groups_;
  DiskSealer& sealer_;
  const CommandRunner& commands_;
  UnrecordedReaders& unrecorded_readers_;
  // For each layer with a ReplacedChain, the disks whose hosts no longer read that.
  std::map<LayerId, std::set<std::string>> updated_disk_names_;
  // By the ID of the parent. A merge can take hours, so it delays no other step.
  WorkQueue<LayerId> merges_;
  WorkQueue<LayerId> steps_;
};

}  // namespace handoff::controller
