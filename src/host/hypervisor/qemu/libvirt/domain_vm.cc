#include "host/hypervisor/qemu/libvirt/domain_vm.h"

#include <fmt/ranges.h>

#include "base/common/log.h"
#include "base/common/names.h"
#include "base/common/scope_exit.h"
#include "base/io/backoff.h"
#include "base/io/race.h"
#include "base/process/blocking_call.h"
#include "host/hypervisor/qemu/libvirt/domain_network.h"
#include "host/hypervisor/qemu/libvirt/domain_record.h"

namespace handoff::qemu {
namespace {

using hypervisor::DiskAttachment;

// libvirt has no event for most changes, and none for the variable store.
constexpr Duration kRefreshInterval = 1s;
constexpr Duration kMinJobPollInterval = 2ms;
constexpr Duration kMaxJobPollInterval = 100ms;
// A failed libvirtd delays the restart of a crashed guest by this much.
constexpr Duration kExitReasonTimeout = 5s;
// libvirt kills a QEMU that has not exited by then.
constexpr Duration kTerminationTimeout = 15s;

Result<> prepare_files(const std::optional<QemuUser>& user, const InstanceDirectory& directory,
                       const std::vector<DiskAttachment>& disks) {
  RETURN_IF_ERROR(share_disks(user, disks));
  return directory.set_unsupervised(disks.empty());
}

// Joins LibvirtDomain.xml and live_xml, without the state that the guest changes by itself.
Result<std::string> join_hardware(const std::string& xml, const std::string& live_xml) {
  ASSIGN_OR_RETURN(const std::string live_hardware, omit_guest_state(live_xml));
  return xml + live_hardware;
}

Result<std::string> read_hardware(Session& session, const std::string& uuid) {
  ASSIGN_OR_RETURN(const std::string xml, read_definition_xml(session, uuid));
  ASSIGN_OR_RETURN(const std::string live_xml, read_migratable_xml(session, uuid));
  return join_hardware(xml, live_xml);
}

Failure make_change_error() {
  return make_error(ErrorCode::kFailedPrecondition, "the domain was changed during the migration");
}

}  // namespace

DomainVm::DomainVm(const DriverContext& context, hypervisor::VmConfig config,
                   std::unique_ptr<Process> process, MonitorConnection monitor_connection,
                   std::unique_ptr<Client> client)
    : QemuVm(context.runtime, std::move(config), std::move(process), std::move(monitor_connection)),
      context_(context),
      uuid_(get_config().spec.qemu().domain().uuid()),
      client_(std::move(client)) {
  exit_watch_.spawn(watch_exit());
}

DomainVm::~DomainVm() {
  const InstanceDirectory& directory = get_process().get_directory();
  if (is_detached_) {
    return;
  }
  if (is_supervised_ || (end_cause_ && !is_released_)) {
    get_process().kill();
    directory.start_removal();
  } else {
    directory.start_removal_of_unneeded_files();
  }
  // In an external migration, libvirt's client decides about the definition.
  const bool has_left = end_cause_ == hypervisor::EndCause::kHandedOff && !is_migrating_externally();
  if (has_left) {
    client_->enqueue([uuid = uuid_](Session& session) { std::ignore = undefine_domain(session, uuid); });
  }
  const std::string& store_path = get_config().spec.qemu().domain().nvram_path();
  if (!store_path.empty() && (has_left || (is_incoming() && !get_config().external_start))) {
    client_->enqueue([uuid = uuid_, store_path](Session& session) {
      std::ignore = remove_abandoned_variable_store(session, uuid, store_path);
    });
  }
}

Task<Result<>> DomainVm::initialize_destination() {
  CO_RETURN_IF_ERROR(co_await initialize_incoming());
  // A client of libvirt may have chosen other bridges for this host.
  CO_ASSIGN_OR_RETURN(get_guest_network(),
                      co_await find_domain_network(context_.links, get_monitor(), get_process_id(),
                                                   *get_config().spec.mutable_qemu(), {}));
  co_return get_guest_network().check_lasting_faults();
}

void DomainVm::start_tracking(bool is_paused_for_restart) {
  is_paused_for_reconnection_ = is_paused_for_restart;
  tracking_.spawn(restore_connections());
  tracking_.spawn([this]() -> Task<> {
    for (std::string logged_error; !exit_.is_ready();) {
      const uint64_t change_count = started_change_count_;
      const Result<> result = co_await refresh_state();
      if (!result && std::exchange(logged_error, result.error().message) != result.error().message) {
        log_warning("cannot read a domain: vm={} error={:?}", get_config().spec.name(), logged_error);
      }
      if (change_count == started_change_count_) {
        co_await change_started_.wait_until(get_time() + kRefreshInterval);
      }
    }
  });
}

Task<Result<>> DomainVm::refresh_state() {
  wire::VmSpec& spec = get_config().spec;
  wire::LibvirtDomain previous = spec.qemu().domain();
  if (needs_definition_) {
    CO_RETURN_IF_ERROR(co_await call_libvirt(*client_, define_domain, previous.xml()));
    needs_definition_ = false;
  }
  CO_RETURN_IF_ERROR(co_await update_binding());
  previous.set_host_name(context_.options.host_name);
  uint64_t ended_change_count = observed_change_count_;
  if (const uint64_t change_count = started_change_count_; change_count != ended_change_count) {
    CO_ASSIGN_OR_RETURN(const bool is_changing, co_await call_libvirt(*client_, has_snapshot_job, uuid_));
    ended_change_count = is_changing ? ended_change_count : change_count;
  }
  CO_ASSIGN_OR_RETURN(DomainState state, co_await call_libvirt(*client_, read_domain, previous));
  CO_RETURN_IF_ERROR(co_await hidden_images_.update_blockers(get_monitor(), state));
  observed_change_count_ = std::max(observed_change_count_, ended_change_count);
  CO_RETURN_IF_ERROR(complete_record(state, spec.has_external_management()));
  if (ended_change_count == started_change_count_) {
    const wire::LibvirtDomain& domain = state.spec.qemu().domain();
    get_config().set_pin({.host_name = context_.options.host_name,
                          .is_exclusive = !domain.blockers().empty(),
                          .disk_digest = domain.disk_digest()});
  } else if (observed_change_count_ != started_change_count_) {
    get_config().set_pin({.host_name = context_.options.host_name, .is_exclusive = true});
  }
  handoff_disks_ = std::move(state.handoff_disks);
  record_error_policies(handoff_disks_);
  refresh_disk_devices();
  if (spec.has_external_management()) {
    state.spec.mutable_qemu()->clear_network_devices();
  }
  co_await refresh_network(*state.spec.mutable_qemu());
  update_digest(state.spec);
  *spec.mutable_qemu()->mutable_network_devices() = state.spec.qemu().network_devices();
  spec.set_vcpu_count(state.spec.vcpu_count());
  spec.set_memory_bytes(state.spec.memory_bytes());
  *spec.mutable_qemu()->mutable_machine() = state.spec.qemu().machine();
  *spec.mutable_qemu()->mutable_domain() = state.spec.qemu().domain();
  get_config().publish_spec(spec);
  co_return co_await compare_with_destination();
}

Task<Result<>> DomainVm::compare_with_destination() {
  if (const std::optional<Departure> departure = departure_; departure && !departure->hardware.empty()) {
    CO_ASSIGN_OR_RETURN(const std::string hardware, co_await call_libvirt(*client_, read_hardware, uuid_));
    // An abort may interrupt the requests of a change that has not ended.
    if (observed_change_count_ == started_change_count_ &&
        (departure->has_image_change || hardware != departure->hardware)) {
      departure->changed.set_value(true);
    }
  }
  co_return {};
}

Task<Result<>> DomainVm::update_binding() {
  const hypervisor::VmConfig& config = get_config();
  if (!config.spec.has_external_management()) {
    co_return co_await call_libvirt(*client_, bind_definition, uuid_,
                                    has_guest_exited_ ? std::vector<DiskAttachment>() : config.disks);
  }
  // The manager may already be replacing the definition.
  if (has_guest_exited_) {
    co_return {};
  }
  co_return co_await call_libvirt(*client_, bind_managed_definition, uuid_, config.spec.name(),
                                  config.export_binding);
}

void DomainVm::handle_next_start() {
  if (has_guest_exited_) {
    exit_.set_value({.is_guest_shutdown = true, .reason = "libvirt is starting the domain again"});
  }
}

// Gives `reported` the requirements of its network devices.
Task<> DomainVm::refresh_network(wire::QemuSpec& reported) {
  copy_bridge_requirements(get_config().spec.qemu(), reported);
  std::vector<std::string> bridge_names;
  std::ranges::transform(reported.network_devices(), std::back_inserter(bridge_names),
                         &wire::NetworkDevice::bridge);
  // A fault may only mean that a client of libvirt has replaced a device.
  if (has_guest_exited_ || (bridge_names == get_guest_network().list_bridge_names() && check_network())) {
    co_return;
  }
  Result<GuestNetwork> network = co_await find_domain_network(context_.links, get_monitor(), get_process_id(),
                                                              reported, std::move(bridge_names));
  if (network) {
    get_guest_network() = std::move(*network);
  } else {
    log_debug("cannot check the guest's network: vm={} error={:?}", get_config().spec.name(),
              network.error().message);
  }
}

void DomainVm::refresh_disk_devices() {
  const std::vector<DiskAttachment>& disks = get_config().disks;
  std::map<std::string, size_t> disk_indexes;
  for (const DomainDisk& device : handoff_disks_) {
    disk_indexes[device.device_id] =
        std::ranges::find(disks, device.list_handoff_disks().front(), &DiskAttachment::disk_name) -
        disks.begin();
  }
  set_disk_devices(std::move(disk_indexes));
}

Task<hypervisor::RequestQueue> DomainVm::query_request_queue() {
  hypervisor::RequestQueue queue = co_await QemuVm::query_request_queue();
  queue.can_be_saved &= can_repeat_requests();
  co_return queue;
}

// The destination's libvirt does not know that the guest comes from another host, and this one does not know
// that it leaves, so their own checks for a migration do not apply.
Task<Result<>> DomainVm::prepare_handoff(wire::VmSpec& spec) {
  CO_ASSIGN_OR_RETURN(auto active_nodes, co_await list_active_nodes());
  departure_ = {.active_nodes = std::move(active_nodes)};
  CO_RETURN_IF_ERROR(co_await refresh_state());
  spec = get_config().spec;
  wire::LibvirtDomain& domain = *spec.mutable_qemu()->mutable_domain();
  if (!domain.blockers().empty()) {
    co_return make_error(ErrorCode::kLimitExceeded, "the domain cannot leave its host: {}",
                         fmt::to_string(fmt::join(domain.blockers(), "; ")));
  }
  CO_RETURN_IF_ERROR(co_await check_no_block_job());
  departure_->has_image_change |= observed_change_count_ != started_change_count_;
  CO_RETURN_IF_ERROR(co_await reconnect_idle_disks());
  CO_RETURN_IF_ERROR(co_await QemuVm::prepare_handoff(spec));
  CO_ASSIGN_OR_RETURN(*domain.mutable_live_xml(),
                      co_await call_libvirt(*client_, read_migratable_xml, uuid_));
  CO_ASSIGN_OR_RETURN(departure_->hardware, join_hardware(domain.xml(), domain.live_xml()));
  co_return co_await add_write_cache_modes(*domain.mutable_live_xml());
}

Task<Result<>> DomainVm::check_no_block_job() {
  CO_ASSIGN_OR_RETURN(const Json jobs, co_await get_monitor().execute_command("query-jobs"));
  if (!get_array(jobs).empty()) {
    co_return make_error(ErrorCode::kLimitExceeded, "the domain has an active block job: id={}",
                         get_string(jobs, "/0/id"));
  }
  co_return {};
}

// QEMU crashes if a block job writes after the final pass, which cannot be prevented once the guest has
// stopped.
Result<> DomainVm::pin_until_change_ends() {
  if (departure_ && departure_->stop_time.is_ready()) {
    return make_error(ErrorCode::kFailedPrecondition, "vm {} is paused for a migration",
                      get_config().spec.name());
  }
  record_change_start();
  if (needs_definition_) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "the definition of vm {} would miss the change, because it has not yet arrived; repeat the command",
        get_config().spec.name());
  }
  return {};
}

void DomainVm::record_change_start() {
  ++started_change_count_;
  get_config().set_pin({.host_name = context_.options.host_name, .is_exclusive = true});
  change_started_.notify_all();
  if (departure_) {
    departure_->has_image_change = true;
  }
}

// query-block would read the bitmap directory of a qcow2 image, and a release holds the disks' requests.
Task<Result<std::map<std::string, std::string>>> DomainVm::list_active_nodes() {
  CO_ASSIGN_OR_RETURN(const Json blocks, co_await get_monitor().execute_command("query-blockstats"));
  std::map<std::string, std::string> nodes;
  for (const Json& block : get_array(blocks)) {
    nodes[get_string(block, "/qdev")] = get_string(block, "/node-name");
  }
  co_return nodes;
}

Task<Result<>> DomainVm::precopy_memory(hypervisor::PrecopyOptions options) {
  options.check_final_pass = [this] {
    return departure_->has_image_change ? make_change_error() : Result<>();
  };
  return QemuVm::precopy_memory(std::move(options));
}

// In an external migration, libvirt's job excludes changes, and libvirt sends the definition.
Task<Result<std::string>> DomainVm::stop_for_switchover(Future<TimePoint> stop_time) {
  if (is_migrating_externally()) {
    return QemuVm::stop_for_switchover(std::move(stop_time));
  }
  departure_->stop_time = stop_time;
  const auto fail_on_change = [](Future<bool> changed) -> Task<Result<std::string>> {
    co_await changed.wait();
    co_return make_change_error();
  };
  return race_tasks(fail_on_change(departure_->changed), QemuVm::stop_for_switchover(std::move(stop_time)));
}

Task<Result<>> DomainVm::send_final_memory() {
  if (!is_migrating_externally()) {
    // The guest has stopped, so no later change can receive its writes.
    CO_ASSIGN_OR_RETURN(const auto nodes, co_await list_active_nodes());
    CO_RETURN_IF_ERROR(co_await compare_with_destination());
    if (nodes != departure_->active_nodes || departure_->has_image_change || departure_->changed.is_ready()) {
      co_return make_change_error();
    }
  }
  co_return co_await QemuVm::send_final_memory();
}

Task<Result<>> DomainVm::resume() {
  const ScopeExit end_departure([this] { departure_.reset(); });
  if (const Result<> resumed = co_await QemuVm::resume(); !resumed) {
    // The caller would take the failure for a crash, although libvirt may have stopped the domain on request.
    if (has_guest_exited_ || resumed.error().code == ErrorCode::kUnavailable) {
      co_await exit_.wait_until(get_time() + kTerminationTimeout + kExitReasonTimeout);
    }
    co_return resumed;
  }
  if (tracking_.empty()) {
    start_tracking();
  }
  co_return {};
}

Task<> DomainVm::wait_for_incoming_job() {
  for (Backoff backoff(kMinJobPollInterval, kMaxJobPollInterval);
       !has_guest_exited_ && (co_await call_libvirt(*client_, has_incoming_job, uuid_)).value_or(true);) {
    co_await backoff.wait_for_retry();
  }
}

// `virsh destroy` stops the VM, whereas a crash restarts it.
Task<> DomainVm::watch_exit() {
  hypervisor::VmExit exit = co_await QemuVm::wait_for_exit();
  // The definition still names the exports, and a QEMU that libvirt starts by itself would be unsupervised.
  has_guest_exited_ = true;
  for (const DiskAttachment& disk : get_config().disks) {
    get_config().refuse_connections(disk.export_name);
  }
  if (!tracking_.empty()) {
    const auto is_requested = co_await run_with_timeout(call_libvirt(*client_, wait_until_inactive, uuid_),
                                                        kExitReasonTimeout, "reading the exit reason");
    if (is_requested) {
      std::ignore = co_await refresh_state();
    }
    if (is_requested.value_or(false) && !exit.is_guest_shutdown) {
      exit = {.is_guest_shutdown = true, .reason = "libvirt stopped the domain"};
    }
  }
  exit_.set_value(std::move(exit));
}

Task<Result<std::string>> DomainVm::read_console(uint64_t /*offset*/) {
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "libvirt has the console of an adopted domain; use 'virsh console {}'",
                       get_config().spec.name());
}

Task<Result<>> DomainVm::set_disks(std::vector<DiskAttachment> disks) {
  CO_RETURN_IF_ERROR(co_await uring::call_on_worker(
      std::bind_front(prepare_files, context_.user, get_process().get_directory(), disks)));
  // While this connection is open, the supervisor runs, and the next one needs no write to the file system.
  uring::SharedDescriptor connection;
  if (!is_supervised_ && !disks.empty()) {
    CO_ASSIGN_OR_RETURN(
        connection, co_await supervisor::connect_to_supervisor({context_.options.supervisor_socket_path}));
  }
  get_config().disks = std::move(disks);
  CO_RETURN_IF_ERROR(update_supervision());
  notify_state_observer();
  co_return {};
}

Result<> DomainVm::initialize_disks_now() {
  RETURN_IF_ERROR(prepare_files(context_.user, get_process().get_directory(), get_config().disks));
  return update_supervision();
}

Result<> DomainVm::update_supervision() {
  const bool needs_supervision = !get_config().disks.empty();
  if (get_process_id() != 0 && !exit_.is_ready() && is_supervised_ != needs_supervision) {
    RETURN_IF_ERROR(needs_supervision ? get_process().supervise_now(context_.options.supervisor_socket_path,
                                                                    get_config().run_deadline)
                                      : get_process().release());
    is_supervised_ = needs_supervision;
  }
  return {};
}

Task<Result<wire::ChangeDomainResponse>> DomainVm::change_domain(wire::ChangeDomainRequest request) {
  wire::ChangeDomainResponse response;
  if (request.release()) {
    CO_RETURN_IF_ERROR(co_await release_domain());
    co_return response;
  }
  // A definition that is still missing would not get the change.
  CO_RETURN_IF_ERROR(co_await refresh_state());
  if (request.has_attach_disk()) {
    const auto disk =
        std::ranges::find(get_config().disks, request.attach_disk(), &DiskAttachment::disk_name);
    if (disk == get_config().disks.end()) {
      co_return make_error(ErrorCode::kNotFound, "the VM has no disk {}", quote_text(request.attach_disk()));
    }
    response.set_disk_xml(make_disk_xml(*disk, request.target()));
    if (!request.target().empty()) {
      CO_RETURN_IF_ERROR(co_await call_libvirt(*client_, plug_disk, uuid_, *disk, request.target()));
    }
  } else {
    CO_RETURN_IF_ERROR(validate_name("disk", request.detach_disk()));
    CO_RETURN_IF_ERROR(co_await call_libvirt(*client_, unplug_disk, uuid_, request.detach_disk()));
  }
  CO_RETURN_IF_ERROR(co_await refresh_state());
  co_return response;
}

Task<Result<>> DomainVm::release_domain() {
  if (is_supervised_) {
    co_return make_error(ErrorCode::kFailedPrecondition, "the domain still has a handoff disk");
  }
  if (!exit_.is_ready()) {
    CO_RETURN_IF_ERROR(co_await call_libvirt(*client_, set_marker, uuid_, std::string()));
  }
  is_released_ = true;
  exit_.set_value({.is_guest_shutdown = true, .reason = "the domain was released"});
  co_return {};
}

std::optional<Task<>> DomainVm::delay_destruction() {
  tracking_.cancel_all();
  exit_watch_.cancel_all();
  return QemuVm::delay_destruction();
}

Result<std::string> DomainVm::detach() {
  ASSIGN_OR_RETURN(std::string state, QemuVm::detach());
  is_detached_ = true;
  tracking_.cancel_all();
  return state;
}

// A guest that has not been paused for it would see its requests fail, and may then damage its data.
std::string DomainVm::save_state() const {
  return can_retry_requests_ || is_detach_prepared_ || is_paused_for_reconnection_ ? QemuVm::save_state()
                                                                                   : "";
}

DetachedState DomainVm::make_detached_state() const {
  DetachedState state = QemuVm::make_detached_state();
  state.set_is_paused_for_restart(is_paused_for_reconnection_);
  state.set_needs_definition(needs_definition_);
  state.set_reports_disk_errors(!can_retry_requests_);
  if (is_supervised_) {
    *state.mutable_supervised_process() = get_process().make_record();
  }
  return state;
}

}  // namespace handoff::qemu
