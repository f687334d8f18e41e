#include "ownership/group_logs.h"

#include <fmt/ranges.h>

#include "ownership/ownership_group.h"
#include "protocol/disk_limits.h"
#include "protocol/layout_digest.h"

namespace handoff::ownership {
namespace {

void erase_quorum_evidence(wire::LogLayout& log) {
  log.clear_known_end();
  log.clear_declared_lost_server_ids();
}

}  // namespace

GroupLogs::GroupLogs(replication::StoragePool& pool, wire::GroupLayout layout,
                     const replication::LogObserver& observer)
    : layout_(std::move(layout)), ownership_log_(pool.get_context(), layout_.ownership_log(), observer) {
  for (const wire::DiskLayout& disk : layout_.disks()) {
    disks_.push_back(std::make_unique<replication::ReplicatedVolume>(pool.get_context(), disk.overlay(),
                                                                     observer.on_rejection));
    images_.push_back(disk.has_base() ? pool.share_image(disk.base()) : nullptr);
    for (const auto& log : disks_.back()->get_logs()) {
      owned_logs_.push_back(log.get());
    }
  }
  // get_layout passes the layout on to later acquisitions.
  erase_quorum_evidence(*layout_.mutable_ownership_log());
  for (wire::DiskLayout& disk : *layout_.mutable_disks()) {
    std::ranges::for_each(*disk.mutable_overlay()->mutable_logs(), erase_quorum_evidence);
  }
}

wire::GroupLayout GroupLogs::get_layout() const {
  wire::GroupLayout layout = layout_;
  *layout.mutable_ownership_log()->mutable_membership() =
      get_ownership_log().get_replicas().describe_membership();
  for (int index = 0; index < layout.disks_size(); ++index) {
    disks_[index]->copy_memberships_to(*layout.mutable_disks(index)->mutable_overlay());
    if (images_[index]) {
      images_[index]->copy_memberships_to(*layout.mutable_disks(index)->mutable_base());
    }
  }
  return layout;
}

void GroupLogs::update_layout(const wire::GroupLayout& layout) {
  ownership_log_.get_replicas().update_layout(layout.ownership_log());
  wire::adopt_newer_limits(layout_, layout);
  for (int index = 0; index < layout_.disks_size(); ++index) {
    const auto disk = std::find_if(layout.disks().begin(), layout.disks().end(), [&](const auto& candidate) {
      return candidate.overlay().volume_id() == layout_.disks(index).overlay().volume_id();
    });
    if (disk == layout.disks().end()) {
      continue;
    }
    disks_[index]->update_layout(disk->overlay());
    if (images_[index]) {
      images_[index]->update_layout(disk->base());
    }
  }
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

const wire::VolumeLayout* GroupLogs::find_disk_of_first_log(const ReplicatedLog& log) const {
  for (int index = 0; index < layout_.disks_size(); ++index) {
    if (disks_[index]->get_logs().front().get() == &log) {
      return &layout_.disks(index).overlay();
    }
  }
  return nullptr;
}

std::vector<ReplicatedLog*> GroupLogs::list_used_logs() const {
  std::vector<ReplicatedLog*> logs = owned_logs_;
  for (const auto& image : images_) {
    if (image) {
      std::ranges::transform(image->get_logs(), std::back_inserter(logs),
                             [](const auto& log) { return log.get(); });
    }
  }
  return logs;
}

void GroupLogs::open_connections() const {
  for (ReplicatedLog* log : owned_logs_) {
    for (const auto& replica : log->get_replicas().get_replicas()) {
      replica->shard->open_connections();
    }
  }
}

void GroupLogs::enable_appends() const {
  for (const auto& disk : disks_) {
    disk->enable_appends();
  }
}

void GroupLogs::set_read_floors_as_ends(bool are_ends) const {
  for (ReplicatedLog* log : owned_logs_) {
    log->get_replicas().set_read_floor_as_end(are_ends);
  }
}

FinalPositions GroupLogs::list_committed_positions() const {
  FinalPositions positions;
  for (ReplicatedLog* log : owned_logs_) {
    wire::FinalPosition& entry = *positions.Add();
    entry.set_log_id(log->get_replicas().get_log_id());
    *entry.mutable_position() = wire::encode_position(log->get_replicas().get_read_floor());
  }
  return positions;
}

bool GroupLogs::check_quorum_health() const {
  return std::ranges::all_of(owned_logs_, [](ReplicatedLog* log) {
    return log->get_replicas().has_quorum([](const replication::RemoteReplica& replica) {
      replica.shard->check_health();
      return replica.shard->is_responsive();
    });
  });
}

const replication::WindowRecord* GroupLogs::find_uncommitted_record() const {
  for (ReplicatedLog* log : owned_logs_) {
    const replication::LogLeader* leader = log->find_leader();
    if (const replication::WindowRecord* record = leader ? leader->find_last_uncommitted_record() : nullptr) {
      return record;
    }
  }
  return nullptr;
}

Epoch GroupLogs::get_rejecting_epoch() const {
  Epoch epoch;
  for (ReplicatedLog* log : owned_logs_) {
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
