// The part of DomainVm that keeps a guest from seeing that its exports close their connections.

#include <set>

#include "base/common/log.h"
#include "base/io/backoff.h"
#include "host/hypervisor/qemu/libvirt/domain_vm.h"

namespace handoff::qemu {
namespace {

using hypervisor::DiskAttachment;

constexpr Duration kMinReconnectInterval = 2ms;
constexpr Duration kMaxReconnectInterval = 100ms;
constexpr Duration kPauseTimeout = 10s;
constexpr Duration kRefreshRetryInterval = 1s;

bool has_medium_without_reconnect_delay(const DomainDisk& device) {
  return device.is_removable && std::ranges::any_of(device.images, [](const DiskImage& image) {
           return image.serves_guest_from_handoff() && !image.has_reconnect_delay;
         });
}

}  // namespace

// A failed read of a CD-ROM damages no data, so it is no reason to restart a guest after a crash of the
// daemon.
void DomainVm::record_error_policies(const std::vector<DomainDisk>& disks) {
  const bool can_retry = std::ranges::all_of(disks, [](const DomainDisk& disk) {
    return disk.list_handoff_disks().empty() || disk.is_removable || disk.stops_on_error;
  });
  if (std::exchange(can_retry_requests_, can_retry) != can_retry) {
    notify_state_observer();
  }
}

// See check_failed_requests_migrate.
bool DomainVm::can_repeat_requests() const {
  return can_retry_reads() && std::ranges::all_of(handoff_disks_, [](const DomainDisk& device) {
           return device.is_virtio || device.is_removable;
         });
}

bool DomainVm::can_fail_requests(const std::string& disk_name) const {
  return std::ranges::none_of(handoff_disks_, [&](const DomainDisk& device) {
    return device.is_removable && device.find_image(disk_name) != nullptr;
  });
}

// The disks' formats are unknown before the first refresh.
bool DomainVm::can_retry_reads() const {
  return !handoff_disks_.empty() && can_retry_requests_ && can_interrupt_requests();
}

// A disk that arrived by block copy has kept the error policy of its device.
Task<> DomainVm::wait_until_detachable() {
  if (std::exchange(is_detach_prepared_, false) && is_paused_for_reconnection_) {
    std::ignore = co_await reconnect_and_continue();
  }
  const bool needs_libvirtd = get_process().get_directory().has_recorded_process();
  while (!co_await run_with_timeout(refresh_state(), kPauseTimeout, "reading the domain") && needs_libvirtd &&
         !can_retry_requests_ && !has_guest_exited_) {
    log_warning("the stop waits for libvirtd, which must pause a guest: vm={}", get_config().spec.name());
    co_await sleep_for(kRefreshRetryInterval);
  }
}

Task<> DomainVm::prepare_detach() {
  if (!can_retry_requests_ || std::ranges::any_of(handoff_disks_, has_medium_without_reconnect_delay)) {
    is_detach_prepared_ = true;
    std::ignore = co_await pause_for_reconnection(kPauseTimeout);
  }
}

Task<Result<>> DomainVm::pause_for_reconnection(Duration timeout) {
  CO_ASSIGN_OR_RETURN(const Json status,
                      co_await get_monitor().execute_command("query-status", Json::object(), timeout));
  if (is_paused_for_reconnection_) {
    co_return make_error(ErrorCode::kFailedPrecondition, "the guest is paused for an earlier reconnection");
  }
  if (get_string(status, "/status") == "running") {
    is_paused_for_reconnection_ = true;
    notify_state_observer();
    const auto limit_suspension = get_config().suspend_rate_limits();
    CO_RETURN_IF_ERROR(co_await get_monitor().execute_command("stop", Json::object(), timeout));
  }
  co_return {};
}

// Before libvirt 9.2, the guest's requests would fail until QEMU has connected again.
Task<Result<>> DomainVm::renegotiate_export(std::string export_name, GuestDevice /*device*/) {
  CO_RETURN_IF_ERROR(co_await check_no_block_job());
  CO_RETURN_IF_ERROR(co_await pause_for_reconnection(kNoCommandTimeout));
  get_config().close_connections(export_name);
  co_return co_await reconnect_and_continue();
}

Task<Result<>> DomainVm::reconnect_and_continue() {
  Result<> reconnection = co_await reconnect_disks();
  if (is_paused_for_reconnection_) {
    const Result<Json> continuation =
        co_await get_monitor().execute_command("cont", Json::object(), kNoCommandTimeout);
    is_paused_for_reconnection_ = false;
    notify_state_observer();
    CO_RETURN_IF_ERROR(continuation);
  }
  co_return reconnection;
}

Task<> DomainVm::restore_connections() {
  if (is_paused_for_reconnection_) {
    std::ignore = co_await reconnect_and_continue();
    co_return;
  }
  // If another client has paused the guest, prepare_detach did not.
  co_await reconnect_unless_running();
  while (!has_guest_exited_ && !co_await reconnect_idle_disks()) {
    co_await sleep_for(kRefreshRetryInterval);
  }
}

Task<> DomainVm::reconnect_unless_running() {
  const Result<Json> status =
      co_await get_monitor().execute_command("query-status", Json::object(), kNoCommandTimeout);
  if (status && get_string(*status, "/status") != "running") {
    std::ignore = co_await reconnect_disks();
  }
}

// An activation rereads the header of a qcow2 image, and closes the image permanently if that request fails.
// QEMU or libvirt may have started one while no daemon was running. Only a new process can open the image.
Task<> DomainVm::prepare_disk_activation() {
  if (!is_supervised_) {
    co_return;
  }
  co_await reconnect_unless_running();
  const Json blocks =
      (co_await get_monitor().execute_command("query-block", Json::object(), kNoCommandTimeout))
          .value_or(Json());
  for (const Json& block : get_array(blocks)) {
    if (block.contains("qdev") && !block.contains("inserted") && !block.value("removable", true)) {
      log_error("killing a domain whose QEMU has closed a disk's image: vm={} device={}",
                get_config().spec.name(), get_string(block, "/qdev"));
      co_return get_process().kill();
    }
  }
}

// QEMU closes a qcow2 image permanently if a request fails while it reactivates that after an abort.
bool DomainVm::can_interrupt_requests() const {
  return std::ranges::none_of(handoff_disks_, [](const DomainDisk& device) {
    return std::ranges::any_of(device.images, [](const DiskImage& image) {
      return image.serves_guest_from_handoff() && image.format == "qcow2";
    });
  });
}

Task<Result<>> DomainVm::reconnect_disks() {
  return reconnect_exports([](const std::string& /*export_name*/) { return true; });
}

// With a reconnect delay, an idle disk connects at its next request without an error. A read of this function
// could then block QEMU's main loop until its next attempt to connect.
Task<Result<>> DomainVm::reconnect_idle_disks() {
  if (!co_await wait_for_adopted_disks() || !is_supervised_) {
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const auto description,
                      co_await call_libvirt(*client_, describe_running_domain, uuid_));
  std::set<std::string> export_names;
  for (const DomainDisk& device : description.disks) {
    for (const DiskImage& image : device.images) {
      if (!image.disk_name.empty() && !image.has_reconnect_delay) {
        export_names.insert(image.location);
      }
    }
  }
  co_return co_await reconnect_exports([&](const std::string& name) { return export_names.contains(name); });
}

// Without a reconnect delay, QEMU connects only because of a request, and fails that request. Only a request
// after the handshake makes it adopt the connection and the export's size.
Task<Result<>> DomainVm::reconnect_exports(std::function<bool(const std::string&)> is_selected) {
  // A stopped guest stays so until these reads have completed, and the requests of a stop that has timed out.
  const auto limit_suspension = get_config().suspend_rate_limits();
  const auto needs_request = [&](const DiskAttachment& disk) {
    return is_selected(disk.export_name) && !get_config().has_used_connection(disk.export_name);
  };
  const Json flat{{"flat", true}};
  // A disk or its node can be removed at any time, so each round lists both again.
  for (Backoff backoff(kMinReconnectInterval, kMaxReconnectInterval);
       std::ranges::any_of(get_config().disks, needs_request); co_await backoff.wait_for_retry()) {
    const Result<Json> nodes =
        co_await get_monitor().execute_command("query-named-block-nodes", flat, kNoCommandTimeout);
    // The query reads the bitmap directory of each qcow2 image, and fails like any other request.
    // After QEMU has closed an image, it fails permanently for another reason.
    if (!nodes && nodes.error().message.find("bitmap") != std::string::npos) {
      continue;
    }
    CO_RETURN_IF_ERROR(nodes);
    std::vector<std::string> node_names;
    for (const Json& node : get_array(*nodes)) {
      const auto is_pending = [&](const DiskAttachment& disk) {
        return get_string(node, "/file").starts_with("nbd+unix:///" + disk.export_name) &&
               needs_request(disk);
      };
      if (get_string(node, "/drv") == "nbd" && std::ranges::any_of(get_config().disks, is_pending)) {
        node_names.push_back(get_string(node, "/node-name"));
      }
    }
    if (node_names.empty()) {
      break;
    }
    for (const std::string& node_name : node_names) {
      const Json read{{"command-line", fmt::format(R"(qemu-io {} "read -q 0 512")", node_name)}};
      CO_RETURN_IF_ERROR(
          co_await get_monitor().execute_command("human-monitor-command", read, kNoCommandTimeout));
    }
  }
  co_return {};
}

}  // namespace handoff::qemu
