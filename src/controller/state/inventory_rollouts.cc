// Stores a rollout as one record without hosts, and one stored::RolloutHost for each host. A change can
// exceed a transaction, so it adds the new host records, then commits them with the rollout's record, and
// then erases the old ones. The load erases what a failover has left.

#include "controller/state/inventory.h"

namespace handoff::controller {
namespace {

stored::RolloutHost make_host_key(const std::string& rollout_name, size_t index, uint64_t revision) {
  stored::RolloutHost record;
  record.set_rollout(rollout_name);
  record.set_index(index);
  record.set_revision(revision);
  return record;
}

}  // namespace

void Inventory::store_rollout(v1::Rollout next) {
  Rollout& rollout = rollouts[next.name()];
  rollout.host_revisions.resize(next.hosts_size());
  std::vector<stored::RolloutHost> replaced_keys;
  for (int index = 0; index < next.hosts_size(); ++index) {
    uint64_t& revision = rollout.host_revisions[index];
    if (revision != 0) {
      if (next.hosts(index).SerializeAsString() == rollout.record.hosts(index).SerializeAsString()) {
        continue;
      }
      replaced_keys.push_back(make_host_key(next.name(), index, revision));
    }
    revision = next.revision();
    stored::RolloutHost host = make_host_key(next.name(), index, revision);
    *host.mutable_status() = next.hosts(index);
    save_record(host);
  }
  google::protobuf::RepeatedPtrField<v1::RolloutHost> next_hosts;
  next_hosts.Swap(next.mutable_hosts());
  save_record(next);
  next_hosts.Swap(next.mutable_hosts());
  rollout.record_ = std::move(next);
  for (const stored::RolloutHost& key : replaced_keys) {
    erase_record(key);
  }
}

void Inventory::erase_rollout(const std::string& name) {
  const auto node = rollouts.extract(name);
  const Rollout& rollout = node.mapped();
  erase_record(rollout.record);
  for (size_t index = 0; index < rollout.host_revisions.size(); ++index) {
    erase_record(make_host_key(rollout.record.name(), index, rollout.host_revisions[index]));
  }
}

Result<> Inventory::insert_record(v1::Rollout record) {
  rollouts[record.name()].record_.Swap(&record);
  return {};
}

// The keys are in the order of the index, and then of the revision.
Result<> Inventory::insert_record(stored::RolloutHost record) {
  const auto entry = rollouts.find(record.rollout());
  if (entry == rollouts.end() || record.revision() > entry->second.record.revision()) {
    erase_record(record);
    return {};
  }
  std::vector<uint64_t>& revisions = entry->second.host_revisions;
  auto& statuses = *entry->second.record_.mutable_hosts();
  if (std::cmp_not_equal(statuses.size(), revisions.size())) {
    return make_error(ErrorCode::kCorruption, "the record of rollout {} contains its hosts",
                      record.rollout());
  }
  if (record.index() == revisions.size()) {
    revisions.emplace_back();
    statuses.Add();
  } else if (uint64_t{record.index()} + 1 == revisions.size()) {
    erase_record(make_host_key(record.rollout(), record.index(), revisions.back()));
  } else {
    return make_error(ErrorCode::kCorruption, "a host of rollout {} has no record: index={}",
                      record.rollout(), revisions.size());
  }
  revisions.back() = record.revision();
  statuses.rbegin()->Swap(record.mutable_status());
  return {};
}

}  // namespace handoff::controller
