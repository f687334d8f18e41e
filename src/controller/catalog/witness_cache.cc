#include "controller/catalog/witness_cache.h"

namespace handoff::controller {
namespace {

constexpr char kKeyPrefix[] = "/handoff/witnesses/";

}  // namespace

Task<Result<>> WitnessCache::load_witnesses(MetadataStore& store) {
  CO_ASSIGN_OR_RETURN(const std::vector<Entry> entries, co_await read_prefix(store, kKeyPrefix));
  for (const Entry& entry : entries) {
    if (wire::WitnessList list; list.ParseFromString(entry.value) && !list.witnesses().empty()) {
      witnesses_[ServerId(list.witnesses(0).server_id())].Swap(&list);
    }
  }
  co_return {};
}

void WitnessCache::copy_witnesses(ServerId server_id, wire::Witnesses& witnesses) const {
  if (const auto entry = witnesses_.find(server_id); entry != witnesses_.end()) {
    for (const wire::ServerWitness& witness : entry->second.witnesses()) {
      wire::merge_witness(witnesses, witness);
    }
  }
}

void WitnessCache::store_witnesses(ServerId server_id, const wire::Witnesses& witnesses) {
  for (wire::ServerWitness witness : witnesses) {
    witness.set_server_id(server_id);
    if (wire::merge_witness(*witnesses_[server_id].mutable_witnesses(), witness)) {
      changed_server_ids_.insert(server_id);
    }
  }
  if (!changed_server_ids_.empty() && writer_.empty()) {
    writer_.spawn(write_changed_witnesses());
  }
}

Task<> WitnessCache::write_changed_witnesses() {
  // The record of a server, which includes its witnesses, has at most about 16 KiB.
  constexpr size_t kMaxServerCount = 32;
  while (!changed_server_ids_.empty()) {
    std::vector<Mutation> mutations;
    while (!changed_server_ids_.empty() && mutations.size() < kMaxServerCount) {
      const ServerId server_id = changed_server_ids_.extract(changed_server_ids_.begin()).value();
      mutations.push_back(
          {kKeyPrefix + std::to_string(server_id), witnesses_.at(server_id).SerializeAsString()});
    }
    // A failure ends the leadership.
    std::ignore = co_await election_.commit_as_leader(std::move(mutations));
  }
}

}  // namespace handoff::controller
