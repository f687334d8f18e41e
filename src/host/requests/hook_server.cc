#include "host/requests/hook_server.h"

#include "protocol/enum_names.h"
#include "protocol/methods/external_migration_methods.h"

namespace handoff::host {
namespace {

constexpr Duration kControllerTimeout = 5s;
constexpr Duration kAcceptanceTimeout = 200ms;
constexpr Duration kPreparePollInterval = 5ms;
constexpr Duration kPinTimeout = 10s;
constexpr Duration kPinRetryInterval = 10ms;

// Returns an empty string if the migration has not accepted the definition within kAcceptanceTimeout, and
// kNotFound if it has not reached this host by then, or has ended.
Task<Result<std::string>> wait_for_acceptance(wire::OfferVmRequest request, HostShard& shard) {
  for (const TimePoint deadline = get_time() + kAcceptanceTimeout; get_time() < deadline;) {
    const Result<HostedGroup*> group = shard.groups.find_group(GroupId(request.group_id()));
    const migration::IncomingMigration* incoming = group ? (*group)->get_incoming() : nullptr;
    if (incoming != nullptr && incoming->get_id().migration_id() == request.migration_id()) {
      if (const std::optional<hypervisor::ExternalStart> start = incoming->get_external_start()) {
        start->offered_definition.set_value(request.definition());
        co_return (co_await start->accepted_definition.wait_until(deadline)).value_or("");
      }
    }
    co_await sleep_for(kPreparePollInterval);
  }
  co_return make_error(ErrorCode::kNotFound, "no incoming handoff has migration_id={}",
                       request.migration_id());
}

// Returns whether this shard expects a process of the VM.
Task<Result<bool>> attach_process(wire::AttachVmRequest request, HostShard& shard) {
  for (const auto& [group_id, group] : shard.groups.get_groups()) {
    const std::optional<wire::VmSpec>& spec = group->get_attachment().get_vm_spec();
    if (!spec || spec->name() != request.vm_name() || group->get_attachment().get_vm() != nullptr) {
      continue;
    }
    // Without an external migration, the driver itself is starting the domain.
    if (migration::IncomingMigration* incoming = group->get_incoming()) {
      if (const std::optional<hypervisor::ExternalStart>& start = incoming->get_external_start()) {
        if (request.refusal().empty()) {
          start->process_started.set_value(request.is_paused());
        } else {
          incoming->request_abort({ErrorCode::kInvalidArgument, request.refusal()});
        }
        CO_RETURN_IF_ERROR(co_await incoming->get_vm_creation_result().wait());
      }
    }
    co_return true;
  }
  co_return false;
}

HostedGroup* find_vm_group(const std::string& vm_name, HostShard& shard) {
  for (const auto& [group_id, group] : shard.groups.get_groups()) {
    if (const auto& spec = group->get_attachment().get_vm_spec(); spec && spec->name() == vm_name) {
      return group.get();
    }
  }
  return nullptr;
}

// Returns whether this shard has the VM. It retries while the group is reacquired, as for a snapshot.
Task<Result<bool>> commit_pin(wire::PinVmRequest request, HostShard& shard) {
  const std::string& vm_name = request.vm_name();
  for (; HostedGroup* group = find_vm_group(vm_name, shard); co_await sleep_for(kPinRetryInterval)) {
    attachment::Attachment& attachment = group->get_attachment();
    if (auto* incoming = group->get_incoming(); incoming != nullptr && !incoming->has_started_acquiring()) {
      const Error cause{ErrorCode::kFailedPrecondition, "a client of libvirt used the incoming domain"};
      incoming->request_abort(cause);
      co_return Failure(cause);
    }
    if (attachment.consume_first_resume()) {
      co_return true;
    }
    if (attachment.get_vm() != nullptr) {
      // The guest sends no flush, and QEMU would keep the metadata of a qcow2 image in memory.
      if (request.replaces_image() && attachment.get_access().is_write_through()) {
        co_return make_error(ErrorCode::kLimitExceeded,
                             "a migration has turned on a write cache of vm {}; stop and start the VM",
                             vm_name);
      }
      CO_RETURN_IF_ERROR(attachment.get_vm()->pin_until_change_ends());
      if (co_await attachment.get_ownership().wait_for_pin_commit()) {
        co_return true;
      }
    }
  }
  co_return false;
}

// Returns the group that libvirt boots or has booted with the request's attachment, or null.
HostedGroup* find_started_group(const wire::DomainStartRequest& request, HostShard& shard) {
  for (const auto& [group_id, group] : shard.groups.get_groups()) {
    if (group->get_external_start() && group->get_attachment().get_id() == request.attachment_id()) {
      return group.get();
    }
  }
  return nullptr;
}

// In ascending precedence.
enum class StartProgress { kNeedsController, kWaiting, kAdmitted };

Task<Result<StartProgress>> advance_start(wire::DomainStartRequest request, HostShard& shard) {
  if (const HostedGroup* group = find_started_group(request, shard);
      group != nullptr && !group->get_open_result().is_ready()) {
    const hypervisor::ExternalStart start = *group->get_external_start();
    start.offered_definition.set_value(request.definition());
    // The controller has the cause of a failure.
    co_return !start.abandoned.is_ready() &&
            co_await start.accepted_definition.wait_until(get_time() + kAcceptanceTimeout)
        ? StartProgress::kAdmitted
        : StartProgress::kNeedsController;
  }
  // The controller refuses the start until the host reports the end of the previous guest.
  for (const auto& [group_id, group] : shard.groups.get_groups()) {
    const attachment::Attachment& attachment = group->get_attachment();
    if (group->get_status().is_vm_running() &&
        attachment.get_vm_spec()->qemu().domain().uuid() == request.uuid()) {
      attachment.get_vm()->handle_next_start();
      co_return StartProgress::kWaiting;
    }
  }
  co_return StartProgress::kNeedsController;
}

// Returns whether this shard has the start.
Task<Result<bool>> wait_for_boot(wire::DomainStartRequest request, HostShard& shard) {
  const HostedGroup* group = find_started_group(request, shard);
  if (group == nullptr) {
    co_return false;
  }
  group->get_external_start()->process_started.set_value(false);
  const Future<Result<>> opened = group->get_open_result();
  CO_RETURN_IF_ERROR(co_await opened.wait());
  co_return true;
}

Task<Result<bool>> abandon_boot(wire::DomainStartRequest request, HostShard& shard) {
  if (const HostedGroup* group = find_started_group(request, shard)) {
    group->get_external_start()->abandoned.set_value(true);
  }
  co_return true;
}

// Fails with the first error, or with `absence` if no shard returns true.
Task<Result<rpc::Reply<wire::Empty>>> wait_for_owning_shard(std::vector<Task<Result<bool>>> calls,
                                                            Error absence) {
  for (const Result<bool>& has_vm : co_await collect_results(std::move(calls))) {
    CO_RETURN_IF_ERROR(has_vm);
    if (*has_vm) {
      co_return rpc::Reply<wire::Empty>{};
    }
  }
  co_return tl::unexpected(std::move(absence));
}

}  // namespace

HookServer::HookServer(Runtime& runtime, const HostOptions& options, wire::ControllerClient& controller,
                       Sharded<HostShard>& shards, std::unique_ptr<Listener> listener)
    : runtime_(runtime),
      host_name_(options.name),
      shards_(shards),
      controller_(controller),
      server_(runtime) {
  server_.register_handler(wire::kOfferVm, std::bind_front(&HookServer::offer_vm, this));
  server_.register_handler(wire::kAttachVm, std::bind_front(&HookServer::attach_vm, this));
  server_.register_handler(wire::kPinVm, std::bind_front(&HookServer::pin_vm, this));
  server_.register_handler(wire::kAdmitStart, std::bind_front(&HookServer::admit_start, this));
  server_.register_handler(wire::kCompleteStart, std::bind_front(&HookServer::complete_start, this));
  server_.register_handler(wire::kAbandonStart, std::bind_front(&HookServer::abandon_start, this));
  server_.accept_from(std::move(listener));
}

Task<Result<rpc::Reply<wire::OfferVmResponse>>> HookServer::offer_vm(rpc::Call<wire::OfferVmRequest> call) {
  rpc::Reply<wire::OfferVmResponse> reply;
  // A handoff that has reached this host needs no controller.
  if (call.message.migration_id() != 0) {
    const size_t shard_index = wire::get_group_shard_key(GroupId(call.message.group_id())) % shards_.size();
    if (auto definition = co_await shards_.call(runtime_, shard_index,
                                                std::bind_front(wait_for_acceptance, call.message))) {
      reply.message.set_migration_id(call.message.migration_id());
      reply.message.set_group_id(call.message.group_id());
      reply.message.set_definition(std::move(*definition));
      co_return reply;
    }
  }
  wire::ExternalMigrationRequest request;
  request.set_vm_name(call.message.vm_name());
  request.set_destination_host(host_name_);
  request.set_migration_id(call.message.migration_id());
  const Result<wire::MigrationStatus> status =
      co_await controller_.call(wire::kRequestExternalMigration, request, kControllerTimeout);
  if (!status) {
    co_return make_error(status.error().code, "controller: {}", status.error().message);
  }
  if (status->outcome() != wire::MIGRATION_OUTCOME_PENDING) {
    co_return make_error(ErrorCode::kFailedPrecondition, "migration {} ended as {}: {}",
                         status->migration_id(), wire::get_enum_name(status->outcome()), status->reason());
  }
  reply.message.set_migration_id(status->migration_id());
  reply.message.set_group_id(status->group_id());
  co_return reply;
}

Task<Result<rpc::Reply<wire::Empty>>> HookServer::attach_vm(rpc::Call<wire::AttachVmRequest> call) {
  return wait_for_owning_shard(
      shards_.call_all(runtime_, std::bind_front(attach_process, call.message)),
      {ErrorCode::kFailedPrecondition,
       fmt::format("host {} is neither starting nor receiving vm {}; use 'handoff vm start'", host_name_,
                   call.message.vm_name())});
}

Task<Result<rpc::Reply<wire::Empty>>> HookServer::pin_vm(rpc::Call<wire::PinVmRequest> call) {
  const std::string& vm_name = call.message.vm_name();
  return wait_for_owning_shard(
      shards_.call_all(runtime_,
                       [request = call.message](HostShard& shard) {
                         return run_with_timeout(commit_pin(request, shard), kPinTimeout,
                                                 "the commit of the pin");
                       }),
      {ErrorCode::kFailedPrecondition, fmt::format("host {} does not have vm {}", host_name_, vm_name)});
}

Task<Result<rpc::Reply<wire::DomainStartResponse>>> HookServer::admit_start(
    rpc::Call<wire::DomainStartRequest> call) {
  wire::DomainStartRequest& request = call.message;
  StartProgress progress = StartProgress::kNeedsController;
  for (const Result<StartProgress>& result :
       co_await collect_results(shards_.call_all(runtime_, std::bind_front(advance_start, request)))) {
    CO_RETURN_IF_ERROR(result);
    progress = std::max(progress, *result);
  }
  if (progress == StartProgress::kNeedsController) {
    request.clear_definition();
    request.set_host(host_name_);
    if (const auto response =
            co_await controller_.call(wire::kRequestDomainStart, request, kControllerTimeout);
        !response) {
      co_return make_error(response.error().code, "controller: {}", response.error().message);
    }
  }
  rpc::Reply<wire::DomainStartResponse> reply;
  reply.message.set_is_admitted(progress == StartProgress::kAdmitted);
  co_return reply;
}

Task<Result<rpc::Reply<wire::Empty>>> HookServer::complete_start(rpc::Call<wire::DomainStartRequest> call) {
  return wait_for_owning_shard(
      shards_.call_all(runtime_, std::bind_front(wait_for_boot, call.message)),
      {ErrorCode::kFailedPrecondition,
       fmt::format("host {} is not starting vm {}", host_name_, call.message.vm_name())});
}

Task<Result<rpc::Reply<wire::Empty>>> HookServer::abandon_start(rpc::Call<wire::DomainStartRequest> call) {
  return wait_for_owning_shard(shards_.call_all(runtime_, std::bind_front(abandon_boot, call.message)), {});
}

}  // namespace handoff::host
