#include "controller/state/layouts.h"

#include "controller/state/group_record.h"
#include "controller/state/layer_chain.h"
#include "protocol/layout_digest.h"
#include "protocol/membership.h"

namespace handoff::controller {
namespace {

stored::Disk describe_initial_disk(stored::Disk disk) {
  if (disk.initial_size() != 0) {
    stored::Volume& volume = *disk.mutable_volume();
    volume.set_size(disk.initial_size());
    volume.mutable_log_ids()->Truncate(
        count_volume_logs(volume.size(), volume.segment_size(), volume.log_ids_size()));
  }
  disk.clear_released_epoch();
  disk.clear_initial_size();
  disk.clear_reserved_log_ids();
  disk.clear_is_resizing();
  disk.clear_limits();
  disk.clear_next_volume();
  return disk;
}

bool is_first_log(const stored::Volume& volume, const stored::Log& log) {
  return !volume.log_ids().empty() && volume.log_ids(0) == log.id();
}

void add_parent_to_label(const Inventory& inventory, const ChainParent& parent, stored::LogLabel& label) {
  if (!parent.image_name.empty()) {
    const stored::Volume& base = inventory.images.at(parent.image_name).record.volume();
    label.add_volume_ids(base.id());
    *label.mutable_base_sealed_positions() = base.sealed_positions();
  }
  label.set_chain_version(inventory.cluster.last_chain_version());
}

// Appends `parent` and everything below it.
void add_chain(const Inventory& inventory, ChainParent parent, wire::DiskLayout& layout) {
  for (const Layer* layer : list_chain(inventory, parent.layer_id)) {
    wire::VolumeLayout& volume = *layout.add_layers() =
        build_volume_layout(inventory, layer->record.volume());
    volume.set_is_sealing(layer->record.is_sealing());
    volume.set_is_resized(layer->record.is_resized());
    layout.set_chain_version(std::max(layout.chain_version(), layer->record.chain_version()));
    parent = get_chain_parent(layer->record);
  }
  if (!parent.image_name.empty()) {
    *layout.mutable_base() =
        build_volume_layout(inventory, inventory.images.at(parent.image_name).record.volume());
  }
}

stored::LogLabel build_log_label(const Inventory& inventory, const stored::Log& log) {
  stored::LogLabel label;
  if (const auto image = inventory.images.find(log.image());
      image != inventory.images.end() && is_first_log(image->second.record.volume(), log)) {
    *label.mutable_image() = image->second.record;
    label.mutable_image()->clear_data_bytes();
  } else if (const auto disk = inventory.disks.find(log.disk());
             disk != inventory.disks.end() && is_first_log(disk->second.record.volume(), log)) {
    *label.mutable_disk() = describe_initial_disk(disk->second.record);
    add_parent_to_label(inventory, get_chain_parent(label.disk()), label);
  } else if (disk != inventory.disks.end() && is_first_log(disk->second.record.next_volume(), log)) {
    stored::Disk next = disk->second.record;
    replace_volume(next, next.next_volume(), LayerId(next.volume().id()));
    *label.mutable_disk() = describe_initial_disk(std::move(next));
    add_parent_to_label(inventory, get_chain_parent(label.disk()), label);
  } else if (const auto layer = inventory.layers.find(LayerId(log.layer_id()));
             layer != inventory.layers.end() && is_first_log(layer->second.record.volume(), log)) {
    *label.mutable_layer() = layer->second.record;
    add_parent_to_label(inventory, get_chain_parent(label.layer()), label);
  } else if (const auto group = inventory.groups.find(GroupId(log.group_id()));
             group != inventory.groups.end()) {
    const stored::Group& record = group->second->record;
    label.mutable_group()->set_id(record.id());
    label.mutable_group()->set_create_time_ns(record.create_time_ns());
    if (record.has_vm()) {
      *label.mutable_group()->mutable_vm() = omit_domain_contents(record.vm());
    }
    // A label never changes, so it would claim a disk that has been unplugged.
    if (record.vm().qemu().has_domain()) {
      return label;
    }
    for (const std::string& disk_name : record.disks()) {
      label.mutable_group()->add_disks(disk_name);
      label.add_volume_ids(get_disk_id(inventory.disks.at(disk_name).record));
    }
  }
  return label;
}

}  // namespace

int count_volume_logs(uint64_t size, uint64_t segment_size, uint64_t max_log_count) {
  return static_cast<int>(std::min(align_up(size, segment_size) / segment_size, max_log_count));
}

void record_disk_size(stored::Disk& disk, uint64_t size, std::span<const LogId> added_log_ids) {
  if (disk.initial_size() == 0) {
    disk.set_initial_size(disk.volume().size());
  }
  disk.mutable_volume()->set_size(size);
  disk.mutable_volume()->mutable_log_ids()->Add(added_log_ids.begin(), added_log_ids.end());
}

wire::LogLayout build_log_layout(const Inventory& inventory, LogId log_id) {
  const stored::Log& log = inventory.logs.at(log_id).record;
  wire::LogLayout layout;
  layout.set_log_id(log_id);
  wire::Membership& membership = *layout.mutable_membership();
  membership.set_number(log.membership_number());
  for (const ServerId server_id : decode_ids<ServerId>(log.member_ids())) {
    *membership.add_members() = inventory.servers.at(server_id).get_descriptor();
  }
  for (const ServerId server_id : decode_ids<ServerId>(log.next_member_ids())) {
    *membership.add_next_members() = inventory.servers.at(server_id).get_descriptor();
  }
  if (const std::optional<wire::Position> end = find_known_end(inventory, log)) {
    *layout.mutable_known_end() = wire::encode_position(*end);
  }
  for (const wire::StorageServer& member : wire::list_servers(membership)) {
    if (is_loss_accepted(inventory.servers.at(ServerId(member.server_id())), log)) {
      layout.add_declared_lost_server_ids(member.server_id());
    }
  }
  return layout;
}

wire::LogLayout build_labeled_log_layout(const Inventory& inventory, LogId log_id) {
  wire::LogLayout layout = build_log_layout(inventory, log_id);
  const stored::Log& record = inventory.logs.at(log_id).record;
  layout.set_label(build_log_label(inventory, record).SerializeAsString());
  *layout.mutable_member_generations() = record.member_generations();
  *layout.mutable_recovered_positions() = record.recovered_positions();
  return layout;
}

wire::VolumeLayout build_volume_layout(const Inventory& inventory, const stored::Volume& volume) {
  wire::VolumeLayout layout;
  layout.set_volume_id(volume.id());
  layout.set_size(volume.size());
  layout.set_segment_size(volume.segment_size());
  for (const LogId log_id : decode_ids<LogId>(volume.log_ids())) {
    *layout.add_logs() = build_log_layout(inventory, log_id);
  }
  *layout.mutable_sealed_positions() = volume.sealed_positions();
  return layout;
}

wire::DiskLayout build_disk_layout(const Inventory& inventory, const stored::Disk& disk) {
  wire::DiskLayout layout;
  layout.set_name(disk.name());
  *layout.mutable_overlay() = build_volume_layout(inventory, disk.volume());
  layout.mutable_overlay()->set_is_resized(disk.initial_size() != 0);
  layout.set_disk_id(disk.initial_volume_id());
  if (disk.has_limits()) {
    *layout.mutable_limits() = disk.limits();
  }
  add_chain(inventory, get_chain_parent(disk), layout);
  return layout;
}

wire::DiskLayout build_layer_layout(const Inventory& inventory, const Layer& layer) {
  wire::DiskLayout layout;
  layout.set_name(layer.record.disk());
  *layout.mutable_overlay() = build_volume_layout(inventory, layer.record.volume());
  add_chain(inventory, get_chain_parent(layer.record), layout);
  return layout;
}

std::vector<LogId> list_data_log_ids(const Inventory& inventory, const stored::Group& group) {
  std::vector<LogId> log_ids;
  for (const std::string& disk_name : group.disks()) {
    const stored::Disk& disk = inventory.disks.at(disk_name).record;
    std::ranges::copy(decode_ids<LogId>(disk.volume().log_ids()), std::back_inserter(log_ids));
    if (const Layer* layer = find_sealing_layer(inventory, disk)) {
      std::ranges::copy(decode_ids<LogId>(layer->record.volume().log_ids()), std::back_inserter(log_ids));
    }
  }
  return log_ids;
}

std::optional<wire::Position> find_known_end(const Inventory& inventory, const stored::Log& log) {
  const auto find_sealed_position = [&](const stored::Volume& volume) {
    const int index = find_log_index(volume, LogId(log.id()));
    return index < volume.sealed_positions_size()
               ? std::optional(wire::decode_position(volume.sealed_positions(index)))
               : std::nullopt;
  };
  if (const auto image = inventory.images.find(log.image()); image != inventory.images.end()) {
    return find_sealed_position(image->second.record.volume());
  }
  if (const auto layer = inventory.layers.find(LayerId(log.layer_id()));
      layer != inventory.layers.end() && !layer->second.record.is_sealing()) {
    // A merge appends to it, also one that a recovery of the catalog has lost.
    const stored::Layer& record = layer->second.record;
    return record.writer_log_id() == 0 && !record.needs_confirmation() ? find_sealed_position(record.volume())
                                                                       : std::nullopt;
  }
  return log.has_known_end() ? std::optional(wire::decode_position(log.known_end())) : std::nullopt;
}

bool is_declared_lost(const StorageServer& member, const stored::Log& log) {
  return member.record.is_declared_lost() || log.lost_member_id() == member.get_id();
}

bool is_loss_accepted(const StorageServer& member, const stored::Log& log) {
  return (member.record.is_declared_lost() && member.record.is_loss_accepted()) ||
         (log.lost_member_id() == member.get_id() && log.is_loss_accepted());
}

std::set<ServerId> list_offline_ids(const Inventory& inventory, const wire::LogLayout& log) {
  std::set<ServerId> server_ids;
  for (const wire::StorageServer& member : wire::list_servers(log.membership())) {
    if (!is_shard_online(inventory.servers.at(ServerId(member.server_id())), LogId(log.log_id()))) {
      server_ids.emplace(member.server_id());
    }
  }
  return server_ids;
}

void forget_known_end(stored::Log& log) {
  if (log.has_known_end()) {
    *log.mutable_final_position() = log.known_end();
    log.clear_known_end();
  }
}

int find_log_index(const stored::Volume& volume, LogId log_id) {
  return static_cast<int>(std::ranges::find(volume.log_ids(), log_id) - volume.log_ids().begin());
}

bool has_ownership_log(const Inventory& inventory, const stored::Group& group) {
  const auto log = inventory.logs.find(LogId(group.ownership_log_id()));
  return log != inventory.logs.end() && !log->second.record.is_deleted();
}

wire::GroupLayout build_group_layout(const Inventory& inventory, const stored::Group& group) {
  wire::GroupLayout layout;
  layout.set_group_id(group.id());
  layout.set_has_hot_plug(group.vm().qemu().has_domain());
  if (has_ownership_log(inventory, group)) {
    *layout.mutable_ownership_log() = build_log_layout(inventory, LogId(group.ownership_log_id()));
  }
  for (const std::string& disk_name : group.disks()) {
    *layout.add_disks() = build_disk_layout(inventory, inventory.disks.at(disk_name).record);
  }
  return layout;
}

uint64_t compute_layout_digest(const Inventory& inventory, const stored::Group& group) {
  uint64_t digest = 0;
  const auto add_log = [&](uint64_t log_id) {
    const Log& log = inventory.logs.at(LogId(log_id));
    wire::LogLayoutVersion version{log.get_id(), log.record.membership_number()};
    for (const ServerId server_id : log.indexed_server_ids) {
      const StorageServer& server = inventory.servers.at(server_id);
      version.address_version_sum += server.get_descriptor().address_version();
      version.declared_lost_id_sum += is_loss_accepted(server, log.record) ? uint64_t{server_id} : 0;
    }
    digest += wire::hash_log_layout(version);
  };
  if (has_ownership_log(inventory, group)) {
    add_log(group.ownership_log_id());
  }
  for (const std::string& disk_name : group.disks()) {
    const stored::Disk& disk = inventory.disks.at(disk_name).record;
    digest += disk.limits().version();
    std::ranges::for_each(list_chain_log_ids(inventory, disk), add_log);
    if (const std::string& image_name = find_base_image(inventory, disk); !image_name.empty()) {
      std::ranges::for_each(inventory.images.at(image_name).record.volume().log_ids(), add_log);
    }
  }
  return digest;
}

}  // namespace handoff::controller
