#include "host/hypervisor/qemu/libvirt/domain_start.h"

#include <csignal>

#include "base/common/scope_exit.h"
#include "base/io/race.h"
#include "base/process/blocking_call.h"
#include "base/uring/system_call.h"
#include "host/hypervisor/qemu/event_recording.h"
#include "host/hypervisor/qemu/libvirt/domain_record.h"
#include "host/hypervisor/qemu/libvirt/monitor_tunnel.h"
#include "host/hypervisor/qemu/libvirt/variable_store.h"
#include "host/hypervisor/qemu/monitor/monitor_connection.h"
#include "protocol/domain_blockers.h"

namespace handoff::qemu {
namespace {

using hypervisor::VmConfig;

// The hook that has asked for a start offers its definition several times a second.
constexpr Duration kOfferTimeout = 10s;
// libvirt may have to allocate all of the guest's RAM. Only a failure of libvirtd leaves the wait to this.
constexpr Duration kProcessStartTimeout = 5min;
constexpr Duration kPinCommitTimeout = 30s;

// Returns the QEMU process of a domain that runs without handoff. One with a handoff disk is a stale copy.
Result<std::optional<pid_t>> find_independent_process(Session& session, const wire::LibvirtDomain& domain) {
  const Result<DomainState> state = read_domain(session, domain);
  if (state ? !state->handoff_disks.empty() : state.error().code == ErrorCode::kNotFound) {
    return std::nullopt;
  }
  RETURN_IF_ERROR(state);
  ASSIGN_OR_RETURN(const auto pid, find_qemu_pid(session, domain.uuid()));
  if (pid && kill(*pid, 0) != 0) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "handoff-host cannot signal the domain's QEMU, so it could not fence it; run it as root: pid={}",
        *pid);
  }
  return pid;
}

// libvirt would pair a transient domain with a definition that an earlier stay on this host has left.
Result<> replace_stale_definition(Session& session, const wire::LibvirtDomain& domain) {
  RETURN_IF_ERROR(wait_until_inactive(session, domain.uuid()));
  const auto existing = session.find_domain(domain.uuid());
  if (!existing && existing.error().code == ErrorCode::kNotFound) {
    return {};
  }
  RETURN_IF_ERROR(existing);
  RETURN_IF_ERROR(check_no_saved_state(session, domain.uuid()));
  return define_domain(session, domain.xml());
}

// Gives libvirt the newest definition and variable store, and returns that definition.
Result<wire::LibvirtDomain> restore_definition(Session& session, const wire::LibvirtDomain& domain,
                                               const wire::DomainPin& pin, const std::string& host_name) {
  RETURN_IF_ERROR(wait_until_inactive(session, domain.uuid()));
  RETURN_IF_ERROR(check_no_saved_state(session, domain.uuid()));
  const std::string& last_host = pin.host_name.empty() ? domain.host_name() : pin.host_name;
  const bool is_last_host = last_host == host_name;
  if (is_last_host) {
    const Result<DomainState> state = read_domain(session, domain);
    if (state || state.error().code != ErrorCode::kNotFound) {
      RETURN_IF_ERROR(state);
      return state->spec.qemu().domain();
    }
  }
  // Without a pin, the record may precede the pivot of a block copy.
  const bool may_have_pivoted = pin.host_name.empty() && !domain.disks().empty() &&
                                std::ranges::any_of(domain.blockers(), wire::is_disk_blocker);
  const Result<uint32_t> digest = compute_disk_digest(domain);
  if (!digest || !pin.confirms_digest(*digest) || (pin.is_exclusive && !is_last_host) || may_have_pivoted ||
      (domain.is_persistent() && !domain.blockers().empty())) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the recorded definition is missing or may be outdated; define the domain on host {} "
                      "and start it there",
                      last_host);
  }
  RETURN_IF_ERROR(check_variable_store_is_unused(session, domain));
  RETURN_IF_ERROR(domain.is_persistent() ? define_domain(session, domain.xml())
                                         : replace_stale_definition(session, domain));
  if (!is_last_host || access(domain.nvram_path().c_str(), F_OK) != 0) {
    RETURN_IF_ERROR(write_variable_store(domain));
  }
  return domain;
}

Task<Result<>> wait_for_libvirt_process(hypervisor::ExternalStart start, std::string xml) {
  const auto wait_for_start = [&]() -> Task<Result<>> {
    co_await start.start_process(std::move(xml));
    co_return {};
  };
  const auto fail_if_abandoned = [&]() -> Task<Result<>> {
    co_await start.abandoned.wait_until(get_time() + kProcessStartTimeout);
    co_return make_error(ErrorCode::kFailedPrecondition, "libvirt has not started the domain's process");
  };
  co_return co_await race_tasks(wait_for_start(), fail_if_abandoned());
}

Task<Result<std::unique_ptr<DomainVm>>> start_process(const DriverContext& context, VmConfig config,
                                                      InstanceDirectory directory,
                                                      std::unique_ptr<Client> client, std::string xml,
                                                      std::vector<std::string> extra_arguments) {
  bool has_started = false;
  const ScopeExit kill_unless_started([&] {
    if (!has_started) {
      directory.kill_process();
      directory.start_removal();
    }
  });
  CO_ASSIGN_OR_RETURN(xml, rewrite_domain_xml(xml, config, directory, extra_arguments));
  CO_ASSIGN_OR_RETURN(const DomainDescription description, describe_domain(xml));
  if (config.external_start) {
    CO_RETURN_IF_ERROR(co_await wait_for_libvirt_process(*config.external_start, std::move(xml)));
  } else {
    CO_RETURN_IF_ERROR(co_await call_libvirt(*client, create_domain, xml));
  }
  CO_ASSIGN_OR_RETURN(auto vm,
                      co_await connect_to_domain(context, std::move(config), directory, std::move(client)));
  vm->record_error_policies(description.disks);
  CO_RETURN_IF_ERROR(co_await vm->initialize_disks());
  std::ignore = co_await stop_initial_recording(directory, vm->wait_for_process_exit());
  has_started = true;
  co_return vm;
}

// It does not call libvirt, which is waiting for its hook.
Task<Result<std::unique_ptr<DomainVm>>> admit_domain(const DriverContext& context, VmConfig config,
                                                     InstanceDirectory directory) {
  const std::optional<std::string> xml =
      co_await config.external_start->offered_definition.wait_until(get_time() + kOfferTimeout);
  if (!xml) {
    co_return make_error(ErrorCode::kFailedPrecondition, "libvirt is no longer starting the domain");
  }
  CO_ASSIGN_OR_RETURN(const bool is_bound, is_definition_bound(*xml, config.export_binding));
  if (!is_bound || config.disks.empty()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the definition does not name the exports of host {1}; repeat 'handoff vm adopt {0} "
                         "--host {1} --external'",
                         config.spec.name(), context.options.host_name);
  }
  const std::string link_path = get_start_link(config.export_binding).path;
  const auto create_link = [link_path, directory]() -> Result<> {
    unlink(link_path.c_str());
    return uring::check_system_call(symlink(directory.path.c_str(), link_path.c_str()), "create", link_path);
  };
  CO_RETURN_IF_ERROR(co_await uring::call_on_worker(create_link));
  config.set_pin({.host_name = context.options.host_name, .is_exclusive = true});
  auto started =
      co_await start_process(context, std::move(config), directory, context.create_client(), *xml, {});
  co_await uring::call_on_worker([link_path] { return unlink(link_path.c_str()); });
  CO_ASSIGN_OR_RETURN(auto vm, std::move(started));
  CO_RETURN_IF_ERROR(co_await vm->initialize_started());
  vm->start_tracking();
  co_return vm;
}

// Boots the newest definition. Its guest does not run before storage has its pin.
Task<Result<std::unique_ptr<DomainVm>>> boot_definition(const DriverContext& context, VmConfig config,
                                                        InstanceDirectory directory, Client& client) {
  const std::string& host_name = context.options.host_name;
  CO_ASSIGN_OR_RETURN(const wire::LibvirtDomain domain,
                      co_await call_libvirt(client, restore_definition, config.spec.qemu().domain(),
                                            config.inherited_pin, host_name));
  CO_ASSIGN_OR_RETURN(const wire::DomainPin pin, make_initial_pin(domain, host_name));
  CO_ASSIGN_OR_RETURN(
      auto vm, co_await start_process(context, config, directory, context.create_client(), domain.xml(), {}));
  const auto resume_guest = [&]() -> Task<Result<>> {
    CO_RETURN_IF_ERROR(co_await call_libvirt(client, bind_definition, domain.uuid(), config.disks));
    config.set_pin(pin);
    CO_RETURN_IF_ERROR(
        co_await run_with_timeout(config.wait_for_pin_commit(), kPinCommitTimeout, "the commit of the pin"));
    // Unlike QEMU's own command, this also activates the network interfaces and takes libvirt's locks.
    co_return co_await call_libvirt(client, resume_domain, domain.uuid());
  };
  if (const Result<> resumed = co_await resume_guest(); !resumed) {
    vm->set_end_cause(hypervisor::EndCause::kStopped);
    co_return Failure(resumed.error());
  }
  CO_RETURN_IF_ERROR(co_await vm->initialize_new());
  co_return vm;
}

}  // namespace

Task<Result<wire::InspectDomainResponse>> inspect_domain(const DriverContext& context,
                                                         wire::InspectDomainRequest request) {
  const auto client = context.create_client();
  wire::LibvirtDomain domain = request.recorded();
  domain.set_host_name(context.options.host_name);
  if (domain.uuid().empty()) {
    CO_ASSIGN_OR_RETURN(*domain.mutable_uuid(),
                        co_await call_libvirt(*client, find_domain_uuid, request.name()));
    CO_RETURN_IF_ERROR(co_await call_libvirt(*client, check_no_saved_state, domain.uuid()));
  }
  CO_ASSIGN_OR_RETURN(DomainState state, co_await call_libvirt(*client, read_domain, domain));
  wire::InspectDomainResponse response;
  CO_RETURN_IF_ERROR(complete_record(state, /*is_externally_managed=*/false));
  *response.mutable_spec() = std::move(state.spec);
  response.set_is_running(state.is_running);
  response.mutable_resize_blockers()->insert(state.resize_blockers.begin(), state.resize_blockers.end());
  // libvirt lists a domain as running until it has noticed the end of its QEMU.
  if (request.has_recorded() && state.is_running && state.handoff_disks.empty()) {
    response.set_is_unsupervised(
        (co_await call_libvirt(*client, find_qemu_pid, domain.uuid())).value_or(std::nullopt).has_value());
  }
  co_return response;
}

Task<Result<std::unique_ptr<DomainVm>>> connect_to_domain(const DriverContext& context, VmConfig config,
                                                          InstanceDirectory directory,
                                                          std::unique_ptr<Client> client,
                                                          bool is_reattaching) {
  auto process = std::make_unique<Process>(directory);
  CO_RETURN_IF_ERROR(process->adopt(/*is_owned=*/!config.disks.empty()));
  MonitorConnection connection;
  if (directory.has_recorded_process()) {
    connection =
        open_monitor_tunnel(context.mailbox, context.options.libvirt_uri, config.spec.qemu().domain().uuid());
  } else if (is_reattaching && !config.disks.empty()) {
    CO_ASSIGN_OR_RETURN(connection, co_await process->supervise_and_connect(
                                        context.options.supervisor_socket_path, config.run_deadline));
  } else {
    CO_ASSIGN_OR_RETURN(connection,
                        co_await connect_to_monitor(directory.get_monitor_path(), process->wait_for_exit()));
  }
  config.spec.mutable_qemu()->mutable_machine()->mutable_boot();
  config.spec.mutable_qemu()->mutable_domain()->clear_live_xml();
  co_return std::make_unique<DomainVm>(context, std::move(config), std::move(process), std::move(connection),
                                       std::move(client));
}

Task<Result<std::unique_ptr<DomainVm>>> boot_domain(const DriverContext& context, VmConfig config,
                                                    InstanceDirectory directory) {
  if (config.external_start) {
    co_return co_await admit_domain(context, std::move(config), std::move(directory));
  }
  const wire::LibvirtDomain domain = config.spec.qemu().domain();
  const std::string& host_name = context.options.host_name;
  const auto client = context.create_client();
  std::optional<pid_t> pid;
  if (domain.host_name() == host_name || config.inherited_pin.host_name == host_name) {
    CO_ASSIGN_OR_RETURN(pid, co_await call_libvirt(*client, find_independent_process, domain));
  }
  std::unique_ptr<DomainVm> vm;
  if (pid) {
    config.set_pin({.host_name = host_name, .is_exclusive = true});
    const auto record_process = [directory, pid]() -> Result<> {
      RETURN_IF_ERROR(directory.set_unsupervised(true));
      return directory.record_process(*pid);
    };
    CO_RETURN_IF_ERROR(co_await uring::call_on_worker(record_process));
    CO_RETURN_IF_ERROR(co_await call_libvirt(*client, set_marker, domain.uuid(), config.spec.name()));
    CO_ASSIGN_OR_RETURN(
        vm, co_await connect_to_domain(context, std::move(config), directory, context.create_client()));
    CO_RETURN_IF_ERROR(co_await vm->initialize_disks());
    vm->initialize_adopted({});
    vm->continue_after_adoption();
  } else if (config.spec.has_external_management()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the domain does not run, and only libvirt starts it");
  } else {
    CO_ASSIGN_OR_RETURN(vm, co_await boot_definition(context, std::move(config), directory, *client));
  }
  vm->start_tracking();
  co_return vm;
}

Task<Result<std::unique_ptr<DomainVm>>> create_incoming_domain(const DriverContext& context, VmConfig config,
                                                               InstanceDirectory directory) {
  const wire::LibvirtDomain domain = config.spec.qemu().domain();
  CO_ASSIGN_OR_RETURN(const wire::DomainPin pin, make_initial_pin(domain, context.options.host_name));
  config.set_pin(pin);
  auto client = context.create_client();
  if (config.external_start) {
    std::string xml = co_await config.external_start->offered_definition.wait();
    CO_RETURN_IF_ERROR(co_await call_libvirt(*client, replace_stale_definition, domain));
    CO_ASSIGN_OR_RETURN(auto vm, co_await start_process(context, std::move(config), directory,
                                                        std::move(client), std::move(xml), {}));
    CO_RETURN_IF_ERROR(co_await vm->initialize_destination());
    co_return vm;
  }
  const auto prepare_host = [](Session& session, const wire::LibvirtDomain& incoming) -> Result<> {
    RETURN_IF_ERROR(check_variable_store_is_unused(session, incoming));
    RETURN_IF_ERROR(replace_stale_definition(session, incoming));
    // QEMU migrates the contents. An existing file may be the one that the source uses.
    return access(incoming.nvram_path().c_str(), F_OK) == 0 ? Result<>() : write_variable_store(incoming);
  };
  CO_RETURN_IF_ERROR(co_await call_libvirt(*client, prepare_host, domain));
  std::vector<std::string> arguments{"-incoming", "defer"};
  CO_ASSIGN_OR_RETURN(auto vm,
                      co_await start_process(context, std::move(config), directory, std::move(client),
                                             domain.live_xml(), std::move(arguments)));
  CO_RETURN_IF_ERROR(co_await vm->initialize_destination());
  vm->request_definition();
  co_return vm;
}

Task<Result<std::unique_ptr<DomainVm>>> reattach_domain(const DriverContext& context, VmConfig config,
                                                        DetachedState state) {
  const InstanceDirectory directory{state.instance_directory()};
  if (const auto process = directory.find_process();
      !process && process.error().code == ErrorCode::kNotFound) {
    // The domain may still run. boot_domain then takes it over, as after a crash of the daemon.
    if (config.disks.empty() && !directory.is_unsupervised()) {
      co_return make_error(ErrorCode::kNotFound, "the domain's files in {} were removed", directory.path);
    }
    // Only libvirt knows whether the guest has crashed or was stopped. Without a descriptor, commands fail.
    auto vm = std::make_unique<DomainVm>(
        context, std::move(config), std::make_unique<Process>(directory),
        uring::ConnectedSocket{std::make_shared<uring::Descriptor>(-1), "QEMU"}, context.create_client());
    vm->start_tracking();
    co_return vm;
  }
  CO_ASSIGN_OR_RETURN(auto vm, co_await connect_to_domain(context, std::move(config), directory,
                                                          context.create_client(), /*is_reattaching=*/true));
  CO_RETURN_IF_ERROR(vm->initialize_disks_now());
  vm->inherit_error_policies(state);
  vm->initialize_adopted(state);
  if (state.needs_definition()) {
    vm->request_definition();
  }
  vm->start_tracking(state.is_paused_for_restart());
  co_return vm;
}

}  // namespace handoff::qemu
