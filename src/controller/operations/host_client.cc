#include "controller/operations/host_client.h"

namespace handoff::controller {

Task<Result<HostStatusPointer>> HostClient::fetch_status(std::string host_name) {
  const auto [entry, is_new] = next_statuses_.try_emplace(host_name);
  if (!entry->second) {
    entry->second.emplace();
  }
  if (is_new) {
    tasks_.spawn(serve_status_waiters(std::move(host_name)));
  }
  return entry->second->wait();
}

Task<> HostClient::serve_status_waiters(std::string host_name) {
  while (const auto status = std::exchange(next_statuses_.at(host_name), std::nullopt)) {
    status->set_value(co_await request_status(host_name));
  }
  next_statuses_.erase(host_name);
}

Task<Result<HostStatusPointer>> HostClient::request_status(std::string host_name) {
  CO_ASSIGN_OR_RETURN(const auto host, context_.inventory.find_host(host_name));
  const auto fence_commands = [&]() -> Task<Result<wire::HostStatus>> {
    co_await context_.inventory.sync();
    co_return co_await call(host_name, wire::kFenceCommands, {});
  };
  auto request = host->record.is_cordoned() ? fence_commands() : call(host_name, wire::kGetHostStatus, {});
  CO_ASSIGN_OR_RETURN(wire::HostStatus status, co_await request);
  if (status.name() != host_name) {
    co_return make_error(ErrorCode::kUnavailable, "another host answers at the address of host {}",
                         host_name);
  }
  host->update_known_status(status);
  if (status.is_restarting()) {
    co_return make_error(ErrorCode::kUnavailable, "host {} is restarting", host_name);
  }
  for (const wire::GroupStatus& group : status.groups()) {
    CO_RETURN_IF_ERROR(check_message_size(group));
  }
  co_return std::make_shared<const wire::HostStatus>(std::move(status));
}

Task<Result<wire::HostStatus>> HostClient::probe_status(const Host& host) {
  rpc::Client client(context_.runtime, {host.record.address(), 0, {Role::kHost, host.get_name()}});
  CO_ASSIGN_OR_RETURN(auto reply, co_await client.call(wire::kGetHostStatus, {}, kProbeTimeout));
  co_return std::move(reply.message);
}

Task<HostStatusPointer> HostClient::wait_for_report(std::string host_name, wire::HostStatusId known_status) {
  const auto host = context_.inventory.find_host(host_name).value_or(nullptr);
  while (host && host->known_status.incarnation() == known_status.incarnation()) {
    const std::optional<HostStatusPointer> report = co_await next_reports_[host_name].wait_until(
        host->reports.get_last_report_time() + context_.options.node_timeout);
    if (!report || (*report)->incarnation() != known_status.incarnation()) {
      break;
    }
    if ((*report)->status_sequence() > known_status.status_sequence()) {
      co_return *report;
    }
  }
  co_return nullptr;
}

void HostClient::record_report(const wire::HostStatus& status) {
  if (const auto entry = next_reports_.extract(status.name())) {
    entry.mapped().set_value(std::make_shared<const wire::HostStatus>(status));
  }
}

const wire::GroupStatus* find_group_status(const wire::HostStatus& status, uint64_t group_id) {
  for (const wire::GroupStatus& group : status.groups()) {
    if (group.group_id() == group_id) {
      return &group;
    }
  }
  return nullptr;
}

}  // namespace handoff::controller
