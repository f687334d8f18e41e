#include "hypervisor/workload/workload_driver.h"

#include "common/log.h"
#include "hypervisor/workload/guest_methods.h"
#include "hypervisor/workload/plain_socket_runtime.h"
#include "rpc/client.h"

namespace handoff::workload {
namespace {

using hypervisor::VirtualMachine;
using hypervisor::VmConfig;
using hypervisor::VmExit;

constexpr Duration kCallTimeout = 30s;
// The pause deadline starts only with the reply to StopGuest.
constexpr Duration kStopTimeout = 2s;

wire::CreateGuestRequest make_create_request(const VmConfig& config) {
  wire::CreateGuestRequest request;
  request.set_vm_name(config.spec.name());
  *request.mutable_spec() = config.spec.workload();
  for (const hypervisor::DiskAttachment& attachment : config.disks) {
    wire::GuestDisk& disk = *request.add_disks();
    disk.set_name(attachment.disk_name);
    disk.set_volume_id(attachment.volume_id);
    disk.set_size(attachment.size);
    disk.set_base_size(attachment.base_size);
    disk.set_socket_path(attachment.socket_path);
    disk.set_export_name(attachment.export_name);
  }
  return request;
}

Failure make_detach_error() {
  return make_error(ErrorCode::kFailedPrecondition, "a stand-in guest cannot outlive its host process");
}

class WorkloadVm final : public VirtualMachine {
 public:
  // `client` and cleanup_tasks belong to the driver.
  WorkloadVm(rpc::Client& client, TaskScope& cleanup_tasks, const wire::CreateGuestRequest& request)
      : client_(client),
        cleanup_tasks_(cleanup_tasks),
        guest_id_(request.guest_id()),
        precopy_duration_(request.spec().precopy_duration_ns()) {}

  ~WorkloadVm() override {
    wire::GuestRequest request;
    request.set_guest_id(guest_id_);
    cleanup_tasks_.spawn([&client = client_, request]() -> Task<> {
      std::ignore = co_await client.call(wire::kDestroyGuest, request, kCallTimeout);
    });
  }

  Task<Result<>> create_guest(wire::CreateGuestRequest request) {
    CO_RETURN_IF_ERROR(co_await client_.call(wire::kCreateGuest, std::move(request), kCallTimeout));
    exit_watcher_.spawn([this]() -> Task<> { exit_.set_value({.reason = co_await receive_exit_reason()}); });
    co_return {};
  }

  Task<Result<>> precopy_memory(hypervisor::PrecopyOptions /*options*/) override {
    co_await sleep_for(precopy_duration_);
    co_return {};
  }

  Task<Result<std::string>> stop_for_switchover(Future<TimePoint> stop_time) override {
    const TimePoint call_time = get_time();
    CO_ASSIGN_OR_RETURN(wire::GuestResponse response, co_await call_guest(wire::kStopGuest, kStopTimeout));
    stop_time.set_value(call_time - Duration(response.stall_ns()));
    if (!response.has_state()) {
      CO_ASSIGN_OR_RETURN(response, co_await call_guest(wire::kSaveGuestState, kCallTimeout));
    }
    co_return response.state().SerializeAsString();
  }

  Task<Result<>> load_state(std::string state) override {
    wire::GuestRequest request;
    if (!request.mutable_state()->ParseFromString(state)) {
      co_return make_error(ErrorCode::kInvalidArgument, "malformed guest state: size={}", state.size());
    }
    CO_RETURN_IF_ERROR(co_await call_guest(wire::kLoadGuestState, kCallTimeout, std::move(request)));
    co_return {};
  }

  // load_state has just had a reply, so another round trip would only lengthen the pause.
  Task<Result<>> check_responsive() override {
    if (exit_.is_ready()) {
      const VmExit exit = co_await exit_.wait();
      co_return make_error(ErrorCode::kUnavailable, "the guest has exited: {}", exit.reason);
    }
    co_return {};
  }

  // After a timeout the guest runs with its I/O waiting for storage, which is no reason to destroy it.
  Task<Result<>> resume() override {
    const Result<wire::GuestResponse> response = co_await call_guest(wire::kResumeGuest, kCallTimeout);
    if (!response && response.error().code != ErrorCode::kTimeout) {
      co_return Failure(response.error());
    }
    if (!response) {
      log_warning("the requests issued at resume have not completed: {}", response.error().message);
    }
    co_return {};
  }

  Task<VmExit> wait_for_exit() override { return exit_.wait(); }

  Task<Result<std::string>> read_console(uint64_t offset) override {
    if (offset > 0) {
      co_return "";
    }
    CO_ASSIGN_OR_RETURN(const auto response, co_await call_guest(wire::kGetGuestStatus, kCallTimeout));
    co_return response.text();
  }

  Result<std::string> detach() override { return make_detach_error(); }

 private:
  Task<Result<wire::GuestResponse>> call_guest(const wire::GuestMethod& method, Duration timeout,
                                               wire::GuestRequest request = {}) {
    request.set_guest_id(guest_id_);
    CO_ASSIGN_OR_RETURN(auto reply, co_await client_.call(method, std::move(request), timeout));
    co_return std::move(reply.message);
  }

  // A lost connection alone is not an exit: the client also closes it when the process is slow.
  Task<std::string> receive_exit_reason() {
    while (true) {
      if (const auto exit = co_await call_guest(wire::kWaitForGuestExit, Duration::max())) {
        co_return exit->text();
      }
      if (const auto status = co_await call_guest(wire::kGetGuestStatus, kCallTimeout); !status) {
        co_return "the guest process is lost: " + status.error().message;
      }
    }
  }

  rpc::Client& client_;
  TaskScope& cleanup_tasks_;
  const uint64_t guest_id_;
  const Duration precopy_duration_;
  const Future<VmExit> exit_;
  TaskScope exit_watcher_;
};

class WorkloadDriver final : public hypervisor::Hypervisor {
 public:
  WorkloadDriver(Runtime& runtime, std::string service_address, std::function<Task<Result<>>()> start_service)
      : runtime_(runtime),
        client_(runtime_, {.address = std::move(service_address)}),
        start_service_(std::move(start_service)) {}

  Task<Result<std::unique_ptr<VirtualMachine>>> boot_vm(VmConfig config) override {
    wire::CreateGuestRequest request = make_create_request(config);
    request.set_boot_epoch(config.epoch);
    return create_vm(std::move(request));
  }

  Task<Result<std::unique_ptr<VirtualMachine>>> create_incoming_vm(VmConfig config) override {
    return create_vm(make_create_request(config));
  }

  Task<Result<std::unique_ptr<VirtualMachine>>> adopt_vm(VmConfig /*config*/,
                                                         std::string /*detached_state*/) override {
    co_return make_detach_error();
  }

 private:
  Task<Result<std::unique_ptr<VirtualMachine>>> create_vm(wire::CreateGuestRequest request) {
    if (start_service_) {
      CO_RETURN_IF_ERROR(co_await start_service_());
    }
    request.set_guest_id(runtime_.generate_random());
    // Constructed first, so that a failed or cancelled creation also destroys the guest.
    auto vm = std::make_unique<WorkloadVm>(client_, cleanup_tasks_, request);
    CO_RETURN_IF_ERROR(co_await vm->create_guest(std::move(request)));
    co_return std::move(vm);
  }

  PlainSocketRuntime runtime_;
  rpc::Client client_;
  std::function<Task<Result<>>()> start_service_;
  TaskScope cleanup_tasks_;
};

}  // namespace

std::unique_ptr<hypervisor::Hypervisor> create_driver(Runtime& runtime, std::string service_address,
                                                      std::function<Task<Result<>>()> start_service) {
  return std::make_unique<WorkloadDriver>(runtime, std::move(service_address), std::move(start_service));
}

}  // namespace handoff::workload
