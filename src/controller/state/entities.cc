#include "controller/state/entities.h"

#include "protocol/limits.h"
#include "protocol/methods/host_methods.h"

namespace handoff::controller {

void Host::update_known_status(const wire::HostStatus& status) {
  if (status.incarnation() != known_status.incarnation() ||
      status.status_sequence() > known_status.status_sequence()) {
    known_status = wire::get_status_id(status);
    known_status_time_ns = status.checks_generations() ? std::nullopt : std::optional(status.time_ns());
    command_expiry_time = get_time() + wire::kCommandLifetime;
  }
}

std::string Host::describe_state() const {
  switch (state) {
    case v1::NODE_STATE_DOWN:
      return fmt::format("it has not reported for at least {}s",
                         (get_time() - reports.get_last_report_time()) / 1s);
    case v1::NODE_STATE_RESTARTING:
      return "its daemon is restarting";
    default:
      return diagnosis.reason;
  }
}

void HostLoad::add_demand(const ResourceRequest& demand, int sign) {
  vm_count += sign * demand.vm_count;
  disk_count += sign * demand.disk_count;
  memory_bytes += sign * demand.memory_bytes;
  for (const VolumeId image_id : demand.image_ids) {
    clone_counts[image_id] += sign;
    if (clone_counts[image_id] == 0) {
      clone_counts.erase(image_id);
    }
  }
  for (const std::string& group_name : demand.anti_affinity_groups) {
    if (sign > 0) {
      anti_affinity_members.emplace(group_name, demand.vm_name);
    } else {
      anti_affinity_members.erase({group_name, demand.vm_name});
    }
  }
}

std::vector<ServerId> list_member_ids(const stored::Log& log) {
  std::vector<ServerId> server_ids(log.member_ids().begin(), log.member_ids().end());
  for (const ServerId server_id : decode_ids<ServerId>(log.next_member_ids())) {
    if (!contains_value(server_ids, server_id)) {
      server_ids.push_back(server_id);
    }
  }
  return server_ids;
}

bool Rollout::has_runner() const { return lease_expiry_time > get_time(); }

bool is_shard_online(const StorageServer& server, LogId log_id) {
  return server.is_up() &&
         std::ranges::count(server.record.status().offline_shards(), server.get_shard_index(log_id),
                            &wire::OfflineShard::shard_index) == 0;
}

bool has_guest_ended(const Host& host, const Group& group) {
  const auto found = host.ended_guest_epochs.find(group.get_id());
  return found != host.ended_guest_epochs.end() && found->second == group.record.epoch();
}

}  // namespace handoff::controller
