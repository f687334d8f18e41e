#include "attachment/attachment.h"

#include "attachment/exported_disk.h"
#include "common/log.h"
#include "common/names.h"
#include "nbd/uri.h"

namespace handoff::attachment {

using hypervisor::Hypervisor;
using hypervisor::VmConfig;

Attachment::Attachment(const Environment& environment, const wire::GroupLayout& layout,
                       uint64_t attachment_id)
    : environment_(environment),
      attachment_id_(attachment_id),
      access_(std::make_shared<DiskSet>(environment, layout)) {
  observe_storage_lease();
  for (const wire::DiskLayout& disk : layout.disks()) {
    const size_t disk_index = exports_.size();
    exports_.push_back({.disk_name = disk.name(),
                        .volume_id = disk.overlay().volume_id(),
                        .size = disk.overlay().size(),
                        .base_size = disk.base().size(),
                        .socket_path = environment.socket_path,
                        .export_name = fmt::format("{}.{}.{:016x}", disk.name().substr(0, kMaxNameLength),
                                                   disk_index, attachment_id)});
    const Result<> added = environment.nbd_server.add_export(
        exports_.back().export_name, std::make_shared<ExportedDisk>(access_, disk_index, ClientKind::kOther));
    HANDOFF_CHECK(added, "{}", added.error().message);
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

void Attachment::fail_requests(RequestKind kind) {
  for (const hypervisor::DiskAttachment& disk : exports_) {
    environment_.nbd_server.fail_hypervisor_requests(
        disk.export_name, kind == RequestKind::kRead ? nbd::RequestKind::kRead : nbd::RequestKind::kWrite,
        make_interruption_error(kind));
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
  CO_ASSIGN_OR_RETURN(vm_,
                      co_await create(*driver->second,
                                      VmConfig{std::move(spec), exports_, get_ownership().get_epoch(),
                                               [this] { interrupt_requests(); }, run_lease_.get_deadline()}));
  vm_->complete_spec(*vm_spec_);
  for (size_t disk_index = 0; disk_index < exports_.size(); ++disk_index) {
    environment_.nbd_server.set_hypervisor(
        exports_[disk_index].export_name, vm_->get_process_id(),
        std::make_shared<ExportedDisk>(access_, disk_index, ClientKind::kHypervisor));
  }
  co_return {};
}

Task<Result<>> Attachment::boot_vm(wire::VmSpec spec) {
  return create_vm(std::move(spec), std::mem_fn(&Hypervisor::boot_vm));
}

Task<Result<>> Attachment::create_incoming_vm(wire::VmSpec spec) {
  run_lease_.begin_incoming();
  return create_vm(std::move(spec), std::mem_fn(&Hypervisor::create_incoming_vm));
}

Task<Result<>> Attachment::adopt_vm(wire::VmSpec spec, std::string detached_state) {
  return create_vm(std::move(spec), [detached_state](Hypervisor& driver, VmConfig config) {
    return driver.adopt_vm(std::move(config), detached_state);
  });
}

}  // namespace handoff::attachment
