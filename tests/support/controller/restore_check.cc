#include "tests/support/controller/restore_check.h"

#include <fmt/ranges.h>

#include <set>

#include "controller/state/record_keys.h"

namespace handoff::sim {
namespace {

using Facts = std::set<std::string>;

template <typename Record>
void add_facts(const MemoryMetadataStore::Backup& entries, Facts& facts, auto describe_record) {
  const std::string prefix = controller::format_key_prefix<Record>();
  for (const auto& [key, value] : entries) {
    if (Record record; key.starts_with(prefix) && record.ParseFromString(value)) {
      if (const std::string fact = describe_record(record); !fact.empty()) {
        facts.insert(fmt::format("{}: {}", key, fact));
      }
    }
  }
}

Facts list_facts(const MemoryMetadataStore::Backup& entries) {
  Facts facts;
  add_facts<stored::Image>(entries, facts, [](const stored::Image& image) {
    return image.volume().sealed_positions().empty() ? "" : fmt::format("volume_id={}", image.volume().id());
  });
  add_facts<stored::Disk>(entries, facts, [](const stored::Disk& disk) {
    return fmt::format("volume_id={} base_image={}", disk.volume().id(), disk.base_image());
  });
  add_facts<stored::Group>(entries, facts, [](const stored::Group& group) {
    return fmt::format("vm={} disks={} should_run={}", group.vm().name(), fmt::join(group.disks(), ","),
                       group.should_run());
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
  return facts;
}

}  // namespace

Result<> restore_and_compare(Simulation& simulation, SimulatedControllers& controllers,
                             const MemoryMetadataStore::Backup& backup, Duration observation_duration) {
  MemoryMetadataStore& store = controllers.get_store();
  const Facts expected = list_facts(store.create_backup());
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
  return {};
}

}  // namespace handoff::sim
