#include "controller/vm/layer_collector.h"

#include "base/io/combinators.h"
#include "controller/state/group_record.h"
#include "controller/state/layer_chain.h"
#include "controller/state/layouts.h"
#include "protocol/methods/repair_methods.h"

namespace handoff::controller {
namespace {

constexpr size_t kMaxConcurrentStepCount = 256;
constexpr size_t kMaxConcurrentMergeCount = 4;
constexpr size_t kMaxConcurrentChainUpdateCount = 16;
constexpr Duration kCollectorLockTimeout = 5s;
constexpr Duration kLabelGracePeriod = 200ms;

Result<> check_is_not_pinned(const Layer& layer) {
  if (layer.is_pinned()) {
    return make_error(ErrorCode::kUnavailable, "an export or a copy uses the layer: layer_id={}",
                      layer.get_id());
  }
  return {};
}

}  // namespace

LayerCollector::LayerCollector(const TermContext& context, HostClient& host_client, LogManager& logs,
                               LayerCopier& copier, GroupManager& groups, DiskSealer& sealer,
                               const CommandRunner& commands, UnrecordedReaders& unrecorded_readers)
    : context_(context),
      inventory_(context.inventory),
      host_client_(host_client),
      logs_(logs),
      copier_(copier),
      groups_(groups),
      sealer_(sealer),
      commands_(commands),
      unrecorded_readers_(unrecorded_readers),
      merges_("layer merge", kMaxConcurrentMergeCount, 30s,
              std::bind_front(&LayerCollector::merge_layer, this)),
      steps_("layer maintenance", kMaxConcurrentStepCount, 2s,
             std::bind_front(&LayerCollector::process_layer, this)) {
  inventory_.set_layer_observer([this](LayerId layer_id) { steps_.enqueue(layer_id); });
  for (const auto& [layer_id, layer] : inventory_.layers) {
    logs_.delete_log(LogId(layer.record.writer_log_id()));
    if (!layer.is_sealed() || layer.record.has_replaced() ||
        inventory_.get_references(layer_id).snapshot_name.empty()) {
      steps_.enqueue(layer_id);
    }
  }
}

Task<Result<>> LayerCollector::process_layer(LayerId layer_id) {
  // A leader whose catalog is read-only may have outdated records.
  co_await inventory_.sync();
  const auto entry = inventory_.layers.find(layer_id);
  if (entry == inventory_.layers.end()) {
    co_return {};
  }
  const Layer& layer = entry->second;
  const LayerReferences& references = inventory_.get_references(layer_id);
  // The steps of a confirmed layer change or delete data, unless they only complete its seal.
  if (!layer.record.needs_confirmation() &&
      (references.is_empty() || layer.record.has_replaced() ||
       (references.snapshot_name.empty() && !layer.record.is_sealing()))) {
    CO_RETURN_IF_ERROR(unrecorded_readers_.check_layer_is_unread(layer_id));
  }
  if (references.is_empty()) {
    CO_RETURN_IF_ERROR(check_is_not_pinned(layer));
    delete_layer(layer);
  } else if (layer.record.needs_confirmation()) {
    co_return {};
  } else if (layer.record.is_sealing()) {
    co_return co_await finish_seal(layer.record.disk());
  } else if (layer.record.has_replaced()) {
    co_return co_await release_replaced_chain(layer_id);
  } else if (!references.disk_names.empty()) {
    co_return co_await seal_child(layer_id, *references.disk_names.begin());
  } else if (const Layer* child = find_child_to_merge(layer_id)) {
    CO_RETURN_IF_ERROR(check_is_not_pinned(*child));
    CO_RETURN_IF_ERROR(check_is_not_pinned(layer));
    merges_.enqueue(layer_id);
  }
  co_return {};
}

void LayerCollector::delete_layer(const Layer& layer) {
  const auto batch = inventory_.begin_batch();
  // A merge that the catalog has lost may have put another layer in these logs.
  if (layer.record.needs_confirmation()) {
    logs_.forget_logs(layer.record.volume().log_ids());
    logs_.forget_logs(layer.record.replaced().log_ids());
  }
  logs_.delete_volume(layer.record.volume());
  logs_.delete_log(LogId(layer.record.writer_log_id()));
  for (const LogId log_id : decode_ids<LogId>(layer.record.replaced().log_ids())) {
    logs_.delete_log(log_id);
  }
  updated_disk_names_.erase(layer.get_id());
  inventory_.erase_layer(layer.get_id());
}

Task<Result<>> LayerCollector::finish_seal(std::string disk_name) {
  CO_ASSIGN_OR_RETURN(
      const GroupLock group,
      co_await groups_.lock_group(inventory_.find_disk_group(disk_name), kCollectorLockTimeout));
  co_return co_await sealer_.apply_seal(*group);
}

// Only a sealed child can be merged, and the layer of a deleted snapshot has data that the disk has
// overwritten.
bool LayerCollector::needs_child_seal(LayerId layer_id, const std::string& disk_name) const {
  const LayerReferences& references = inventory_.get_references(layer_id);
  return references.snapshot_name.empty() && references.count_children() == 1 &&
         references.disk_names.contains(disk_name) &&
         inventory_.layers.at(layer_id).record.is_from_snapshot();
}

Task<Result<>> LayerCollector::seal_child(LayerId layer_id, std::string disk_name) {
  if (!needs_child_seal(layer_id, disk_name)) {
    co_return {};
  }
  CO_RETURN_IF_ERROR(check_is_not_pinned(inventory_.layers.at(layer_id)));
  CO_RETURN_IF_ERROR(co_await copier_.check_seal_frees_space(inventory_.disks.at(disk_name).record.volume(),
                                                             inventory_.layers.at(layer_id).record.volume()));
  CO_ASSIGN_OR_RETURN(
      const GroupLock group,
      co_await groups_.lock_group(inventory_.find_disk_group(disk_name), kCollectorLockTimeout));
  if (!needs_child_seal(layer_id, disk_name)) {
    co_return {};
  }
  const auto owner = inventory_.find_host(group->record.owner().host());
  if (!contains_value(group->record.disks(), disk_name) || commands_.is_claimed(group->get_id()) ||
      (owner && group->record.has_vm() && (*owner)->record.is_cordoned())) {
    co_return make_error(ErrorCode::kUnavailable, "disk {} has a pending command, or its host is cordoned",
                         disk_name);
  }
  // One layer remains for a flattening.
  CO_RETURN_IF_ERROR(co_await sealer_.prepare_seal(*group, {disk_name}, wire::kMaxLayerCount - 1));
  // A seal would fail an export of the disk.
  if (!needs_child_seal(layer_id, disk_name) || inventory_.layers.at(layer_id).is_pinned()) {
    sealer_.delete_next_volumes({disk_name});
    co_return make_error(ErrorCode::kUnavailable, "the layers of disk {} are in use", disk_name);
  }
  sealer_.record_seal(*group, {disk_name});
  co_return co_await sealer_.apply_seal(*group);
}

// Returns nullptr unless the layer's only reference is a child, and both have no other step to take.
Layer* LayerCollector::find_child_to_merge(LayerId layer_id) const {
  const LayerReferences& references = inventory_.get_references(layer_id);
  if (!references.snapshot_name.empty() || references.count_children() != 1 || references.child_ids.empty()) {
    return nullptr;
  }
  const auto is_settled = [](const Layer& layer) {
    return layer.is_sealed() && !layer.record.has_replaced() && !layer.record.needs_confirmation();
  };
  Layer& child = inventory_.layers.at(*references.child_ids.begin());
  return is_settled(inventory_.layers.at(layer_id)) && is_settled(child) &&
                 !inventory_.get_references(child.get_id()).is_empty()
             ? &child
             : nullptr;
}

Task<Result<>> LayerCollector::merge_layer(LayerId layer_id) {
  Layer* const child = find_child_to_merge(layer_id);
  if (child == nullptr) {
    co_return {};
  }
  // A merge pins its chain, so this also keeps two merges off one layer.
  if (child->is_pinned() || inventory_.layers.at(layer_id).is_pinned()) {
    steps_.enqueue(layer_id);
    co_return {};
  }
  co_return co_await copier_.merge_with_parent(*child);
}

// Succeeds once no host has or can get a layout of the disk from before this call.
Task<Result<>> LayerCollector::send_chain(std::string disk_name) {
  const auto has_unanswered_request = [](const stored::Group& record) {
    return record.has_unanswered_open() || !record.opening_host().empty() ||
           !record.unanswered_incoming_hosts().empty();
  };
  if (!inventory_.disks.contains(disk_name)) {
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const auto unlocked, inventory_.find_disk_group(disk_name));
  if (unlocked->hosts.empty() && !may_have_owner(unlocked->record) &&
      !has_unanswered_request(unlocked->record)) {
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const GroupLock group, co_await groups_.lock_group(unlocked, kCollectorLockTimeout));
  CO_RETURN_IF_ERROR(check_is_not_sealing(inventory_, *group));
  CO_RETURN_IF_ERROR(check_hosts_support_layers(inventory_, *group));
  // A host that has lost the group in a restart may yet acquire it again, with the layout that it has saved.
  if (has_unanswered_request(group->record) || group->record.is_abandoned() ||
      !contains_value(group->record.disks(), disk_name)) {
    co_return make_error(ErrorCode::kUnavailable, "disk {} may have an owner that does not answer",
                         disk_name);
  }
  wire::UpdateLayoutRequest request;
  *request.mutable_layout() = build_group_layout(inventory_, group->record);
  co_await inventory_.sync();
  for (const std::string& host_name : std::set(group->hosts)) {
    CO_RETURN_IF_ERROR(co_await host_client_.call(host_name, wire::kUpdateLayout, request));
  }
  co_return {};
}

// An export by volume ID follows the labels, which must not lead to deleted logs.
Task<Result<>> LayerCollector::store_labels(LayerId layer_id) {
  const stored::Layer& record = inventory_.layers.at(layer_id).record;
  std::vector<LogId> log_ids{LogId(record.volume().log_ids(0))};
  if (is_flattening(record.replaced())) {
    const LayerReferences& references = inventory_.get_references(layer_id);
    for (const LayerId child_id : references.child_ids) {
      log_ids.emplace_back(inventory_.layers.at(child_id).record.volume().log_ids(0));
    }
    for (const std::string& disk_name : references.disk_names) {
      log_ids.emplace_back(inventory_.disks.at(disk_name).record.volume().log_ids(0));
    }
  }
  for (const LogId log_id : log_ids) {
    CO_RETURN_IF_ERROR(co_await logs_.create_logs({log_id}));
    const wire::LogLayout layout = build_labeled_log_layout(inventory_, log_id);
    const repair::ReplicaCaller caller(context_.clients, layout);
    wire::SetLabelRequest request;
    request.set_label(layout.label());
    const auto set_label = [&](const wire::StorageServer& server) {
      return caller.call(server, wire::kSetLabel, request);
    };
    CO_RETURN_IF_ERROR(co_await repair::call_quorum(layout.membership(), set_label, kLabelGracePeriod));
  }
  co_return {};
}

// Only this layer's own step erases a layer that has a ReplacedChain.
Task<Result<>> LayerCollector::release_replaced_chain(LayerId layer_id) {
  std::set<std::string>& updated_names = updated_disk_names_[layer_id];
  std::vector<std::string> disk_names;
  std::ranges::set_difference(list_readers(inventory_, layer_id).disk_names, updated_names,
                              std::back_inserter(disk_names));
  Result<> result;
  co_await run_for_each(std::move(disk_names), kMaxConcurrentChainUpdateCount,
                        [&](const std::string& name) -> Task<> {
                          if (Result<> update = co_await send_chain(name)) {
                            updated_names.insert(name);
                          } else {
                            result = std::move(update);
                          }
                        });
  CO_RETURN_IF_ERROR(result);
  // An export may still have the replaced chain.
  for (const Layer* reader : list_readers(inventory_, layer_id).layers) {
    CO_RETURN_IF_ERROR(check_is_not_pinned(*reader));
  }
  CO_RETURN_IF_ERROR(co_await store_labels(layer_id));
  const auto batch = inventory_.begin_batch();
  Layer& layer = inventory_.layers.at(layer_id);
  for (const LogId log_id : decode_ids<LogId>(layer.record.replaced().log_ids())) {
    logs_.delete_log(log_id);
  }
  inventory_.edit_record(layer)->clear_replaced();
  updated_disk_names_.erase(layer_id);
  co_return {};
}

}  // namespace handoff::controller
