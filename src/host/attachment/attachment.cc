#include "host/attachment/attachment.h"

#include "base/common/log.h"
#include "base/common/names.h"
#include "host/nbd/uri.h"
#include "protocol/layers.h"

namespace handoff::attachment {

using hypervisor::Hypervisor;
using hypervisor::VmConfig;

Attachment::Attachment(const Environment& environment, const wire::GroupLayout& layout,
                       AttachmentId attachment_id)
    : environment_(environment),
      attachment_id_(attachment_id),
      access_(std::make_shared<DiskSet>(environment, layout)) {
  observe_storage_lease();
  update_exports();
}

std::vector<hypervisor::DiskAttachment> Attachment::list_exports(const wire::GroupLayout& layout) const {
  std::vector<hypervisor::DiskAttachment> exports;
  for (const wire::DiskLayout& disk : layout.disks()) {
    // A name must not change when another disk is removed.
    const size_t disk_index = layout.has_hot_plug() ? 0 : exports.size();
    exports.push_back(
        {.disk_name = disk.name(),
         .volume_id = VolumeId(wire::get_disk_id(disk)),
         .size = disk.overlay().size(),
         .base_size = disk.base().size(),
         .socket_path = environment_.socket_path,
         .export_name = hypervisor::format_export_name(disk.name(), disk_index, attachment_id_)});
  }
  return exports;
}

void Attachment::update_exports() {
  const wire::GroupLayout layout = get_ownership().get_layout();
  // libvirt shows the exports of an adopted domain, and would start a copy of its XML on them.
  const bool is_exclusive = layout.has_hot_plug();
  exports_ = list_exports(layout);
  auto removed_devices = std::exchange(devices_, {});
  for (size_t disk_index = 0; disk_index < exports_.size(); ++disk_index) {
    const std::string& name = exports_[disk_index].export_name;
    if (auto node = removed_devices.extract(name)) {
      node.mapped().for_hypervisor->set_disk_index(disk_index);
      node.mapped().for_other_clients->set_disk_index(disk_index);
      devices_.insert(std::move(node));
    } else {
      const auto account =
          std::make_shared<DiskAccount>(*environment_.traffic_meter, GroupId(layout.group_id()),
                                        get_disk_name(disk_index).substr(0, kMaxNameLength));
      devices_[name] = {.account = account,
                        .for_hypervisor = std::make_shared<ExportedDisk>(access_, disk_index,
                                                                         ClientKind::kHypervisor, account),
                        .for_other_clients =
                            std::make_shared<ExportedDisk>(access_, disk_index, ClientKind::kOther, account)};
      const Result<> added =
          environment_.nbd_server.add_export(name, devices_[name].for_other_clients, is_exclusive);
      HANDOFF_CHECK(added, "{}", added.error().message);
    }
  }
  for (const auto& [name, device] : removed_devices) {
    environment_.nbd_server.remove_export(name);
  }
  apply_rate_limits(layout);
}

// Precondition: `layout` has the disks of exports_.
void Attachment::apply_rate_limits(const wire::GroupLayout& layout) {
  for (size_t index = 0; const wire::DiskLayout& disk : layout.disks()) {
    if (devices_.at(exports_[index++].export_name).account->limiter.set_limits(disk.limits())) {
      access_.release_limited_replies();
    }
  }
}

void Attachment::update_layout(const wire::GroupLayout& layout) {
  get_ownership().update_layout(layout);
  if (std::ranges::any_of(layout.disks(), &wire::DiskLayout::has_limits)) {
    apply_rate_limits(get_ownership().get_layout());
  }
}

void Attachment::clear_burst_credit() {
  for (const auto& [name, devices] : devices_) {
    devices.account->limiter.clear_burst_credit();
  }
}

void Attachment::register_hypervisor() {
  for (const auto& [name, devices] : devices_) {
    environment_.nbd_server.set_hypervisor(name, vm_->get_process_id(), devices.for_hypervisor);
  }
}

Result<> Attachment::check_removed_disks_are_unused(const wire::GroupLayout& layout) const {
  const wire::GroupLayout current = get_ownership().get_layout();
  for (int index = 0; index < current.disks_size(); ++index) {
    const auto is_same_disk = [&](const wire::DiskLayout& next) {
      return wire::has_overlay_of(next, current.disks(index));
    };
    const hypervisor::DiskAttachment& disk = exports_[index];
    if (std::ranges::none_of(layout.disks(), is_same_disk) &&
        environment_.nbd_server.has_connections(disk.export_name)) {
      return make_error(ErrorCode::kFailedPrecondition, "disk {} still has a connection", disk.disk_name);
    }
  }
  return {};
}

Result<ownership::RestartState> Attachment::restore_disks() {
  const wire::GroupLayout layout = get_ownership().get_layout();
  ASSIGN_OR_RETURN(cache::RecoveredGroup recovered, claim_recovered_group(environment_.cache_shard, layout));
  access_.replace_disks(std::make_shared<DiskSet>(environment_, layout, std::move(recovered)));
  observe_storage_lease();
  return get_ownership().get_restart_state().value();
}

void Attachment::replace_disks(std::shared_ptr<DiskSet> disks, Epoch promised_epoch) {
  disks->get_ownership().set_pin(get_ownership().get_pin());
  disks->inherit_state(get_disks(), promised_epoch);
  const std::shared_ptr<DiskSet> previous_disks = access_.replace_disks(std::move(disks));
  layout_observer_();
  get_disks().take_clean_blocks(*previous_disks);
  observe_storage_lease();
  update_exports();
  if (vm_) {
    register_hypervisor();
  }
}

Attachment::~Attachment() {
  destroy_vm();
  remove_exports();
}

std::vector<std::string> Attachment::get_nbd_uris() const {
  std::vector<std::string> uris;
  uris.reserve(exports_.size());
  for (const hypervisor::DiskAttachment& disk : exports_) {
    uris.push_back(nbd::format_uri({disk.export_name, disk.socket_path}));
  }
  return uris;
}

wire::OpenGroupRequest Attachment::get_definition() const {
  wire::OpenGroupRequest definition;
  *definition.mutable_layout() = get_ownership().get_layout();
  if (vm_spec_) {
    *definition.mutable_vm() = *vm_spec_;
  }
  return definition;
}

void Attachment::add_vm_status(wire::GroupStatus& status) const {
  if (!vm_) {
    return;
  }
  vm_->add_condition(status);
  if (!vm_spec_->has_qemu()) {
    return;
  }
  status.set_domain_digest(vm_spec_->qemu().domain().digest());
  *status.mutable_machine() = vm_spec_->qemu().machine();
  if (status.is_vm_running() && run_lease_.has_expired()) {
    status.set_vm_condition(wire::VM_CONDITION_PAUSED);
    status.set_vm_reason(
        "the supervisor stopped the guest, because its host reached neither storage nor a controller; it "
        "continues when the host regains the disks");
  }
}

size_t Attachment::count_unconnected_disks() const {
  return std::ranges::count_if(exports_, [this](const auto& disk) {
    return !environment_.nbd_server.has_connections(disk.export_name);
  });
}

void Attachment::release_handed_off_vm() {
  if (std::optional<Task<>> delay = vm_->delay_destruction()) {
    environment_.cleanup_tasks.spawn(
        [vm = std::move(vm_), task = std::move(*delay)]() mutable -> Task<> { co_await task; });
  }
  destroy_vm();
}

void Attachment::reset_to_incoming() {
  access_.replace_disks(std::make_shared<DiskSet>(environment_, get_ownership().get_layout()));
  access_.set_mode(AccessMode::kIncoming);
  observe_storage_lease();
}

void Attachment::observe_storage_lease() {
  get_ownership().set_lease_observer(std::bind_front(&RunLease::record_storage_lease, &run_lease_));
}

void Attachment::remove_exports() {
  for (const hypervisor::DiskAttachment& disk : exports_) {
    environment_.nbd_server.remove_export(disk.export_name);
  }
}

// The guest's queue may have grown since the admission, so no estimate bounds its duration. The writes in
// flight have entered the cache already, and the hypervisor's final flush must succeed.
Task<> Attachment::reject_slow_requests(TimePoint max_end_time, Duration saved_request_duration) {
  // Each served request extends the service by the time that it saved, so the service continues only while it
  // is faster than the rejection.
  constexpr Duration kMinServiceDuration = 20ms;
  uint64_t max_write_size = kMaxServedWriteSize;
  // A write enters the cache at once, and costs its time in the final flush.
  if (const double rate = get_disks().get_writeback_status().flush_bytes_per_second; rate > 0) {
    max_write_size =
        std::clamp<double>(rate * to_seconds(saved_request_duration), kSectorSize, max_write_size);
  }
  for (const hypervisor::DiskAttachment& disk : exports_) {
    devices_.at(disk.export_name).for_hypervisor->set_size_limit_exemption(!can_fail_requests(disk));
  }
  access_.set_size_limits({.max_read_size = kSavedRequestSize, .max_write_size = max_write_size});
  const TimePoint min_end_time = get_time() + kMinServiceDuration;
  const uint64_t initial_request_count = access_.get_served_request_count();
  for (TimePoint end_time = std::min(min_end_time, max_end_time); get_time() < end_time;) {
    co_await sleep_until(end_time);
    const auto served_count =
        static_cast<int64_t>(access_.get_served_request_count() - initial_request_count);
    end_time = std::min(min_end_time + served_count * saved_request_duration, max_end_time);
  }
  access_.set_size_limits({.max_read_size = 0, .max_write_size = 0});
  fail_requests(RequestKind::kRead);
}

void Attachment::interrupt_requests() {
  fail_requests(RequestKind::kWrite);
  fail_requests(RequestKind::kRead);
}

bool Attachment::can_fail_requests(const hypervisor::DiskAttachment& disk) const {
  return !vm_ || vm_->can_fail_requests(disk.disk_name);
}

void Attachment::fail_requests(RequestKind kind) {
  for (const hypervisor::DiskAttachment& disk : exports_) {
    if (!can_fail_requests(disk)) {
      continue;
    }
    environment_.nbd_server.fail_hypervisor_requests(
        disk.export_name, kind == RequestKind::kRead ? nbd::RequestKind::kRead : nbd::RequestKind::kWrite,
        make_interruption_error());
  }
}

template <typename Factory>
Task<Result<>> Attachment::create_vm(wire::VmSpec spec, Factory create) {
  CO_RETURN_IF_ERROR(validate_name("VM", spec.name()));
  const auto driver = environment_.hypervisors.find(spec.driver_case());
  if (driver == environment_.hypervisors.end()) {
    co_return make_error(ErrorCode::kInvalidArgument, "this host has no driver for the VM: vm={}",
                         spec.name());
  }
  vm_spec_ = spec;
  nbd::Server* const server = &environment_.nbd_server;
  VmConfig config{.spec = std::move(spec),
                  .disks = exports_,
                  .epoch = get_ownership().get_epoch(),
                  .interrupt_requests = [this] { interrupt_requests(); },
                  .run_deadline = run_lease_.get_deadline(),
                  .publish_spec = [this](const wire::VmSpec& changed) { vm_spec_ = changed; },
                  .has_used_connection = std::bind_front(&nbd::Server::has_used_connection, server),
                  .set_write_through = std::bind_front(&AccessControl::set_write_through, &access_),
                  .close_connections = std::bind_front(&nbd::Server::close_connections, server),
                  .refuse_connections = std::bind_front(&nbd::Server::refuse_connections, server),
                  .inherited_pin = get_ownership().get_pin(),
                  .set_pin = [this](wire::DomainPin pin) { get_ownership().set_pin(std::move(pin)); },
                  .wait_for_pin_commit = [this] { return get_ownership().wait_for_pin_commit(); },
                  .interrupt_writes = [this] { fail_requests(RequestKind::kWrite); },
                  .suspend_rate_limits = std::bind_front(&AccessControl::suspend_rate_limits, &access_),
                  .export_binding = {environment_.socket_path, attachment_id_}};
  CO_ASSIGN_OR_RETURN(vm_, co_await create(*driver->second, std::move(config)));
  vm_->complete_spec(*vm_spec_);
  register_hypervisor();
  co_return {};
}

Task<Result<>> Attachment::resize_guest_disk(std::string disk_name) {
  const auto disk = std::ranges::find(exports_, disk_name, &hypervisor::DiskAttachment::disk_name);
  if (disk == exports_.end()) {
    co_return make_error(ErrorCode::kNotFound, "the group has no disk {}", quote_text(disk_name));
  }
  // The hypervisor stops the guest's requests, and waits for those that are queued.
  const auto suspension = access_.suspend_rate_limits();
  co_return co_await vm_->resize_disk(*disk);
}

Task<Result<>> Attachment::boot_vm(wire::VmSpec spec,
                                   std::optional<hypervisor::ExternalStart> external_start) {
  is_first_resume_expected_ = true;
  return create_vm(std::move(spec), [start = std::move(external_start)](Hypervisor& driver, VmConfig config) {
    config.external_start = start;
    return driver.boot_vm(std::move(config));
  });
}

Task<Result<>> Attachment::create_incoming_vm(wire::VmSpec spec,
                                              std::optional<hypervisor::ExternalStart> external_start) {
  run_lease_.begin_incoming();
  return create_vm(std::move(spec), [start = std::move(external_start)](Hypervisor& driver, VmConfig config) {
    config.external_start = start;
    return driver.create_incoming_vm(std::move(config));
  });
}

Task<Result<>> Attachment::adopt_vm(wire::VmSpec spec, std::string detached_state) {
  return create_vm(std::move(spec), [detached_state](Hypervisor& driver, VmConfig config) {
    return driver.adopt_vm(std::move(config), detached_state);
  });
}

}  // namespace handoff::attachment
