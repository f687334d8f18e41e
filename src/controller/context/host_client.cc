#include "controller/context/host_client.h"

namespace handoff::controller {

Task<Result<wire::Generation>> HostClient::issue_generation(Group& group, std::string host_name) {
  CO_ASSIGN_OR_RETURN(const auto host, context_.inventory.find_host(host_name));
  if (host->known_status.incarnation() == 0) {
    CO_RETURN_IF_ERROR(co_await fetch_status(host_name));
  }
  if (host->known_status_time_ns && get_time() < predecessor_expiry_time_) {
    co_await sleep_until(predecessor_expiry_time_);
  }
  if (group.is_erased) {
    co_return make_error(ErrorCode::kNotFound, "{} {} was deleted", group.get_kind(), group.get_name());
  }
  wire::Generation generation;
  // Read before the commit, so that a deposed leader cannot address a process that missed later generations.
  generation.set_incarnation(host->known_status.incarnation());
  // The wall clock only skips the numbers that a lossy recovery of the catalog has forgotten.
  const uint64_t wall_time_us = std::max<int64_t>(context_.get_wall_time_ns(), 0) / 1000;
  generation.set_number(std::max(group.record.generation() + 1, wall_time_us));
  context_.inventory.edit_record(group)->set_generation(generation.number());
  co_await context_.inventory.sync();
  co_return generation;
}

Task<Result<>> HostClient::fence_group(Group& group, std::string host_name, Epoch min_epoch) {
  CO_ASSIGN_OR_RETURN(const auto host, context_.inventory.find_host(host_name));
  if (host->known_status_time_ns) {
    co_await sleep_until(predecessor_expiry_time_);
    co_return {};
  }
  wire::FenceGroupRequest request;
  request.set_group_id(group.get_id());
  request.set_min_epoch(min_epoch);
  CO_RETURN_IF_ERROR(co_await call_group(group, host_name, wire::kFenceGroup, request));
  co_return {};
}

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

const wire::GroupStatus* find_group_status(const wire::HostStatus& status, GroupId group_id) {
  for (const wire::GroupStatus& group : status.groups()) {
    if (group.group_id() == group_id) {
      return &group;
    }
  }
  return nullptr;
}

}  // namespace handoff::controller
