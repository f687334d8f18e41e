#include "controller/state/entities.h"

#include "protocol/host_methods.h"
#include "protocol/limits.h"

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

void HostLoad::add_demand(const Demand& demand, int sign) {
  vm_count += sign * demand.vm_count;
  disk_count += sign * demand.disk_count;
  memory_bytes += sign * demand.memory_bytes;
  for (const uint64_t image_id : demand.image_ids) {
    clone_counts[image_id] += sign;
    if (clone_counts[image_id] == 0) {
      clone_counts.erase(image_id);
    }
  }
}

std::vector<uint64_t> list_member_ids(const stored::Log& log) {
  std::vector<uint64_t> server_ids(log.member_ids().begin(), log.member_ids().end());
  for (const uint64_t server_id : log.next_member_ids()) {
    if (!contains_value(server_ids, server_id)) {
      server_ids.push_back(server_id);
    }
  }
  return server_ids;
}

bool has_guest_ended(const Host& host, const Group& group) {
  const auto found = host.ended_guest_epochs.find(group.get_id());
  return found != host.ended_guest_epochs.end() && found->second == group.record.epoch();
}

}  // namespace handoff::controller
