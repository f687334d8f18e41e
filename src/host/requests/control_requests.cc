#include "host/requests/control_requests.h"

#include "base/common/names.h"
#include "base/io/combinators.h"
#include "protocol/enum_names.h"
#include "protocol/layers.h"
#include "protocol/membership.h"

namespace handoff::host {
namespace {

using hypervisor::VirtualMachine;

// The close continues after this timeout.
constexpr Duration kCloseResponseTimeout = 20s;
// The preparation ends soon after the controller has stopped repeating its request.
constexpr Duration kPreparationResponseTimeout = 2s;
constexpr Duration kMaxMigrationWait = 60s;
constexpr Duration kVmCallTimeout = 5s;
constexpr Duration kDomainChangeTimeout = 1min;
constexpr Duration kGuestResizeTimeout = 30s;

// A controller of version 0.2 sends no generation.
Result<> admit_request(GroupTable& table, GroupId group_id, const auto& request) {
  return request.has_generation() ? table.admit_request(group_id, request.generation().number()) : Result<>();
}

// For a request that must be admitted again after a wait.
std::function<Result<>()> bind_admission(GroupTable& table, GroupId group_id, const auto& request) {
  return [&table, group_id, request] { return admit_request(table, group_id, request); };
}

// The next start reopens a suspended group, although it has left the table.
Result<> check_not_stopping(const GroupTable& table, GroupId group_id) {
  if (table.is_stopping()) {
    return make_error(ErrorCode::kUnavailable,
                      "the host is stopping; repeat the command after its restart: group_id={}", group_id);
  }
  return {};
}

Result<hypervisor::Hypervisor*> find_qemu_driver(GroupTable& table) {
  const attachment::Hypervisors& hypervisors = table.get_environment().hypervisors;
  if (!hypervisors.contains(wire::VmSpec::kQemu)) {
    return make_error(ErrorCode::kFailedPrecondition, "this host has no QEMU driver");
  }
  return &*hypervisors.at(wire::VmSpec::kQemu);
}

migration::OutgoingMigration* find_outgoing(GroupTable& table, GroupId group_id, MigrationId migration_id) {
  const Result<HostedGroup*> group = table.find_group(group_id);
  migration::OutgoingMigration* outgoing = group ? (*group)->get_outgoing() : nullptr;
  return outgoing != nullptr && outgoing->get_id() == migration_id ? outgoing : nullptr;
}

std::optional<wire::MigrationStatus> find_pending_migration(GroupTable& table, GroupId group_id,
                                                            MigrationId migration_id) {
  const Result<HostedGroup*> group = table.find_group(group_id);
  const auto status = group ? (*group)->get_migration_status() : std::nullopt;
  return status && status->migration_id() == migration_id ? status : std::nullopt;
}

Result<wire::MigrationStatus> find_migration(GroupTable& table, GroupId group_id, MigrationId migration_id) {
  if (auto pending = find_pending_migration(table, group_id, migration_id)) {
    return std::move(*pending);
  }
  if (const auto* outcome = table.get_history().find_outcome(migration_id)) {
    return *outcome;
  }
  return make_error(ErrorCode::kNotFound, "the host does not know the migration: migration_id={}",
                    migration_id);
}

// Decides whether an open request is a repetition of the one that created `group`.
Result<> check_repeated_open(HostedGroup& group, wire::OpenMode mode) {
  const wire::GroupStatus status = group.get_status();
  const bool is_incoming = status.state() == wire::GROUP_STATE_INCOMING && group.get_open_result().is_ready();
  const bool is_owner =
      status.state() == wire::GROUP_STATE_OPENING ||
      (status.state() == wire::GROUP_STATE_OWNED && group.get_attachment().get_ownership().can_serve());
  if (mode == wire::OPEN_MODE_INCOMING ? is_incoming : is_owner) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable,
                    "the host already has the group in another state: group_id={} state={}",
                    status.group_id(), wire::get_enum_name(status.state()));
}

Task<Result<wire::CloseGroupResponse>> close_if_present(GroupTable& table, GroupId group_id) {
  Result<HostedGroup*> group = table.find_group(group_id);
  if (!group) {
    co_return {};
  }
  if (auto result = co_await (*group)->request_close().wait_until(get_time() + kCloseResponseTimeout)) {
    co_return *result;
  }
  CO_ASSIGN_OR_RETURN(HostedGroup * closing, table.find_group(group_id));
  const Error& close_error = closing->get_closing().get_last_error();
  if (close_error.code == ErrorCode::kNoSpace) {
    co_return make_error(
        close_error.code,
        "{}; the host keeps the unflushed writes, and releases the disks once it has written "
        "them. Free space, or drop them with --discard-unflushed",
        close_error.message);
  }
  co_return make_error(ErrorCode::kTimeout,
                       "the disks are still being detached, which the host completes by itself: {}",
                       close_error.message);
}

// A close cannot be revoked. It also removes the exports, through which a discard can free space. The caller
// may disconnect during any wait, so only a later request begins the close. kTimeout asks for that request.
Task<Result<wire::CloseGroupResponse>> advance_close_preparation(GroupTable& table, HostedGroup& group,
                                                                 GroupId group_id) {
  const TimePoint deadline = get_time() + kPreparationResponseTimeout;
  const auto result = co_await group.get_closing().prepare_close(deadline).wait_until(deadline);
  if (!result) {
    const Result<HostedGroup*> current = table.find_group(group_id);
    co_return make_error(ErrorCode::kTimeout, "{}; the disk stays attached",
                         (current ? (*current)->get_closing().get_last_error() : current.error()).message);
  }
  if (*result) {
    co_return make_error(ErrorCode::kTimeout, "the flush has only just ended; the disk stays attached");
  }
  if (result->error().code == ErrorCode::kNoSpace) {
    co_return make_error(ErrorCode::kNoSpace,
                         "{}; the disk stays attached. Free space, or drop its unflushed writes with "
                         "--discard-unflushed",
                         result->error().message);
  }
  co_return Failure(result->error());
}

// Gives the group the disks of request.layout(), after any change that is in progress.
template <typename Request>
Task<Result<ownership::FinalPositions>> change_disks(GroupTable& table, Request request) {
  const GroupId group_id{request.layout().group_id()};
  CO_RETURN_IF_ERROR(wire::validate_layout(request.layout()));
  const DiskChange change{.layout = request.layout(),
                          .generation = request.generation().number(),
                          .check_request = bind_admission(table, group_id, request)};
  while (true) {
    CO_RETURN_IF_ERROR(change.check_request());
    CO_RETURN_IF_ERROR(check_not_stopping(table, group_id));
    CO_ASSIGN_OR_RETURN(HostedGroup * group, table.find_group(group_id));
    const auto* changing = group->get_life_cycle().template find_state<group_state::ChangingDisks>();
    if (changing == nullptr) {
      group->request_disk_change(change);
      co_return co_await change.result.wait();
    }
    std::ignore = co_await changing->change.result.wait();
  }
}

// Succeeds if neither this process nor the next one reads an older chain than those of `layout`.
Result<> record_chains(const GroupTable& table, HostedGroup& group, const wire::GroupLayout& layout) {
  if (std::ranges::all_of(layout.disks(), [](const auto& disk) { return disk.chain_version() == 0; })) {
    return {};
  }
  RETURN_IF_ERROR(check_not_stopping(table, GroupId(layout.group_id())));
  group.update_record();
  const wire::GroupLayout current = group.get_attachment().get_ownership().get_layout();
  for (const wire::DiskLayout& disk : current.disks()) {
    if (std::ranges::any_of(layout.disks(),
                            [&](const auto& other) { return wire::has_newer_chain(other, disk); })) {
      return make_error(ErrorCode::kUnavailable, "disk {} cannot take its new chain yet: chain_version={}",
                        quote_text(disk.name()), disk.chain_version());
    }
  }
  return {};
}

}  // namespace

Task<Result<wire::GroupStatus>> open_group(GroupTable& table, wire::OpenGroupRequest request) {
  const GroupId group_id{request.layout().group_id()};
  const wire::OpenMode mode = request.mode();
  if (!wire::OpenMode_IsValid(mode)) {
    co_return make_error(ErrorCode::kInvalidArgument, "unknown open mode: mode={}", static_cast<int>(mode));
  }
  if (mode == wire::OPEN_MODE_INCOMING) {
    CO_RETURN_IF_ERROR(wire::check_layers_are_sealed(request.layout()));
  }
  CO_RETURN_IF_ERROR(admit_request(table, group_id, request));
  Result<HostedGroup*> group = table.find_group(group_id);
  // No source revalidates an incoming cache in this case, so it is discarded with its exports.
  if (group && mode != wire::OPEN_MODE_INCOMING &&
      (*group)->get_status().state() == wire::GROUP_STATE_INCOMING) {
    CO_RETURN_IF_ERROR(co_await close_if_present(table, group_id));
    CO_RETURN_IF_ERROR(admit_request(table, group_id, request));
    group = table.find_group(group_id);
  }
  if (group) {
    CO_RETURN_IF_ERROR(check_repeated_open(**group, mode));
  } else {
    std::optional<AttachmentId> attachment_id;
    if (request.has_libvirt_attachment_id()) {
      attachment_id.emplace(request.libvirt_attachment_id());
    }
    CO_RETURN_IF_ERROR(table.check_capacity());
    CO_ASSIGN_OR_RETURN(group, table.add_group(request.layout(), request.known_status(), attachment_id));
    if (mode == wire::OPEN_MODE_INCOMING) {
      (*group)->open_as_incoming();
    } else {
      (*group)->open_as_owner(std::move(request));
    }
  }
  CO_RETURN_IF_ERROR(co_await (*group)->get_open_result().wait());
  CO_ASSIGN_OR_RETURN(const HostedGroup* opened, table.find_group(group_id));
  co_return opened->get_status();
}

Task<Result<wire::CloseGroupResponse>> close_group(GroupTable& table, wire::CloseGroupRequest request) {
  const GroupId group_id{request.group_id()};
  CO_RETURN_IF_ERROR(admit_request(table, group_id, request));
  CO_RETURN_IF_ERROR(check_not_stopping(table, group_id));
  if (const auto group = table.find_group(group_id); group && request.discard_if_full()) {
    (*group)->get_closing().allow_discard_if_full();
  } else if (group && (*group)->get_closing().needs_preparation()) {
    co_return co_await advance_close_preparation(table, **group, group_id);
  }
  co_return co_await close_if_present(table, group_id);
}

Task<Result<wire::OpenGroupRequest>> describe_group(GroupTable& table, wire::DescribeGroupRequest request) {
  CO_ASSIGN_OR_RETURN(HostedGroup * group, table.find_group(GroupId(request.group_id())));
  co_return group->get_attachment().get_definition();
}

Task<Result<wire::Empty>> fence_group(GroupTable& table, wire::FenceGroupRequest request) {
  CO_RETURN_IF_ERROR(admit_request(table, GroupId(request.group_id()), request));
  if (const auto group = table.find_group(GroupId(request.group_id()))) {
    (*group)->get_attachment().get_ownership().raise_epoch(Epoch(request.min_epoch()));
  }
  co_return wire::Empty();
}

Task<Result<wire::Empty>> update_layout(GroupTable& table, wire::UpdateLayoutRequest request) {
  CO_RETURN_IF_ERROR(wire::validate_layout(request.layout()));
  CO_ASSIGN_OR_RETURN(HostedGroup * group, table.find_group(GroupId(request.layout().group_id())));
  group->get_attachment().update_layout(request.layout());
  if (std::ranges::any_of(request.layout().disks(), &wire::DiskLayout::has_limits)) {
    group->update_record();
  }
  CO_RETURN_IF_ERROR(record_chains(table, *group, request.layout()));
  co_return wire::Empty();
}

Task<Result<wire::LogEnd>> read_log_end(GroupTable& table, wire::ReadLogEndRequest request) {
  CO_ASSIGN_OR_RETURN(HostedGroup * group, table.find_group(GroupId(request.group_id())));
  co_return group->get_attachment().get_ownership().read_log_end(request.log());
}

Task<Result<wire::ReplaceDisksResponse>> replace_disks(GroupTable& table, wire::ReplaceDisksRequest request) {
  wire::ReplaceDisksResponse response;
  CO_ASSIGN_OR_RETURN(*response.mutable_final_positions(), co_await change_disks(table, request));
  CO_ASSIGN_OR_RETURN(const HostedGroup* group, table.find_group(GroupId(request.layout().group_id())));
  *response.mutable_status() = group->get_status();
  co_return response;
}

Task<Result<wire::SealDisksResponse>> seal_disks(GroupTable& table, wire::SealDisksRequest request) {
  CO_RETURN_IF_ERROR(co_await change_disks(table, request));
  CO_ASSIGN_OR_RETURN(HostedGroup * group, table.find_group(GroupId(request.layout().group_id())));
  wire::SealDisksResponse response;
  *response.mutable_status() = group->get_status();
  *response.mutable_layout() = group->get_attachment().get_ownership().get_layout();
  // Another change may have begun.
  CO_RETURN_IF_ERROR(wire::check_layers_are_sealed(response.layout()));
  co_return response;
}

Task<Result<wire::InspectDomainResponse>> inspect_domain(GroupTable& table,
                                                         wire::InspectDomainRequest request) {
  CO_RETURN_IF_ERROR(validate_name("domain", request.name()));
  CO_ASSIGN_OR_RETURN(hypervisor::Hypervisor * driver, find_qemu_driver(table));
  co_return co_await driver->inspect_domain(std::move(request));
}

Task<Result<wire::Empty>> bind_domain(GroupTable& table, wire::BindDomainRequest request) {
  CO_RETURN_IF_ERROR(validate_name("vm", request.vm_name()));
  CO_ASSIGN_OR_RETURN(hypervisor::Hypervisor * driver, find_qemu_driver(table));
  const attachment::Environment& environment = table.get_environment();
  hypervisor::ExportBinding binding{environment.socket_path,
                                    AttachmentId(environment.runtime.generate_random())};
  CO_RETURN_IF_ERROR(co_await driver->bind_domain(std::move(request), std::move(binding)));
  co_return wire::Empty();
}

Task<Result<wire::ChangeDomainResponse>> change_domain(GroupTable& table, wire::ChangeDomainRequest request) {
  const GroupId group_id{request.group_id()};
  const auto admit_change = bind_admission(table, group_id, request);
  CO_RETURN_IF_ERROR(admit_change());
  CO_RETURN_IF_ERROR(check_not_stopping(table, group_id));
  CO_ASSIGN_OR_RETURN(HostedGroup * group, table.find_group(group_id));
  const auto apply_change = [request](VirtualMachine& vm) { return vm.change_domain(request); };
  co_return co_await run_with_timeout(
      group->get_vm_calls().change_vm<wire::ChangeDomainResponse>(admit_change, apply_change).wait(),
      kDomainChangeTimeout, "changing the domain");
}

Task<Result<wire::Empty>> resize_disk(GroupTable& table, wire::ResizeDiskRequest request) {
  const GroupId group_id{request.layout().group_id()};
  CO_RETURN_IF_ERROR(co_await change_disks(table, request));
  CO_ASSIGN_OR_RETURN(HostedGroup * group, table.find_group(group_id));
  if (group->get_status().is_vm_running()) {
    const auto resize_device = [&attachment = group->get_attachment(), name = request.disk_name()](
                                   VirtualMachine& /*vm*/) { return attachment.resize_guest_disk(name); };
    CO_RETURN_IF_ERROR(co_await run_with_timeout(
        group->get_vm_calls().change_vm<void>(bind_admission(table, group_id, request), resize_device).wait(),
        kGuestResizeTimeout, "resizing the guest's device"));
  }
  co_return wire::Empty();
}

Task<Result<wire::MigrationStatus>> start_migration(GroupTable& table, wire::StartMigrationRequest request) {
  const GroupId group_id{request.layout().group_id()};
  if (auto known = find_migration(table, group_id, MigrationId(request.migration_id()))) {
    co_return known;
  }
  CO_RETURN_IF_ERROR(admit_request(table, group_id, request));
  CO_RETURN_IF_ERROR(wire::validate_layout(request.layout()));
  if (table.is_stopping()) {
    co_return make_error(ErrorCode::kFailedPrecondition, "the host is stopping");
  }
  CO_RETURN_IF_ERROR(validate_name("host", request.destination_host()));
  CO_RETURN_IF_ERROR(migration::resolve_options(*request.mutable_options()));
  CO_ASSIGN_OR_RETURN(HostedGroup * group, table.find_group(group_id));
  table.get_environment().migration_limiter->set_bytes_per_second(request.source_max_bytes_per_second());
  CO_RETURN_IF_ERROR(group->start_handoff(std::move(request)));
  co_return group->get_outgoing()->get_status();
}

Task<Result<wire::MigrationStatus>> get_migration(GroupTable& table, wire::GetMigrationRequest request) {
  const TimePoint deadline =
      get_time() + Duration(std::min<uint64_t>(request.wait_ns(), kMaxMigrationWait.count()));
  while (find_pending_migration(table, GroupId(request.group_id()), MigrationId(request.migration_id())) &&
         get_time() < deadline) {
    co_await table.get_history().wait_for_outcome(deadline);
  }
  co_return find_migration(table, GroupId(request.group_id()), MigrationId(request.migration_id()));
}

Task<Result<wire::Empty>> cancel_migration(GroupTable& table, wire::CancelMigrationRequest request) {
  const std::string reason = request.reason().empty() ? "cancelled on request" : request.reason();
  if (auto* outgoing =
          find_outgoing(table, GroupId(request.group_id()), MigrationId(request.migration_id()))) {
    outgoing->cancel(reason);
  } else if (!find_pending_migration(table, GroupId(request.group_id()),
                                     MigrationId(request.migration_id()))) {
    wire::MigrationStatus status;
    status.set_migration_id(request.migration_id());
    status.set_group_id(request.group_id());
    status.set_outcome(wire::MIGRATION_OUTCOME_CANCELLED);
    status.set_reason(reason);
    table.get_history().add_outcome(status);
  }
  co_return wire::Empty();
}

Task<Result<wire::Empty>> report_resumption(GroupTable& table, wire::GetMigrationRequest request) {
  if (auto* outgoing =
          find_outgoing(table, GroupId(request.group_id()), MigrationId(request.migration_id()))) {
    outgoing->record_resumption();
  }
  co_return wire::Empty();
}

Task<Result<wire::ReadConsoleResponse>> read_console(GroupTable& table, wire::ReadConsoleRequest request) {
  const Result<HostedGroup*> found = table.find_group(GroupId(request.group_id()));
  if (!found || (*found)->get_attachment().get_vm() == nullptr) {
    if (auto console = table.get_consoles().read_console(GroupId(request.group_id()), request.offset())) {
      co_return std::move(*console);
    }
  }
  CO_ASSIGN_OR_RETURN(HostedGroup * group, found);
  const auto read_output = [offset = request.offset()](VirtualMachine& vm) {
    return read_vm_console(vm, offset);
  };
  co_return co_await run_with_timeout(
      group->get_vm_calls().call_vm<wire::ReadConsoleResponse>(read_output).wait(), kVmCallTimeout,
      "reading the console");
}

Task<Result<wire::GetResponseDelayResponse>> get_response_delay(GroupTable& table,
                                                                wire::GetResponseDelayRequest request) {
  CO_ASSIGN_OR_RETURN(HostedGroup * group, table.find_group(GroupId(request.group_id())));
  if (group->get_incoming() != nullptr) {
    co_return make_error(ErrorCode::kUnavailable, "the group has not resumed: group_id={}",
                         request.group_id());
  }
  wire::GetResponseDelayResponse response;
  response.set_pause_ns(group->get_attachment().get_incoming_pause().count());
  if (group->get_attachment().get_vm() == nullptr) {
    co_return response;
  }
  const auto wait_for_delay =
      [response](VirtualMachine& vm) mutable -> Task<Result<wire::GetResponseDelayResponse>> {
    response.set_delay_ns((co_await vm.wait_for_response_delay()).count());
    co_return response;
  };
  co_return co_await run_with_timeout(
      group->get_vm_calls().call_vm<wire::GetResponseDelayResponse>(wait_for_delay).wait(), kVmCallTimeout,
      "waiting for the guest's response");
}

Task<Result<wire::Empty>> press_power_button(GroupTable& table, wire::PressPowerButtonRequest request) {
  const auto admit_press = bind_admission(table, GroupId(request.group_id()), request);
  CO_RETURN_IF_ERROR(admit_press());
  CO_ASSIGN_OR_RETURN(HostedGroup * group, table.find_group(GroupId(request.group_id())));
  // Only the check has a timeout: after one of the press, the answer would be an error and the press could
  // follow.
  const auto press_button = [admit_press](VirtualMachine& vm) -> Task<Result<>> {
    CO_RETURN_IF_ERROR(
        co_await run_with_timeout(vm.check_responsive(), kVmCallTimeout, "querying the hypervisor"));
    co_return co_await vm.press_power_button(admit_press);
  };
  CO_RETURN_IF_ERROR(co_await group->get_vm_calls().call_vm<void>(press_button).wait());
  co_return wire::Empty();
}

}  // namespace handoff::host
