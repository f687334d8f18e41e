#include "tests/support/controller/restore_check.h"

#include <fmt/ranges.h>

#include <set>

#include "controller/state/record_keys.h"

namespace handoff::sim {
namespace {

using Facts = std::set<std::string>;

// The key is that of the record.
template <typename Record>
std::map<std::string, Record> parse_records(const MemoryMetadataStore::Backup& entries) {
  const std::string prefix = controller::format_key_prefix<Record>();
  std::map<std::string, Record> records;
  for (const auto& [key, value] : entries) {
    if (Record record; key.starts_with(prefix) && record.ParseFromString(value)) {
      records.emplace(key, std::move(record));
    }
  }
  return records;
}

template <typename Record>
void add_facts(const MemoryMetadataStore::Backup& entries, Facts& facts, auto describe_record) {
  for (const auto& [key, record] : parse_records<Record>(entries)) {
    if (const std::string fact = describe_record(record); !fact.empty()) {
      facts.insert(fmt::format("{}: {}", key, fact));
    }
  }
}

Facts list_facts(const MemoryMetadataStore::Backup& entries) {
  Facts facts;
  add_facts<stored::Image>(entries, facts, [](const stored::Image& image) {
    return image.volume().sealed_positions().empty() ? "" : fmt::format("volume_id={}", image.volume().id());
  });
  add_facts<stored::Disk>(entries, facts, [](const stored::Disk& disk) {
    return fmt::format("volume_id={} base_image={} size={} log_ids={}", disk.volume().id(), disk.base_image(),
                       disk.volume().size(), fmt::join(disk.volume().log_ids(), ","));
  });
  add_facts<stored::Group>(entries, facts, [](const stored::Group& group) {
    return fmt::format("vm={} disks={} should_run={} anti_affinity_groups={}", group.vm().name(),
                       fmt::join(group.disks(), ","), group.should_run(),
                       fmt::join(group.vm().anti_affinity_groups(), ","));
  });
  add_facts<stored::Host>(entries, facts, [](const stored::Host& host) {
    return fmt::format("cordon_owners={} is_deleted={}", fmt::join(host.cordon_owners(), ","),
                       host.is_deleted());
  });
  add_facts<stored::StorageServer>(entries, facts, [](const stored::StorageServer& server) {
    return std::string(server.is_decommissioning() ? "is_decommissioning" : "");
  });
  add_facts<v1::Rollout>(entries, facts, [](const v1::Rollout& rollout) {
    return fmt::format("revision={}", rollout.revision());
  });
  add_facts<v1::AuditEvent>(entries, facts,
                            [](const v1::AuditEvent& event) { return event.ShortDebugString(); });
  return facts;
}

// The VM events and the load samples, which also accumulate without a command.
Facts list_observations(const MemoryMetadataStore::Backup& entries) {
  Facts facts;
  const auto add_events = [&](uint64_t group_id, const auto& events) {
    for (const v1::VmEvent& event : events) {
      // A later report can extend an I/O wait.
      facts.insert(fmt::format("event of group {}: {}", group_id,
                               event.has_io_wait() ? fmt::format("I/O wait on {} cause={}", event.host(),
                                                                 static_cast<int>(event.io_wait().cause()))
                                                   : event.ShortDebugString()));
    }
  };
  // The events of a deleted VM are erased in the background.
  const auto has_group = [&](uint64_t group_id) {
    return entries.contains(controller::format_key_prefix<stored::Group>() + std::to_string(group_id));
  };
  for (const auto& [key, recent] : parse_records<stored::RecentVmEvents>(entries)) {
    if (has_group(recent.id())) {
      add_events(recent.id(), recent.events());
    }
  }
  for (const auto& [key, chunk] : parse_records<stored::VmEventChunk>(entries)) {
    if (has_group(chunk.group_id())) {
      add_events(chunk.group_id(), chunk.events());
    }
  }
  for (const auto& [key, chunk] : parse_records<stored::LoadChunk>(entries)) {
    for (const v1::LoadSample& sample : chunk.samples()) {
      facts.insert("load sample: " + sample.ShortDebugString());
    }
  }
  return facts;
}

}  // namespace

Result<> restore_and_compare(Simulation& simulation, SimulatedControllers& controllers,
                             const MemoryMetadataStore::Backup& backup, Duration observation_duration) {
  MemoryMetadataStore& store = controllers.get_store();
  const Facts expected = list_facts(store.create_backup());
  Facts lost_observations = list_observations(store.create_backup());
  store.restore_backup(backup);
  std::ranges::for_each(controllers.get_nodes(), &Node::restart);
  if (!simulation.run_until([&] { return controllers.is_catalog_writable(); }, 60s)) {
    return make_error(ErrorCode::kTimeout, "the catalog is still read-only 60s after the restore");
  }
  simulation.run_for(observation_duration);
  const Facts actual = list_facts(store.create_backup());
  if (actual != expected) {
    return make_error(ErrorCode::kFailedPrecondition, "the restore changed the records from\n{}\nto\n{}",
                      fmt::join(expected, "\n"), fmt::join(actual, "\n"));
  }
  for (const std::string& observation : list_observations(store.create_backup())) {
    lost_observations.erase(observation);
  }
  if (!lost_observations.empty()) {
    return make_error(ErrorCode::kFailedPrecondition, "the restore lost\n{}",
                      fmt::join(lost_observations, "\n"));
  }
  return {};
}

}  // namespace handoff::sim
