#include "controller/storage/stored_volumes.h"

#include "controller/context/work_queue.h"
#include "controller/state/layer_chain.h"
#include "controller/state/layouts.h"
#include "controller/storage/unrecorded_logs.h"
#include "protocol/limits.h"
#include "protocol/size_record.h"

namespace handoff::controller {
namespace {

constexpr size_t kMaxConcurrentLabelProbeCount = 256;

v1::StoredVolume describe_volume(const std::string& kind, const auto& record) {
  v1::StoredVolume description;
  description.set_volume_id(record.volume().id());
  description.set_kind(kind);
  description.set_original_name(record.name());
  description.set_size(record.volume().size());
  description.set_create_time_ns(record.create_time_ns());
  return description;
}

v1::StoredVolume describe_layer(const stored::Layer& record) {
  v1::StoredVolume description;
  description.set_volume_id(record.id());
  description.set_kind("layer");
  description.set_original_name(record.disk());
  description.set_size(record.volume().size());
  description.set_create_time_ns(record.create_time_ns());
  return description;
}

// Precondition: `label` is that of a disk, a layer or an image.
v1::StoredVolume describe_label(const stored::LogLabel& label) {
  if (label.has_image()) {
    return describe_volume("image", label.image());
  }
  v1::StoredVolume description =
      label.has_layer() ? describe_layer(label.layer()) : describe_volume("disk", label.disk());
  description.set_base_volume_id(get_labeled_base_id(label));
  return description;
}

// After a recovery of the catalog, only the labels show what a merge or a flattening has made of a chain.
std::optional<StoredVolume> find_recorded_volume(const Inventory& inventory, VolumeId volume_id) {
  const auto add_parent = [&](StoredVolume volume, LayerId parent_id, LayerId top_id) {
    volume.description.set_base_volume_id(parent_id != 0 ? uint64_t{parent_id}
                                                         : volume.layout.base().volume_id());
    volume.pin = pin_layers(inventory, top_id);
    return volume;
  };
  if (const auto layer = inventory.layers.find(volume_id); layer != inventory.layers.end()) {
    const stored::Layer& record = layer->second.record;
    if (record.needs_confirmation()) {
      return std::nullopt;
    }
    return add_parent({describe_layer(record), build_layer_layout(inventory, layer->second)},
                      LayerId(record.parent_layer_id()), volume_id);
  }
  for (const auto& [name, disk] : inventory.disks) {
    if (disk.record.volume().id() != volume_id) {
      continue;
    }
    const LayerId parent_id{disk.record.parent_layer_id()};
    if (parent_id != 0 && inventory.unconfirmed_group_ids.contains(disk.group_id)) {
      return std::nullopt;
    }
    return add_parent({describe_volume("disk", disk.record), build_disk_layout(inventory, disk.record)},
                      parent_id, parent_id);
  }
  for (const auto& [name, image] : inventory.images) {
    if (image.record.volume().id() == volume_id && image.is_complete()) {
      StoredVolume volume{describe_volume("image", image.record)};
      *volume.layout.mutable_overlay() = build_volume_layout(inventory, image.record.volume());
      return volume;
    }
  }
  return std::nullopt;
}

// The addresses that a replica has stored may be outdated.
void update_addresses(const Inventory& inventory, wire::Membership& membership) {
  for (auto* servers : {membership.mutable_members(), membership.mutable_next_members()}) {
    for (wire::StorageServer& member : *servers) {
      if (const auto server = inventory.servers.find(ServerId(member.server_id()));
          server != inventory.servers.end()) {
        member = server->second.get_descriptor();
      }
    }
  }
}

Result<wire::LogLayout> find_log_layout(const Inventory& inventory, const LogSearch& search, LogId log_id,
                                        VolumeId volume_id) {
  if (inventory.logs.contains(log_id)) {
    return build_log_layout(inventory, log_id);
  }
  const auto log = search.logs.find(log_id);
  if (log == search.logs.end()) {
    return make_error(ErrorCode::kFailedPrecondition, "no server that is up has log {} of volume {:016x}",
                      log_id, volume_id);
  }
  wire::LogLayout layout = log->second.layout;
  update_addresses(inventory, *layout.mutable_membership());
  return layout;
}

const StorageServer* find_server(const Inventory& inventory, const wire::StorageServer& member) {
  const auto server = inventory.servers.find(ServerId(member.server_id()));
  return server == inventory.servers.end() ? nullptr : &server->second;
}

Task<repair::ReplicaReplies> probe_members(const TermContext& context, wire::LogLayout log) {
  const repair::ReplicaCaller caller(context.clients, LogId(log.log_id()));
  const auto probe_server = [&](wire::StorageServer member) -> Task<Result<wire::LogResponse>> {
    if (const StorageServer* server = find_server(context.inventory, member);
        server == nullptr || !server->is_up()) {
      co_return make_error(ErrorCode::kUnavailable, "the server is down");
    }
    wire::ProbeRequest request;
    request.set_include_label(true);
    co_return co_await caller.call(member, wire::kProbe, request);
  };
  co_return co_await repair::call_servers(wire::list_servers(log.membership()), probe_server);
}

// Returns the largest one, because a disk never shrinks. `replies` are those of a volume's first log.
wire::SizeRecord find_size_record(const repair::ReplicaReplies& replies) {
  wire::SizeRecord largest;
  for (const repair::ReplicaReply& reply : replies) {
    if (reply.is_ok()) {
      wire::SizeRecord record = wire::decode_size_record(reply.response->state().metadata());
      if (record.size() > largest.size()) {
        largest = std::move(record);
      }
    }
  }
  return largest;
}

// A label has the initial size of its disk, and a lossy recovery of the catalog can lose a resize.
Task<Result<>> apply_size_record(const TermContext& context, StoredVolume& volume) {
  wire::VolumeLayout& overlay = *volume.layout.mutable_overlay();
  if (overlay.logs().empty()) {
    co_return {};
  }
  const wire::SizeRecord record = find_size_record(co_await probe_members(context, overlay.logs(0)));
  if (record.size() <= overlay.size()) {
    co_return {};
  }
  const LogSearch search = co_await search_unrecorded_logs(context);
  for (int index = overlay.logs_size(); index < record.log_ids_size(); ++index) {
    CO_ASSIGN_OR_RETURN(*overlay.add_logs(),
                        find_log_layout(context.inventory, search, LogId(record.log_ids(index)),
                                        VolumeId(overlay.volume_id())));
  }
  overlay.set_size(record.size());
  overlay.set_is_resized(true);
  volume.description.set_size(record.size());
  co_return {};
}

// The current label of each disk, layer and image, by its ID.
using Labels = std::map<VolumeId, stored::LogLabel>;

void add_label(Labels& labels, const stored::LogLabel& label) {
  if (const VolumeId id = get_labeled_id(label);
      id != 0 && (!labels.contains(id) || labels.at(id).chain_version() < label.chain_version())) {
    labels[id] = label;
  }
}

// Precondition: the log has a record.
Task<> add_stored_labels(const TermContext& context, LogId log_id, Labels& labels) {
  for (const repair::ReplicaReply& reply :
       co_await probe_members(context, build_log_layout(context.inventory, log_id))) {
    if (stored::LogLabel label; reply.has_replica() && !reply.has_status(wire::LOG_STATUS_DELETED) &&
                                label.ParseFromString(reply.response->label())) {
      add_label(labels, label);
    }
  }
}

// A merge that the catalog has lost leaves a layer's label on the logs of another recorded volume.
Task<> add_unconfirmed_labels(const TermContext& context, Labels& labels) {
  const Inventory& inventory = context.inventory;
  std::vector<LogId> log_ids;
  for (const auto& [layer_id, layer] : inventory.layers) {
    if (layer.record.needs_confirmation()) {
      log_ids.emplace_back(layer.record.volume().log_ids(0));
    }
  }
  for (const GroupId group_id : inventory.unconfirmed_group_ids) {
    for (const std::string& name : inventory.groups.at(group_id)->record.disks()) {
      const stored::Disk& disk = inventory.disks.at(name).record;
      log_ids.emplace_back(disk.volume().log_ids(0));
      if (disk.has_next_volume()) {
        log_ids.emplace_back(disk.next_volume().log_ids(0));
      }
    }
  }
  co_await run_for_each(std::move(log_ids), kMaxConcurrentLabelProbeCount, [&](LogId log_id) -> Task<> {
    if (inventory.logs.contains(log_id)) {
      co_await add_stored_labels(context, log_id, labels);
    }
  });
}

// `depth` is the number of volumes above this one.
Task<Result<StoredVolume>> find_labeled_volume(const TermContext& context, const LogSearch& search,
                                               const Labels& labels, VolumeId volume_id, int depth) {
  const auto entry = labels.find(volume_id);
  if (entry == labels.end() || depth > wire::kMaxLayerCount + 1) {
    CO_RETURN_IF_ERROR(search.completeness);
    co_return make_error(ErrorCode::kNotFound, "no record or replica describes volume {:016x}", volume_id);
  }
  const stored::LogLabel& label = entry->second;
  const stored::Volume& labeled = get_labeled_volume(label);
  StoredVolume volume{describe_label(label)};
  wire::VolumeLayout& overlay = *volume.layout.mutable_overlay();
  overlay.set_volume_id(labeled.id());
  overlay.set_size(labeled.size());
  overlay.set_segment_size(labeled.segment_size());
  *overlay.mutable_sealed_positions() = labeled.sealed_positions();
  for (const LogId log_id : decode_ids<LogId>(labeled.log_ids())) {
    CO_ASSIGN_OR_RETURN(*overlay.add_logs(), find_log_layout(context.inventory, search, log_id, volume_id));
  }
  CO_RETURN_IF_ERROR(co_await apply_size_record(context, volume));
  const VolumeId base_id{volume.description.base_volume_id()};
  if (base_id == 0) {
    co_return std::move(volume);
  }
  std::optional<StoredVolume> base = find_recorded_volume(context.inventory, base_id);
  // The record of a disk's volume lacks that volume's later seal, resize or flattening.
  if (!base || base->description.kind() == "disk") {
    CO_ASSIGN_OR_RETURN(base, co_await find_labeled_volume(context, search, labels, base_id, depth + 1));
  }
  volume.pin = std::move(base->pin);
  if (get_labeled_parent_id(label) != 0) {
    *volume.layout.add_layers() = base->layout.overlay();
    volume.layout.mutable_layers()->MergeFrom(base->layout.layers());
    if (base->layout.has_base()) {
      *volume.layout.mutable_base() = base->layout.base();
    }
    co_return std::move(volume);
  }
  *volume.layout.mutable_base() = base->layout.overlay();
  // The image's own label may predate its seal.
  if (base->layout.overlay().sealed_positions().empty()) {
    *volume.layout.mutable_base()->mutable_sealed_positions() = label.base_sealed_positions();
  }
  co_return std::move(volume);
}

Result<wire::Position> select_log_end(const Inventory& inventory, const wire::LogLayout& log,
                                      const repair::ReplicaReplies& replies, bool accepts_data_loss) {
  RETURN_IF_ERROR(repair::check_layout_is_current(log, replies));
  const wire::Position last = repair::get_most_advanced_position(replies);
  const wire::Position committed = repair::infer_committed_position(log.membership(), replies);
  if (repair::has_trusted_quorum(log, replies) && committed >= last) {
    return committed;
  }
  if (!accepts_data_loss || std::ranges::none_of(replies, &repair::ReplicaReply::is_ok)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "log {} has no quorum, or has records in doubt; if its absent servers will not "
                      "return, --accept-data-loss exports what the others have",
                      log.log_id());
  }
  // A read makes a replica apply its tail, which an owner could still replace while a quorum can exist.
  const bool can_have_quorum = wire::has_quorum(log.membership(), [&](const wire::StorageServer& member) {
    const StorageServer* server = find_server(inventory, member);
    return repair::find_reply(replies, member).response ||
           (server != nullptr && !server->is_retired() && !server->record.is_declared_lost());
  });
  return can_have_quorum ? committed : last;
}

}  // namespace

Task<bool> has_unrecorded_parent(const TermContext& context, LogId first_log_id, VolumeId volume_id) {
  Labels labels;
  if (context.inventory.logs.contains(first_log_id)) {
    co_await add_stored_labels(context, first_log_id, labels);
  }
  const LayerId parent_id = get_labeled_parent_id(labels[volume_id]);
  co_return parent_id != 0 && !context.inventory.layers.contains(parent_id);
}

Result<> check_size_is_current(const wire::VolumeLayout& volume, const repair::ReplicaReplies& replies) {
  if (const uint64_t stored_size = find_size_record(replies).size(); stored_size > volume.size()) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "the disk is being resized, or the catalog has lost a resize; repeat the command, or export "
        "the disk by its volume ID: volume_id={:016x} size={} stored_size={}",
        volume.volume_id(), volume.size(), stored_size);
  }
  return {};
}

Task<v1::StoredVolumeList> list_unrecorded_volumes(const TermContext& context) {
  const LogSearch search = co_await search_unrecorded_logs(context);
  std::vector<v1::StoredVolume> volumes;
  std::set<LayerId> parent_ids;
  std::map<VolumeId, uint64_t> max_generation_by_disk_id;
  for (const auto& [log_id, log] : search.logs) {
    parent_ids.insert(get_labeled_parent_id(log.label));
    uint64_t& max_generation = max_generation_by_disk_id[get_disk_id(log.label.disk())];
    max_generation = std::max(max_generation, log.label.disk().volume_generation());
  }
  for (const auto& [log_id, log] : search.logs) {
    if (const VolumeId id = get_labeled_id(log.label); id != 0) {
      v1::StoredVolume& volume = volumes.emplace_back(describe_label(log.label));
      // A seal leaves the label of a disk. After a revert, no volume reads that layer.
      const stored::Disk& disk = log.label.disk();
      if (parent_ids.contains(id) ||
          disk.volume_generation() < max_generation_by_disk_id.at(get_disk_id(disk))) {
        volume.set_kind("layer");
      }
      volume.set_size(std::max(volume.size(), log.resized_size));
    }
  }
  std::ranges::sort(volumes, std::greater(), &v1::StoredVolume::create_time_ns);
  v1::StoredVolumeList list;
  list.set_volume_count(volumes.size());
  volumes.resize(std::min<size_t>(volumes.size(), kMaxListedRecordCount));
  list.mutable_volumes()->Assign(volumes.begin(), volumes.end());
  if (!search.completeness) {
    list.set_warning(search.completeness.error().message);
  } else if (list.volume_count() > volumes.size()) {
    list.set_warning(fmt::format("{} older volumes are listed only after the deletion of these",
                                 list.volume_count() - volumes.size()));
  }
  co_return list;
}

Task<Result<StoredVolume>> find_stored_volume(const TermContext& context, VolumeId volume_id) {
  std::optional<StoredVolume> volume = find_recorded_volume(context.inventory, volume_id);
  if (volume && volume->description.kind() == "disk" && volume->layout.layers().empty() &&
      co_await has_unrecorded_parent(context, LogId(volume->layout.overlay().logs(0).log_id()), volume_id)) {
    volume.reset();
  }
  if (volume) {
    CO_RETURN_IF_ERROR(co_await apply_size_record(context, *volume));
    co_return std::move(*volume);
  }
  const LogSearch search = co_await search_unrecorded_logs(context);
  Labels labels;
  for (const auto& [log_id, log] : search.logs) {
    add_label(labels, log.label);
  }
  if (!labels.contains(volume_id) || get_labeled_parent_id(labels.at(volume_id)) != 0) {
    co_await add_unconfirmed_labels(context, labels);
  }
  co_return co_await find_labeled_volume(context, search, labels, volume_id, 0);
}

Task<Result<wire::PositionList>> probe_volume_ends(const TermContext& context, wire::VolumeLayout volume,
                                                   bool accepts_data_loss) {
  wire::PositionList ends;
  for (const wire::LogLayout& log : volume.logs()) {
    const repair::ReplicaReplies replies = co_await probe_members(context, log);
    if (ends.empty()) {
      CO_RETURN_IF_ERROR(check_size_is_current(volume, replies));
    }
    CO_ASSIGN_OR_RETURN(const wire::Position end,
                        select_log_end(context.inventory, log, replies, accepts_data_loss));
    *ends.Add() = wire::encode_position(end);
  }
  co_return ends;
}

Task<Result<>> check_ends_are_unchanged(const TermContext& context, wire::VolumeLayout volume,
                                        bool accepts_data_loss) {
  CO_ASSIGN_OR_RETURN(const auto ends, co_await probe_volume_ends(context, volume, accepts_data_loss));
  if (!std::ranges::equal(wire::decode_positions(ends), wire::decode_positions(volume.sealed_positions()),
                          std::less_equal())) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "volume {:016x} was written during the export, which would mix old and new data",
                         volume.volume_id());
  }
  co_return {};
}

}  // namespace handoff::controller
