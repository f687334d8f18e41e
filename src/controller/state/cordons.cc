#include "controller/state/cordons.h"

#include "base/common/names.h"
#include "protocol/enum_names.h"

namespace handoff::controller {
namespace {

// The key is the host's name.
using RolloutHostMap = std::map<std::string, const v1::RolloutHost*>;

bool has_failed_out_of_service(const v1::RolloutHost& host) {
  return host.state() == v1::ROLLOUT_HOST_STATE_FAILED && !host.has_soaked();
}

RolloutHostMap list_held_hosts(const v1::Rollout& record) {
  RolloutHostMap hosts;
  if (!rollout::is_closed(record)) {
    for (const v1::RolloutHost& host : record.hosts()) {
      if (rollout::is_out_of_service(host) || has_failed_out_of_service(host)) {
        hosts[host.name()] = &host;
      }
    }
  }
  return hosts;
}

void change_cordons(Inventory& inventory, Host& host,
                    const std::function<void(stored::Host&)>& change_record) {
  const auto record = inventory.edit_record(host);
  change_record(*record);
  record->set_is_cordoned(!record->cordon_owners().empty());
}

void remove_cordon(Inventory& inventory, Host& host, const std::string& owner) {
  const auto& owners = host.record.cordon_owners();
  if (const auto entry = std::ranges::find(owners, owner); entry != owners.end()) {
    change_cordons(inventory, host,
                   [&](stored::Host& record) { record.mutable_cordon_owners()->erase(entry); });
  }
}

}  // namespace

void add_cordon(Inventory& inventory, Host& host, const std::string& owner) {
  if (!contains_value(host.record.cordon_owners(), owner)) {
    change_cordons(inventory, host, [&](stored::Host& record) { record.add_cordon_owners(owner); });
  }
}

void clear_cordons(Inventory& inventory, Host& host) {
  if (host.record.is_cordoned()) {
    change_cordons(inventory, host, [&](stored::Host& record) { record.clear_cordon_owners(); });
  }
}

Result<> check_no_rollout_holds(const Inventory& inventory, const std::string& host_name) {
  for (const auto& [name, rollout] : inventory.rollouts) {
    const RolloutHostMap hosts = list_held_hosts(rollout.record);
    if (const auto host = hosts.find(host_name); host != hosts.end()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{0} holds host {1} in the state {2}; {3} or 'handoff rollout cancel {0}'", name,
                        host_name, wire::get_enum_name(host->second->state()),
                        has_failed_out_of_service(*host->second)
                            ? fmt::format("first use 'handoff rollout resume {} --skip {}'", name, host_name)
                            : "wait for it");
    }
  }
  return {};
}

Result<> check_drain_owner(const Inventory& inventory, const v1::DrainRequest& request) {
  for (const std::string& name : request.hosts()) {
    if (!request.rollout().empty() &&
        !contains_value(inventory.hosts.at(name)->record.cordon_owners(), request.rollout())) {
      return make_error(ErrorCode::kFailedPrecondition, "rollout {} has not cordoned host {}",
                        quote_text(request.rollout()), name);
    }
  }
  return {};
}

void cordon_drained_hosts(Inventory& inventory, const v1::DrainRequest& request) {
  if (request.rollout().empty()) {
    for (const std::string& name : request.hosts()) {
      add_cordon(inventory, *inventory.hosts.at(name), kOperatorOwner);
    }
  }
}

void add_rollout_cordons(Inventory& inventory, const v1::Rollout& rollout) {
  for (const auto& [name, status] : list_held_hosts(rollout)) {
    if (const auto host = inventory.find_host(name)) {
      add_cordon(inventory, **host, rollout.name());
    }
  }
}

void release_rollout_cordons(Inventory& inventory, const v1::Rollout& current, const v1::Rollout& next) {
  const RolloutHostMap next_hosts = list_held_hosts(next);
  const RolloutHostMap current_hosts = list_held_hosts(current);
  for (const auto& [name, previous] : current_hosts) {
    const auto host = inventory.find_host(name);
    if (!host || next_hosts.contains(name)) {
      continue;
    }
    const auto status = std::ranges::find(next.hosts(), name, &v1::RolloutHost::name);
    if (status == next.hosts().end() || status->state() == v1::ROLLOUT_HOST_STATE_FAILED ||
        status->state() == v1::ROLLOUT_HOST_STATE_SKIPPED) {
      add_cordon(inventory, **host, kOperatorOwner);
    }
    remove_cordon(inventory, **host, current.name());
  }
  // In the records of version 0.2, a host that is pending in `current` can have this rollout's cordon.
  for (int index = 0; index < std::min(current.hosts_size(), next.hosts_size()); ++index) {
    const v1::RolloutHost& status = next.hosts(index);
    const bool has_returned =
        current.hosts(index).state() == v1::ROLLOUT_HOST_STATE_PENDING &&
        (status.state() == v1::ROLLOUT_HOST_STATE_SOAKING || status.state() == v1::ROLLOUT_HOST_STATE_DONE);
    if (const auto host = inventory.find_host(status.name()); host && has_returned) {
      remove_cordon(inventory, **host, current.name());
    }
  }
}

void restore_cordon_owners(Inventory& inventory) {
  // In the records of version 0.1, is_cordoned overrides cordon_owners.
  HostNameSet ownerless_names;
  for (const auto& [name, host] : inventory.hosts) {
    if (!host->record.is_cordoned()) {
      inventory.edit_without_saving(*host).clear_cordon_owners();
    } else if (host->record.cordon_owners().empty()) {
      ownerless_names.insert(name);
    }
  }
  for (const auto& [rollout_name, rollout] : inventory.rollouts) {
    for (const auto& [name, status] : list_held_hosts(rollout.record)) {
      if (!status->was_cordoned()) {
        ownerless_names.erase(name);
      }
    }
  }
  for (const std::string& name : ownerless_names) {
    add_cordon(inventory, *inventory.hosts.at(name), kOperatorOwner);
  }
  for (const auto& [name, rollout] : inventory.rollouts) {
    add_rollout_cordons(inventory, rollout.record);
  }
}

}  // namespace handoff::controller
