#include "tests/support_fleet/simulated_hypervisor.h"

#include <sstream>

namespace handoff::sim {
namespace {

using hypervisor::VirtualMachine;
using hypervisor::VmConfig;

constexpr Duration kMaxStepDuration = 200us;
constexpr Duration kOrphanLifetime = 1s;
constexpr uint64_t kMemoryChunkSize = 64 * kKiB;
constexpr Duration kMemoryChunkInterval = 10ms;

class DiscardingStream final : public Stream {
 public:
  Task<Result<size_t>> read_some(Buffer /*destination*/) override {
    co_return make_error(ErrorCode::kUnavailable, "the simulated hypervisor sends no data");
  }
  Task<Result<>> write_all(BufferList /*buffers*/) override { co_return {}; }
  void close() override {}
};

class SimulatedVm final : public VirtualMachine {
 public:
  SimulatedVm(Scheduler& scheduler, Node& node, SurvivingGuests& survivors, std::string key,
              std::unique_ptr<Guest> guest, std::shared_ptr<hypervisor::RunDeadline> run_deadline)
      : scheduler_(scheduler),
        node_(node),
        survivors_(survivors),
        key_(std::move(key)),
        guest_(std::move(guest)),
        run_deadline_(std::move(run_deadline)) {
    const auto update_deadline = [this] { guest_->set_run_deadline(run_deadline_->get_time()); };
    update_deadline();
    run_deadline_->set_observer(update_deadline);
  }

  ~SimulatedVm() override {
    run_deadline_->set_observer(nullptr);
    const bool has_host_crashed = !node_.is_running();
    if (has_host_crashed && !is_detached_) {
      // The kernel kills such a guest. It survives here only to show that its requests are refused.
      guest_->set_run_deadline(TimePoint::min());
    }
    for (size_t index = 0; has_host_crashed && index < guest_->get_vm().disks.size(); ++index) {
      guest_->get_disk(index).record_host_crash();
    }
    if (is_detached_ || has_host_crashed) {
      survivors_[key_] = std::move(guest_);
    }
  }

  Task<Result<>> precopy_memory(hypervisor::PrecopyOptions options) override {
    memory_stream_ = std::move(options.memory_stream);
    interruptions_ = options.interruptions;
    guest_->start_burst();
    co_await sleep_for(guest_->get_vm().options.precopy_duration);
    co_return co_await run_step("precopy_memory");
  }

  Task<Result<std::string>> stop_for_switchover(Future<TimePoint> stop_time) override {
    const std::shared_ptr<Stream> stream = std::exchange(memory_stream_, nullptr);
    for (uint64_t offset = 0; offset < guest_->get_vm().options.memory_size; offset += kMemoryChunkSize) {
      CO_RETURN_IF_ERROR(
          co_await stream->write_all(BufferList(1, Buffer::allocate_zeroed(kMemoryChunkSize))));
      co_await sleep_for(kMemoryChunkInterval);
    }
    const TimePoint start_time = get_time();
    if (guest_->get_vm().options.reports_stop_late) {
      interruptions_->start_time = start_time;
    } else {
      stop_time.set_value(start_time);
    }
    const ExecutionId saved = co_await guest_->save_state();
    stop_time.set_value(start_time);
    CO_RETURN_IF_ERROR(co_await run_step("stop_for_switchover"));
    co_return fmt::format("{} {}", saved.boot_epoch, saved.resume_count);
  }

  bool can_repeat_requests() const override { return guest_->get_vm().options.can_repeat_requests; }
  Task<hypervisor::RequestQueue> query_request_queue() override {
    hypervisor::RequestQueue queue{.can_be_saved = !guest_->get_vm().options.reports_stop_late};
    for (size_t index = 0; can_repeat_requests() && index < guest_->get_vm().disks.size(); ++index) {
      queue.request_counts[index] = guest_->get_disk(index).get_queued_request_count();
    }
    co_return queue;
  }
  bool has_final_memory() const override { return guest_->get_vm().options.has_final_memory; }
  Task<Result<>> send_final_memory() override { return run_step("send_final_memory"); }

  Task<Result<>> load_state(std::string state) override {
    ExecutionId saved;
    std::istringstream(state) >> saved.boot_epoch >> saved.resume_count;
    guest_->load_state(saved);
    resume_duration_ = guest_->get_vm().options.incoming_resume_duration;
    return run_step("load_state");
  }

  Task<Result<>> check_responsive() override { return run_step("check_responsive"); }

  Result<> check_network() const override {
    const auto& faults = guest_->get_vm().network_faults;
    const auto fault = faults.find(node_.get_name());
    return fault == faults.end() ? Result<>() : Failure(fault->second);
  }

  std::shared_ptr<Stream> get_memory_stream() const override { return std::make_shared<DiscardingStream>(); }

  Task<Result<>> resume() override {
    memory_stream_.reset();
    if (resume_duration_ > 0s) {
      co_await sleep_for(std::exchange(resume_duration_, 0s));
    }
    if (scheduler_.generate_bool(guest_->get_vm().options.start_failure_probability)) {
      guest_->exit();
    }
    if (guest_->has_exited()) {
      co_return make_error(ErrorCode::kIoError, "the guest's process has ended");
    }
    guest_->resume();
    co_await announce_and_delay_step();
    co_return {};
  }

  Task<hypervisor::VmExit> wait_for_exit() override { return guest_->wait_for_exit(); }
  Task<Result<std::string>> read_console(uint64_t /*offset*/) override { co_return ""; }

  Result<std::string> detach() override {
    is_detached_ = true;
    return key_;
  }
  std::optional<uint64_t> get_max_detached_state_size() const override { return key_.size(); }

 private:
  Task<> announce_and_delay_step() {
    guest_->get_vm().last_step_node = &node_;
    guest_->get_vm().step_started.notify_all();
    co_await sleep_for(scheduler_.generate_duration(kMaxStepDuration));
  }

  Task<Result<>> run_step(std::string_view step_name) {
    co_await announce_and_delay_step();
    if (scheduler_.generate_bool(guest_->get_vm().options.step_failure_probability)) {
      co_return make_error(ErrorCode::kIoError, "injected hypervisor failure: step={}", step_name);
    }
    co_return {};
  }

  Scheduler& scheduler_;
  Node& node_;
  SurvivingGuests& survivors_;
  std::string key_;
  std::unique_ptr<Guest> guest_;
  std::shared_ptr<hypervisor::RunDeadline> run_deadline_;
  std::shared_ptr<Stream> memory_stream_;
  std::shared_ptr<hypervisor::Interruptions> interruptions_;
  Duration resume_duration_{};
  bool is_detached_ = false;
};

class SimulatedHypervisor final : public hypervisor::Hypervisor {
 public:
  SimulatedHypervisor(Scheduler& scheduler, Node& node, Runtime& runtime, VmOracles& vms,
                      SurvivingGuests& survivors)
      : scheduler_(scheduler),
        node_(node),
        runtime_(runtime),
        vms_(vms),
        survivors_(survivors),
        orphans_(std::exchange(survivors, {})) {
    cleanup_.spawn([this]() -> Task<> {
      // A real host kills the guests that it does not adopt before its first report.
      co_await sleep_for(1us);
      for (const auto& [key, orphan] : orphans_) {
        orphan->set_run_deadline(TimePoint::min());
      }
      co_await sleep_for(kOrphanLifetime);
      orphans_.clear();
    });
  }

  Task<Result<std::unique_ptr<VirtualMachine>>> boot_vm(VmConfig config) override {
    std::unique_ptr<Guest> guest = co_await create_guest(config);
    if (scheduler_.generate_bool(guest->get_vm().options.start_failure_probability)) {
      co_return make_error(ErrorCode::kIoError, "injected hypervisor failure: step=boot_vm");
    }
    Guest& booting = *guest;
    auto vm = wrap_guest(config, std::move(guest));
    booting.boot(config.epoch);
    co_return std::move(vm);
  }

  Task<Result<std::unique_ptr<VirtualMachine>>> create_incoming_vm(VmConfig config) override {
    co_return wrap_guest(config, co_await create_guest(config));
  }

  Task<Result<std::unique_ptr<VirtualMachine>>> adopt_vm(VmConfig config,
                                                         std::string detached_state) override {
    auto orphan = orphans_.extract(detached_state);
    if (!orphan) {
      co_return make_error(ErrorCode::kNotFound, "the guest's process has ended: vm={}", config.spec.name());
    }
    orphan.mapped()->was_adopted = true;
    co_return wrap_guest(config, std::move(orphan.mapped()));
  }

 private:
  Task<std::unique_ptr<Guest>> create_guest(const VmConfig& config) {
    co_await sleep_for(scheduler_.generate_duration(kMaxStepDuration));
    co_return std::make_unique<Guest>(scheduler_, runtime_, node_.get_name(), vms_.at(config.spec.name()),
                                      config.disks);
  }

  std::unique_ptr<VirtualMachine> wrap_guest(const VmConfig& config, std::unique_ptr<Guest> guest) {
    return std::make_unique<SimulatedVm>(scheduler_, node_, survivors_, config.disks.front().export_name,
                                         std::move(guest), config.run_deadline);
  }

  Scheduler& scheduler_;
  Node& node_;
  Runtime& runtime_;
  VmOracles& vms_;
  SurvivingGuests& survivors_;
  SurvivingGuests orphans_;
  TaskScope cleanup_;
};

}  // namespace

std::unique_ptr<hypervisor::Hypervisor> create_simulated_hypervisor(Scheduler& scheduler, Node& node,
                                                                    Runtime& runtime, VmOracles& vms,
                                                                    SurvivingGuests& survivors) {
  return std::make_unique<SimulatedHypervisor>(scheduler, node, runtime, vms, survivors);
}

}  // namespace handoff::sim
