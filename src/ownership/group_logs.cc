#include "ownership/group_logs.h"

#include <fmt/ranges.h>

#include "ownership/ownership_group.h"
#include "protocol/disk_limits.h"
#include "protocol/layers.h"
#include "protocol/layout_digest.h"
#include "protocol/size_record.h"

namespace handoff::ownership {
namespace {

using replication::ReplicatedVolume;

void append_logs(const ReplicatedVolume& volume, std::vector<ReplicatedLog*>& logs) {
  for (const auto& log : volume.get_logs()) {
    logs.push_back(log.get());
  }
}

// Stores the memberships, and the committed positions as sealed_positions.
void copy_log_states(const ReplicatedVolume& volume, wire::VolumeLayout& layout) {
  volume.copy_memberships_to(layout);
  layout.clear_sealed_positions();
  for (const wire::Position position : volume.get_committed_positions()) {
    *layout.add_sealed_positions() = wire::encode_position(position);
  }
}

void erase_quorum_evidence(wire::LogLayout& log) {
  log.clear_known_end();
  log.clear_declared_lost_server_ids();
}

}  // namespace

GroupLogs::GroupLogs(replication::StoragePool& pool, wire::GroupLayout layout,
                     const replication::LogObserver& observer)
    : pool_(pool),
      layout_(std::move(layout)),
      ownership_log_(pool.get_context(), layout_.ownership_log(), observer),
      disks_(layout_.disks_size()) {
  // get_layout passes the layout on to later acquisitions.
  erase_quorum_evidence(*layout_.mutable_ownership_log());
  const auto open_volume = [&](wire::VolumeLayout& volume) {
    auto opened = std::make_unique<ReplicatedVolume>(pool.get_context(), volume, observer.on_rejection);
    std::ranges::for_each(*volume.mutable_logs(), erase_quorum_evidence);
    append_logs(*opened, logs_);
    return opened;
  };
  for (int index = 0; index < layout_.disks_size(); ++index) {
    disks_[index].overlay = open_volume(*layout_.mutable_disks(index)->mutable_overlay());
  }
  first_sealing_index_ = logs_.size();
  for (int index = 0; index < layout_.disks_size(); ++index) {
    if (wire::find_sealing_layer(layout_.disks(index)) != nullptr) {
      disks_[index].sealing_layer = open_volume(*layout_.mutable_disks(index)->mutable_layers(0));
    }
    open_chain(index);
  }
  owned_log_count_ = logs_.size();
}

void GroupLogs::open_chain(size_t disk_index) {
  Chain chain;
  for (const wire::VolumeLayout* volume : wire::list_chain(layout_.disks(static_cast<int>(disk_index)))) {
    chain.push_back(pool_.share_image(*volume));
  }
  disks_[disk_index].chain = std::move(chain);
}

wire::GroupLayout GroupLogs::get_layout() const {
  wire::GroupLayout layout = layout_;
  *layout.mutable_ownership_log()->mutable_membership() =
      get_ownership_log().get_replicas().describe_membership();
  for (int index = 0; index < layout.disks_size(); ++index) {
    const Disk& disk = disks_[index];
    wire::DiskLayout& described = *layout.mutable_disks(index);
    disk.overlay->copy_memberships_to(*described.mutable_overlay());
    for (int layer_index = 0; layer_index < described.layers_size(); ++layer_index) {
      disk.chain[layer_index]->copy_memberships_to(*described.mutable_layers(layer_index));
    }
    if (described.has_base()) {
      disk.chain.back()->copy_memberships_to(*described.mutable_base());
    }
    // The cache region has no checkpoint of these logs, so the next process takes its read floors from here.
    if (wire::find_sealing_layer(described) != nullptr) {
      copy_log_states(*disk.sealing_layer, *described.mutable_layers(0));
    }
  }
  return layout;
}

void GroupLogs::update_layout(const wire::GroupLayout& layout) {
  ownership_log_.get_replicas().update_layout(layout.ownership_log());
  wire::adopt_newer_limits(layout_, layout);
  std::map<uint64_t, const wire::VolumeLayout*> volumes_by_id;
  for (const wire::DiskLayout& other : layout.disks()) {
    volumes_by_id.emplace(other.overlay().volume_id(), &other.overlay());
    for (const wire::VolumeLayout* volume : wire::list_chain(other)) {
      volumes_by_id.emplace(volume->volume_id(), volume);
    }
  }
  const auto update_volume = [&](ReplicatedVolume& volume) {
    if (const auto entry = volumes_by_id.find(volume.get_geometry().volume_id);
        entry != volumes_by_id.end()) {
      volume.update_layout(*entry->second);
    }
  };
  for (int index = 0; index < layout_.disks_size(); ++index) {
    for (const wire::DiskLayout& other : layout.disks()) {
      if (wire::adopt_newer_chain(other, *layout_.mutable_disks(index))) {
        open_chain(index);
        on_chain_change_(index);
      }
    }
    const Disk& disk = disks_[index];
    update_volume(*disk.overlay);
    if (wire::find_sealing_layer(layout_.disks(index)) != nullptr) {
      update_volume(*disk.sealing_layer);
    }
    for (const auto& volume : disk.chain) {
      update_volume(*volume);
    }
  }
}

std::vector<ReplicatedLog*> GroupLogs::list_logs_of_own_seals() const {
  std::vector<ReplicatedLog*> logs;
  for (int index = 0; index < layout_.disks_size(); ++index) {
    const Disk& disk = disks_[index];
    if (wire::find_sealing_layer(layout_.disks(index)) != nullptr &&
        disk.sealing_layer->get_committed_positions().front().sequence > 0) {
      append_logs(*disk.sealing_layer, logs);
      append_logs(*disk.overlay, logs);
    }
  }
  return logs;
}

replication::MetadataUpdate GroupLogs::get_metadata_update(const ReplicatedLog& log, Epoch loss_epoch) {
  for (int index = 0; index < layout_.disks_size(); ++index) {
    wire::DiskLayout& disk = *layout_.mutable_disks(index);
    if (disks_[index].overlay->get_logs().front().get() == &log) {
      return std::bind_front(wire::update_size_record, std::cref(disk.overlay()), loss_epoch);
    }
    if (wire::find_sealing_layer(disk) != nullptr &&
        disks_[index].sealing_layer->get_logs().front().get() == &log) {
      return [&disk, loss_epoch](const std::string& recovered) -> Result<std::optional<std::string>> {
        wire::VolumeLayout& layer = *disk.mutable_layers(0);
        ASSIGN_OR_RETURN(auto metadata,
                         wire::seal_size_record(layer, disk.overlay().volume_id(), loss_epoch, recovered));
        const wire::SizeRecord seal = wire::decode_size_record(metadata.value_or(recovered));
        layer.set_is_sealed_after_takeover(seal.is_sealed_after_takeover());
        layer.set_last_loss_epoch(seal.last_loss_epoch());
        return metadata;
      };
    }
  }
  return {};
}

bool GroupLogs::finish_seals() {
  for (int index = 0; index < layout_.disks_size(); ++index) {
    if (wire::find_sealing_layer(layout_.disks(index)) != nullptr) {
      wire::VolumeLayout& layer = *layout_.mutable_disks(index)->mutable_layers(0);
      copy_log_states(*disks_[index].sealing_layer, layer);
      layer.clear_is_sealing();
      disks_[index].chain.front()->update_layout(layer);
    }
  }
  return std::exchange(owned_log_count_, first_sealing_index_) != first_sealing_index_;
}

uint64_t GroupLogs::compute_layout_digest() const {
  uint64_t digest = wire::sum_limit_versions(layout_);
  for (ReplicatedLog* log : list_used_logs()) {
    const replication::ReplicaSet& replicas = log->get_replicas();
    wire::LogLayoutVersion version{replicas.get_log_id(), replicas.get_membership().number()};
    for (const auto& replica : replicas.get_replicas()) {
      version.address_version_sum += replica->server.address_version();
    }
    const wire::QuorumEvidence evidence = replicas.get_quorum_evidence();
    for (const uint64_t server_id : evidence.declared_lost_ids) {
      version.declared_lost_id_sum += server_id;
    }
    digest += wire::hash_log_layout(version);
  }
  return digest;
}

std::vector<ReplicatedLog*> GroupLogs::list_used_logs() const {
  std::vector<ReplicatedLog*> logs(logs_.begin(),
                                   logs_.begin() + static_cast<ptrdiff_t>(first_sealing_index_));
  for (const Disk& disk : disks_) {
    for (const auto& volume : disk.chain) {
      append_logs(*volume, logs);
    }
  }
  return logs;
}

void GroupLogs::open_connections() const {
  for (ReplicatedLog* log : get_owned_logs()) {
    for (const auto& replica : log->get_replicas().get_replicas()) {
      replica->shard->open_connections();
    }
  }
}

void GroupLogs::enable_appends() const {
  for (const Disk& disk : disks_) {
    disk.overlay->enable_appends();
  }
}

void GroupLogs::set_read_floors_as_ends(bool are_ends) const {
  for (ReplicatedLog* log : get_owned_logs()) {
    log->get_replicas().set_read_floor_as_end(are_ends);
  }
}

FinalPositions GroupLogs::list_committed_positions() const {
  FinalPositions positions;
  for (ReplicatedLog* log : get_owned_logs()) {
    wire::FinalPosition& entry = *positions.Add();
    entry.set_log_id(log->get_replicas().get_log_id());
    *entry.mutable_position() = wire::encode_position(log->get_replicas().get_read_floor());
  }
  return positions;
}

bool GroupLogs::check_quorum_health() const {
  return std::ranges::all_of(get_owned_logs(), [](ReplicatedLog* log) {
    return log->get_replicas().has_quorum([](const replication::RemoteReplica& replica) {
      replica.shard->check_health();
      return replica.shard->is_responsive();
    });
  });
}

const replication::WindowRecord* GroupLogs::find_uncommitted_record() const {
  for (ReplicatedLog* log : get_owned_logs()) {
    const replication::LogLeader* leader = log->find_leader();
    if (const replication::WindowRecord* record = leader ? leader->find_last_uncommitted_record() : nullptr) {
      return record;
    }
  }
  return nullptr;
}

Epoch GroupLogs::get_rejecting_epoch() const {
  Epoch epoch;
  for (ReplicatedLog* log : get_owned_logs()) {
    if (const replication::LogLeader* leader = log->find_leader()) {
      for (const wire::LogResponse& rejection : leader->list_rejections()) {
        epoch = std::max(epoch, Epoch(rejection.state().promised_epoch()));
      }
    }
  }
  return epoch;
}

IoStall GroupLogs::describe_missing_quorum() const {
  const auto is_reachable = [](const replication::RemoteReplica& replica) {
    return replica.shard->is_reachable();
  };
  for (ReplicatedLog* log : list_used_logs()) {
    const replication::ReplicaSet& replicas = log->get_replicas();
    if (replicas.has_quorum(is_reachable)) {
      continue;
    }
    IoStall stall;
    std::vector<std::string> names;
    for (const auto& replica : replicas.get_replicas()) {
      if (!is_reachable(*replica)) {
        stall.server_ids.push_back(ServerId(replica->server.server_id()));
        names.push_back(replica->server.name());
      }
    }
    stall.reason = fmt::format("its host cannot reach a quorum of storage servers: unreachable={} log_id={}",
                               fmt::join(names, ","), replicas.get_log_id());
    return stall;
  }
  return {};
}

}  // namespace handoff::ownership
