#include "controller/storage/unrecorded_readers.h"

#include "base/common/log.h"
#include "controller/state/layer_chain.h"

namespace handoff::controller {
namespace {

constexpr Duration kMinLabelSearchInterval = 1s;
constexpr Duration kFailedLabelSearchInterval = 5s;

}  // namespace

bool has_unconfirmed_records(const Inventory& inventory) {
  const auto needs_confirmation = [](const auto& entry) { return entry.second.record.needs_confirmation(); };
  return !inventory.unconfirmed_group_ids.empty() ||
         std::ranges::any_of(inventory.snapshots, needs_confirmation) ||
         std::ranges::any_of(inventory.layers, needs_confirmation) ||
         std::ranges::any_of(inventory.images, [&](const auto& entry) {
           return needs_confirmation(entry) && entry.second.is_complete();
         });
}

UnrecordedReaders::UnrecordedReaders(const TermContext& context, const LogManager& logs)
    : context_(context), inventory_(context.inventory), logs_(logs) {
  // Only a new term follows a recovery.
  if (!inventory_.cluster.may_lack_records() && has_unconfirmed_records(inventory_)) {
    inventory_.edit_cluster()->set_may_lack_records(true);
  }
  tasks_.spawn(search_periodically());
}

Result<> UnrecordedReaders::check_layer_is_unread(LayerId layer_id) {
  if (!inventory_.cluster.may_lack_records()) {
    return {};
  }
  if (!has_current_search()) {
    request_search();
    return make_error(ErrorCode::kUnavailable, "the unrecorded volumes are not known yet: layer_id={}",
                      layer_id);
  }
  for (const Layer* layer : list_readers(inventory_, layer_id).layers) {
    RETURN_IF_ERROR(check_has_no_reader(layer->get_id()));
  }
  return {};
}

Task<Result<>> UnrecordedReaders::check_image_is_unread(VolumeId volume_id) {
  if (!inventory_.cluster.may_lack_records()) {
    co_return {};
  }
  do {
    CO_RETURN_IF_ERROR(co_await search_labels());
  } while (!has_current_search());
  co_return check_has_no_reader(volume_id);
}

Result<> UnrecordedReaders::check_has_no_reader(VolumeId volume_id) const {
  if (const auto reader = reader_ids_.find(volume_id); reader != reader_ids_.end()) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "it is the base of the unrecorded volume {0:016x}; export that, and run 'handoff cluster "
        "delete-unrecorded --volume-id {0:016x}'",
        uint64_t{reader->second});
  }
  return {};
}

void UnrecordedReaders::request_search() {
  is_search_requested_ = true;
  search_requested_.notify_all();
}

Task<> UnrecordedReaders::search_periodically() {
  while (inventory_.cluster.may_lack_records()) {
    co_await inventory_.sync();
    is_search_requested_ = false;
    const bool is_complete = (co_await search_labels()).has_value();
    co_await sleep_for(is_complete ? kMinLabelSearchInterval : kFailedLabelSearchInterval);
    if (is_complete && !is_search_requested_) {
      co_await search_requested_.wait_until(get_time() + context_.options.replica_scan_interval);
    }
  }
}

Task<Result<>> UnrecordedReaders::search_labels() {
  const uint64_t forgotten_count = logs_.get_forgotten_count();
  const LogSearch search = co_await search_unrecorded_logs(context_);
  CO_RETURN_IF_ERROR(search.completeness);
  if (forgotten_count != logs_.get_forgotten_count()) {
    co_return {};
  }
  searched_forgotten_count_ = forgotten_count;
  reader_ids_.clear();
  for (const auto& [log_id, log] : search.logs) {
    if (const VolumeId base_id = get_labeled_base_id(log.label); base_id != 0) {
      reader_ids_[base_id] = get_labeled_id(log.label);
    }
  }
  if (inventory_.cluster.may_lack_records() && search.logs.empty() && !has_unconfirmed_records(inventory_)) {
    log_info("every record is confirmed, and every log has a record");
    inventory_.edit_cluster()->clear_may_lack_records();
  }
  co_return {};
}

}  // namespace handoff::controller
