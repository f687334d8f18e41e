#include "host/hypervisor/workload/workload_driver.h"

#include <charconv>

#include "base/common/log.h"
#include "base/common/sizes.h"
#include "base/io/link_wait.h"
#include "base/io/plain_socket_runtime.h"
#include "base/rpc/client.h"
#include "host/hypervisor/memory/memory_convergence.h"
#include "host/hypervisor/workload/guest_methods.h"
#include "host/hypervisor/workload/workload_spec.h"

namespace handoff::workload {
namespace {

using hypervisor::VirtualMachine;
using hypervisor::VmConfig;
using hypervisor::VmExit;

constexpr Duration kCallTimeout = 30s;
// The pause deadline starts only with the reply to StopGuest.
constexpr Duration kStopTimeout = 2s;
// One thread of the guest process serves all channels of a guest, so more would not be faster.
constexpr uint64_t kMaxChannelCount = 2;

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

class WorkloadVm final : public VirtualMachine {
 public:
  // The first three arguments belong to the driver. `spec` is resolved.
  WorkloadVm(Network& network, rpc::Client& client, TaskScope& cleanup_tasks, uint64_t guest_id,
             wire::WorkloadSpec spec)
      : network_(network),
        client_(client),
        cleanup_tasks_(cleanup_tasks),
        guest_id_(guest_id),
        spec_(std::move(spec)) {}

  ~WorkloadVm() override {
    wire::GuestRequest request;
    request.set_guest_id(guest_id_);
    cleanup_tasks_.spawn([&client = client_, request]() -> Task<> {
      std::ignore = co_await client.call(wire::kDestroyGuest, request, kCallTimeout);
    });
  }

  Task<Result<>> create_guest(wire::CreateGuestRequest request) {
    CO_RETURN_IF_ERROR(co_await client_.call(wire::kCreateGuest, std::move(request), kCallTimeout));
    watch_exit();
    co_return {};
  }

  void watch_exit() {
    tasks_.spawn([this]() -> Task<> { exit_.set_value({.reason = co_await receive_exit_reason()}); });
  }

  Task<Result<>> precopy_memory(hypervisor::PrecopyOptions options) override {
    if (options.external_copy_allowed) {
      co_return make_error(ErrorCode::kFailedPrecondition, "a stand-in guest is not a libvirt domain");
    }
    release_oldest_limited_replies_ = options.release_oldest_limited_replies;
    if (options.memory_link->get_channel_count() > 0) {
      precopy_options_ = std::move(options);
    }
    co_await sleep_for(Duration(spec_.precopy_duration_ns()));
    co_return {};
  }

  Task<Result<std::string>> stop_for_switchover(Future<TimePoint> stop_time) override {
    // Like QEMU, it starts the copy only after admission.
    if (precopy_options_) {
      CO_RETURN_IF_ERROR(co_await connect_memory_channels());
      CO_RETURN_IF_ERROR(co_await wait_until_memory_converges());
    }
    if (release_oldest_limited_replies_()) {
      // The guest must receive the replies before the stop, which uses another connection.
      co_await sleep_for(kLinkPollInterval);
      CO_RETURN_IF_ERROR(co_await call_guest(wire::kGetGuestStatus, kCallTimeout));
    }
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
    if (const auto options = std::exchange(precopy_options_, std::nullopt)) {
      options->memory_link->close();
      convergence_.reset();
    }
    const Result<wire::GuestResponse> response = co_await call_guest(wire::kResumeGuest, kCallTimeout);
    if (!response && response.error().code != ErrorCode::kTimeout) {
      co_return Failure(response.error());
    }
    if (!response) {
      log_warning("the requests issued at resume have not completed: {}", response.error().message);
    }
    co_return {};
  }

  uint32_t get_memory_channel_count() const override {
    return std::min(align_up(spec_.populated_memory_bytes(), hypervisor::kMemoryBytesPerChannel) /
                        hypervisor::kMemoryBytesPerChannel,
                    kMaxChannelCount);
  }

  Task<Result<hypervisor::MemoryListener>> listen_for_memory(uint32_t max_channel_count) override {
    wire::GuestRequest request;
    request.set_channel_count(std::min(max_channel_count, get_memory_channel_count()));
    if (request.channel_count() == 0) {
      co_return hypervisor::MemoryListener();
    }
    CO_ASSIGN_OR_RETURN(const auto response,
                        co_await call_guest(wire::kListenForMemory, kCallTimeout, request));
    co_return hypervisor::MemoryListener{response.text(), request.channel_count()};
  }

  wire::MemoryUsage get_memory_usage() const override {
    wire::MemoryUsage usage;
    usage.set_populated_bytes(spec_.populated_memory_bytes());
    const uint64_t rewritten_bytes =
        spec_.has_rewrite_memory_bytes() ? spec_.rewrite_memory_bytes() : spec_.populated_memory_bytes();
    // A page counts once in 100 ms.
    usage.set_dirty_bytes_per_second(std::min(spec_.memory_dirty_rate(), 10 * rewritten_bytes));
    usage.set_compressed_fraction(spec_.compressible_memory() ? kCompressedMemoryFraction : 1);
    return usage;
  }

  wire::MemoryProgress get_memory_progress() const override {
    wire::MemoryProgress progress;
    if (convergence_) {
      progress = convergence_->get_progress();
      progress.set_sent_bytes(precopy_options_->memory_link->get_statistics().sent_bytes);
    } else if (precopy_options_) {
      progress.set_total_bytes(spec_.populated_memory_bytes());
      progress.set_remaining_bytes(spec_.populated_memory_bytes());
      progress.set_dirty_bytes_per_second(get_memory_usage().dirty_bytes_per_second());
    }
    return progress;
  }

  Task<VmExit> wait_for_exit() override { return exit_.wait(); }

  Task<Result<std::string>> read_console(uint64_t offset) override {
    if (offset > 0) {
      co_return "";
    }
    CO_ASSIGN_OR_RETURN(const auto response, co_await call_guest(wire::kGetGuestStatus, kCallTimeout));
    co_return response.text();
  }

  Result<std::string> detach() override {
    return make_error(ErrorCode::kFailedPrecondition, "a stand-in guest cannot outlive handoff-host");
  }

  std::string save_state() const override { return std::to_string(guest_id_); }

  // If the guest has exited, watch_exit reports that.
  void continue_after_adoption() override {
    tasks_.spawn([this]() -> Task<> { std::ignore = co_await call_guest(wire::kResumeGuest, kCallTimeout); });
  }

 private:
  Task<Result<wire::GuestResponse>> call_guest(const wire::GuestMethod& method, Duration timeout,
                                               wire::GuestRequest request = {}) {
    request.set_guest_id(guest_id_);
    CO_ASSIGN_OR_RETURN(auto reply, co_await client_.call(method, std::move(request), timeout));
    co_return std::move(reply.message);
  }

  Task<Result<>> connect_memory_channels() {
    wire::GuestRequest request;
    request.set_channel_count(precopy_options_->memory_link->get_channel_count());
    CO_ASSIGN_OR_RETURN(const auto response,
                        co_await call_guest(wire::kStartMemoryCopy, kStopTimeout, request));
    for (uint32_t index = 0; index < request.channel_count(); ++index) {
      CO_ASSIGN_OR_RETURN(auto stream, co_await network_.connect(response.text()));
      precopy_options_->memory_link->add_channel(std::move(stream));
    }
    co_return {};
  }

  Task<Result<>> wait_until_memory_converges() {
    const wire::MemoryUsage usage = get_memory_usage();
    convergence_.emplace(*precopy_options_, usage.populated_bytes(), usage, get_time());
    while (true) {
      const uint64_t throttle_percentage = convergence_->get_throttle_percentage();
      wire::GuestRequest request;
      request.set_downtime_limit_ns(convergence_->get_downtime_limit().count());
      request.set_throttle_percentage(throttle_percentage);
      Result<wire::GuestResponse> reply =
          co_await call_guest(wire::kWaitForMemoryCopy, kStopTimeout, request);
      // A failure of the link closes the guest's channels, so it is the cause of the guest's error.
      CO_RETURN_IF_ERROR(check_memory_link());
      CO_ASSIGN_OR_RETURN(const auto response, std::move(reply));
      const wire::MemoryCopyStatus& status = response.memory();
      const Result<> result = convergence_->record_sample(
          {.sync_count = status.pass_count(),
           .copied_bytes = status.sent_bytes(),
           .remaining_bytes = status.remaining_bytes(),
           .dirty_bytes_per_second = usage.dirty_bytes_per_second() * (100 - throttle_percentage) / 100,
           .throttle_percentage = throttle_percentage},
          get_time());
      if (status.has_converged()) {
        co_return co_await start_final_pass(status.sent_bytes());
      }
      CO_RETURN_IF_ERROR(result);
    }
  }

  // written_bytes includes those in socket buffers, which would cross the link during the pause.
  Task<Result<>> start_final_pass(uint64_t written_bytes) {
    hypervisor::MemoryLink& link = *precopy_options_->memory_link;
    link.request_switchover();
    while (!link.can_switch_over() || link.get_statistics().sent_bytes < written_bytes) {
      co_await sleep_for(kLinkPollInterval);
      CO_RETURN_IF_ERROR(check_memory_link());
    }
    link.set_priority(hypervisor::MemoryPriority::kFinalPass);
    co_return {};
  }

  Result<> check_memory_link() const {
    if (const std::optional<Error> error = precopy_options_->memory_link->get_error()) {
      return make_error(ErrorCode::kUnavailable, "the memory transfer failed: {}", error->message);
    }
    return {};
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

  Network& network_;
  rpc::Client& client_;
  TaskScope& cleanup_tasks_;
  const uint64_t guest_id_;
  const wire::WorkloadSpec spec_;
  // Set on a source that sends RAM, from precopy_memory until resume.
  std::optional<hypervisor::PrecopyOptions> precopy_options_;
  std::function<bool()> release_oldest_limited_replies_ = [] { return false; };
  std::optional<hypervisor::MemoryConvergence> convergence_;
  const Future<VmExit> exit_;
  TaskScope tasks_;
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

  Task<Result<std::unique_ptr<VirtualMachine>>> adopt_vm(VmConfig config,
                                                         std::string detached_state) override {
    uint64_t guest_id = 0;
    if (std::from_chars(detached_state.data(), std::to_address(detached_state.end()), guest_id).ec !=
        std::errc()) {
      co_return make_error(ErrorCode::kNotFound, "vm {} has no stand-in guest", config.spec.name());
    }
    CO_ASSIGN_OR_RETURN(wire::WorkloadSpec spec, resolve_spec(config.spec.workload()));
    auto vm = std::make_unique<WorkloadVm>(runtime_.get_network(), client_, cleanup_tasks_, guest_id,
                                           std::move(spec));
    vm->watch_exit();
    co_return std::move(vm);
  }

 private:
  Task<Result<std::unique_ptr<VirtualMachine>>> create_vm(wire::CreateGuestRequest request) {
    if (start_service_) {
      CO_RETURN_IF_ERROR(co_await start_service_());
    }
    // The guest process rejects an invalid spec.
    wire::WorkloadSpec spec = resolve_spec(request.spec()).value_or(wire::WorkloadSpec());
    request.set_guest_id(runtime_.generate_random());
    // Constructed first, so that a failed or cancelled creation also destroys the guest.
    auto vm = std::make_unique<WorkloadVm>(runtime_.get_network(), client_, cleanup_tasks_,
                                           request.guest_id(), std::move(spec));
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
