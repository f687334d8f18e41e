#include "controller/state/confirmation.h"

#include "controller/state/layouts.h"

namespace handoff::controller {
namespace {

// Adds a mutation for each record of the kind. change_record returns false to erase it.
template <typename Record>
Task<> change_records(const RecordMap& records, std::vector<Mutation>& mutations,
                      std::function<bool(Record&)> change_record) {
  const std::string prefix = format_key_prefix<Record>();
  RecordPacer pacer;
  for (auto entry = records.lower_bound(prefix); entry != records.end() && entry->first.starts_with(prefix);
       ++entry) {
    Record record;
    record.ParseFromString(entry->second);
    mutations.push_back(
        {entry->first, change_record(record) ? std::optional(record.SerializeAsString()) : std::nullopt});
    co_await pacer.count_record();
  }
}

}  // namespace

// The wall time exceeds the generations and command IDs of the lost transactions.
Task<std::vector<Mutation>> mark_records_as_unconfirmed(const RecordMap& records, Duration wall_time) {
  const uint64_t wall_time_us = std::max(0ns, wall_time) / 1us;
  std::vector<Mutation> mutations;
  co_await change_records<stored::Group>(records, mutations, [&](stored::Group& group) {
    group.set_needs_confirmation(true);
    group.set_generation(std::max(group.generation(), wall_time_us));
    return true;
  });
  // A lost transaction may have recorded a long run lease.
  co_await change_records<stored::Host>(records, mutations, [](stored::Host& host) {
    host.clear_run_lease_bound();
    return true;
  });
  co_await change_records<stored::Image>(records, mutations, [](stored::Image& image) {
    image.set_needs_confirmation(true);
    return true;
  });
  co_await change_records<stored::Snapshot>(records, mutations, [](stored::Snapshot& snapshot) {
    snapshot.set_needs_confirmation(true);
    return true;
  });
  // A layer that was being written may be in use by now, so its logs become unrecorded instead of deleted.
  std::set<uint64_t> unwritten_layer_ids;
  co_await change_records<stored::Layer>(records, mutations, [&](stored::Layer& layer) {
    layer.set_needs_confirmation(true);
    if (layer.volume().sealed_positions().empty() && !layer.is_sealing()) {
      unwritten_layer_ids.insert(layer.id());
    }
    return !unwritten_layer_ids.contains(layer.id());
  });
  co_await change_records<stored::Log>(records, mutations, [&](stored::Log& log) {
    forget_known_end(log);
    return !unwritten_layer_ids.contains(log.layer_id());
  });
  // These may have ended, and later commands may have reversed them.
  co_await change_records<v1::Migration>(records, mutations, std::not_fn(is_pending));
  co_await change_records<stored::Command>(records, mutations, [](const stored::Command& command) {
    return command.status().state() != v1::COMMAND_STATE_PENDING;
  });
  co_await change_records<stored::Cluster>(records, mutations, [&](stored::Cluster& cluster) {
    cluster.set_max_forgotten_command_id(std::max(cluster.max_forgotten_command_id(), wall_time_us));
    return true;
  });
  co_return std::move(mutations);
}

}  // namespace handoff::controller
