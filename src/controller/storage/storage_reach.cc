#include "controller/storage/storage_reach.h"

#include <fmt/ranges.h>

#include "base/io/combinators.h"
#include "controller/state/layer_chain.h"

namespace handoff::controller {
namespace {

// Covers the host's ping timeout.
constexpr Duration kPingCallTimeout = 2 * kHostCallTimeout;

// Returns those of `log_ids` that the host reads or writes.
std::set<LogId> list_used_logs(const Inventory& inventory, const Host& host, const std::set<LogId>& log_ids) {
  std::set<LogId> used_ids;
  const auto add_log = [&](LogId log_id) {
    if (log_ids.contains(log_id) && inventory.logs.contains(log_id)) {
      used_ids.insert(log_id);
    }
  };
  for (const GroupId group_id : host.group_ids) {
    const stored::Group& group = inventory.groups.at(group_id)->record;
    // A dead host keeps its standalone disks until an operator acts, but loses its VMs within a minute.
    if (host.is_timed_out && !group.should_run()) {
      continue;
    }
    add_log(LogId(group.ownership_log_id()));
    for (const std::string& name : group.disks()) {
      const stored::Disk& disk = inventory.disks.at(name).record;
      std::ranges::for_each(list_chain_log_ids(inventory, disk), add_log);
      if (const std::string& image_name = find_base_image(inventory, disk); !image_name.empty()) {
        std::ranges::for_each(decode_ids<LogId>(inventory.images.at(image_name).record.volume().log_ids()),
                              add_log);
      }
    }
  }
  return used_ids;
}

}  // namespace

Task<std::map<LogId, std::string>> find_logs_out_of_reach(const Inventory& inventory, HostClient& host_client,
                                                          const StorageRepair& repair,
                                                          std::set<LogId> log_ids,
                                                          std::set<ServerId> excluded_server_ids) {
  std::vector<std::pair<std::string, std::set<LogId>>> users;
  std::vector<Task<Result<wire::PingServersResponse>>> calls;
  for (const auto& [name, host] : inventory.hosts) {
    std::set<LogId> used_ids = list_used_logs(inventory, *host, log_ids);
    std::set<ServerId> server_ids = excluded_server_ids;
    wire::PingServersRequest request;
    for (const LogId log_id : used_ids) {
      for (const ServerId server_id : inventory.logs.at(log_id).indexed_server_ids) {
        if (server_ids.insert(server_id).second) {
          *request.add_servers() = inventory.servers.at(server_id).get_descriptor();
        }
      }
    }
    if (!used_ids.empty()) {
      users.emplace_back(name, std::move(used_ids));
      calls.push_back(host_client.call(name, wire::kPingServers, std::move(request), kPingCallTimeout));
    }
  }
  const auto responses = co_await collect_results(std::move(calls));

  std::map<LogId, std::string> causes;
  for (size_t index = 0; index < users.size(); ++index) {
    const auto& [host_name, used_ids] = users[index];
    const Result<wire::PingServersResponse>& response = responses[index];
    for (const LogId log_id : used_ids) {
      const auto log = inventory.logs.find(log_id);
      if (log == inventory.logs.end() || !repair.has_healthy_quorum(log->second, excluded_server_ids)) {
        continue;
      }
      if (!response) {
        causes[log_id] = "it is unknown which servers its host can reach: " + response.error().message;
        continue;
      }
      std::set<ServerId> lost_ids = excluded_server_ids;
      std::vector<std::string> names;
      for (const ServerId server_id : log->second.indexed_server_ids) {
        if (contains_value(response->unreachable_server_ids(), server_id)) {
          lost_ids.insert(server_id);
          names.push_back(inventory.servers.at(server_id).get_name());
        }
      }
      if (!repair.has_healthy_quorum(log->second, lost_ids)) {
        causes[log_id] = fmt::format("host {} cannot reach {}", host_name, fmt::join(names, ", "));
      }
    }
  }
  co_return causes;
}

}  // namespace handoff::controller
