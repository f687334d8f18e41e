#include "storage/identity/witness_table.h"

#include <algorithm>

#include "base/common/log.h"
#include "storage/messages/state.pb.h"

namespace handoff::storage {
namespace {

constexpr size_t kMaxEntryCount = 4096;
constexpr int kMaxShardCount = 1024;

}  // namespace

Task<> WitnessTable::load_entries() {
  PeerWitnessList list;
  co_await wire::read_witness_file(file_system_, path_, list);
  for (wire::RecordCountersRequest& entry : *list.mutable_entries()) {
    // Version 0.1 stored only durable_counters, and used its incarnation as the start of every shard.
    if (entry.witnesses().empty()) {
      *entry.mutable_witnesses() =
          wire::make_witnesses(entry.durable_counters(), StartId(entry.incarnation()));
    }
    update_entry(entry);
  }
}

Result<wire::RecordCountersResponse> WitnessTable::record_counters(
    const wire::RecordCountersRequest& request) {
  RETURN_IF_ERROR(wire::validate_witnesses(request.witnesses(), kMaxShardCount));
  has_unsaved_changes_ |= update_entry(request);
  if (has_unsaved_changes_ && save_scope_.empty()) {
    save_scope_.spawn(save_changes());
  }

  wire::RecordCountersResponse response;
  *response.mutable_witnesses() = entries_.at({request.name(), request.server_id()}).witnesses;
  return response;
}

bool WitnessTable::update_entry(const wire::RecordCountersRequest& request) {
  if (entries_.size() > kMaxEntryCount) {
    entries_.erase(
        std::ranges::min_element(entries_, {}, [](const auto& entry) { return entry.second.update_time; }));
  }
  Entry& entry = entries_[{request.name(), request.server_id()}];
  entry.update_time = get_time();
  bool has_changed = false;
  for (const wire::ServerWitness& witness : request.witnesses()) {
    has_changed |= wire::merge_witness(entry.witnesses, witness);
  }
  return has_changed;
}

Task<> WitnessTable::save_changes() {
  while (has_unsaved_changes_) {
    co_await sleep_for(wire::kWitnessSaveInterval);
    has_unsaved_changes_ = false;
    PeerWitnessList list;
    for (const auto& [key, entry] : entries_) {
      wire::RecordCountersRequest& stored = *list.add_entries();
      stored.set_name(key.first);
      stored.set_server_id(key.second);
      *stored.mutable_witnesses() = entry.witnesses;
    }
    if (const Result<> saved = co_await wire::write_witness_file(file_system_, path_, list); !saved) {
      log_warning("cannot save the witnessed counters: error={}", saved.error().message);
      has_unsaved_changes_ = true;
    }
  }
}

}  // namespace handoff::storage
