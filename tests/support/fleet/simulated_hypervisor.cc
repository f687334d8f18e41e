#include "tests/support/fleet/simulated_hypervisor.h"

#include <sstream>

namespace handoff::sim {
namespace {

using hypervisor::VirtualMachine;
using hypervisor::VmConfig;

constexpr Duration kMaxStepDuration = 200us;
constexpr Duration kOrphanLifetime = 1s;
constexpr uint64_t kMemoryChunkSize = 64 * kKiB;
constexpr Duration kMemoryChunkInterval = 10ms;

Task<> discard_memory(Listener& listener) {
  const Result<std::unique_ptr<Stream>> stream = co_await listener.accept();
  const Buffer buffer = Buffer::allocate(kMemoryChunkSize);
  while (stream && co_await (*stream)->read_some(buffer)) {
  }
}

// See SimulatedLauncher::crash_daemon.
Task<> suspend_after_crash(const SimulatedHost& host) {
  if (host.has_daemon_crashed()) {
    co_await sleep_until(kNoDeadline);
  }
}

class SimulatedVm final : public VirtualMachine {
 public:
  SimulatedVm(Scheduler& scheduler, const SimulatedHost& host, SurvivingGuests& survivors, std::string key,
              std::unique_ptr<Guest> guest, std::shared_ptr<hypervisor::RunDeadline> run_deadline)
      : scheduler_(scheduler),
        host_(host),
        survivors_(survivors),
        key_(std::move(key)),
        guest_(std::move(guest)),
        run_deadline_(std::move(run_deadline)) {
    const auto update_deadline = [this] {
      if (!host_.has_daemon_crashed()) {
        guest_->set_run_deadline(run_deadline_->get_time());
      }
    };
    update_deadline();
    run_deadline_->set_observer(update_deadline);
  }

  ~SimulatedVm() override {
    run_deadline_->set_observer(nullptr);
    if (host_.has_daemon_crashed()) {
      survivors_[key_] = std::move(guest_);
      return;
    }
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

  void attach_to_libvirt() {
    is_started_by_libvirt_ = true;
    job_ = guest_->get_vm().libvirt_job;
    tasks_.spawn([this, finished = job_.finished]() -> Task<> {
      if (!co_await finished.wait()) {
        guest_->exit();
      }
    });
  }

  Task<Result<>> precopy_memory(hypervisor::PrecopyOptions options) override {
    memory_link_ = std::move(options.memory_link);
    external_copy_allowed_ = options.external_copy_allowed;
    converge_timeout_ = options.converge_timeout;
    interruptions_ = options.interruptions;
    guest_->start_burst();
    co_await sleep_for(guest_->get_vm().options.precopy_duration);
    co_return co_await run_step("precopy_memory");
  }

  Task<Result<std::string>> stop_for_switchover(Future<TimePoint> stop_time) override {
    if (external_copy_allowed_) {
      external_copy_allowed_->set_value(true);
      CO_RETURN_IF_ERROR(co_await observe_external_copy());
    } else if (get_memory_channel_count() > 0) {
      CO_RETURN_IF_ERROR(co_await copy_memory());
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

  // Like QEMU, it resumes the guest by itself after a failure.
  Task<Result<>> send_final_memory() override {
    co_await sleep_for(guest_->get_vm().options.final_memory_duration);
    const Result<> result = co_await run_step("send_final_memory");
    co_await suspend_after_crash(host_);
    if (!result && !guest_->has_exited()) {
      guest_->resume();
    } else if (result && external_copy_allowed_) {
      job_.state_sent.set_value(true);
    }
    co_return result;
  }

  Task<Result<>> load_state(std::string state) override {
    ExecutionId saved;
    std::istringstream(state) >> saved.boot_epoch >> saved.resume_count;
    guest_->load_state(saved);
    resume_duration_ = guest_->get_vm().options.incoming_resume_duration;
    co_await sleep_for(guest_->get_vm().options.final_memory_duration);
    if (is_started_by_libvirt_ && !co_await job_.finished.wait()) {
      co_return make_error(ErrorCode::kIoError, "libvirt has killed the guest's process");
    }
    co_return co_await run_step("load_state");
  }

  Task<Result<>> check_responsive() override { return run_step("check_responsive"); }

  Result<> check_network() const override {
    const auto& faults = guest_->get_vm().network_faults;
    const auto fault = faults.find(node_.get_name());
    return fault == faults.end() ? Result<>() : Failure(fault->second);
  }

  uint32_t get_memory_channel_count() const override {
    return guest_->get_vm().options.memory_size > 0 ? 1 : 0;
  }

  Task<Result<hypervisor::MemoryListener>> listen_for_memory(uint32_t max_channel_count) override {
    if (max_channel_count == 0) {
      co_return hypervisor::MemoryListener();
    }
    CO_ASSIGN_OR_RETURN(memory_listener_, node_.get_runtime().get_network().listen("unix:/memory/" + key_));
    tasks_.spawn(discard_memory(*memory_listener_));
    co_return hypervisor::MemoryListener{memory_listener_->get_address(), 1};
  }

  Task<Result<>> resume() override {
    if (memory_link_) {
      std::exchange(memory_link_, nullptr)->close();
    }
    if (resume_duration_ > 0s) {
      co_await sleep_for(std::exchange(resume_duration_, 0s));
    }
    co_await suspend_after_crash(host_);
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
  std::string save_state() const override { return key_; }
  void continue_after_adoption() override {
    if (!guest_->is_running() && !guest_->has_exited() && !host_.has_daemon_crashed()) {
      guest_->resume();
    }
  }

 private:
  // The guest stops only after the link has taken all but one chunk of its memory.
  Task<Result<>> copy_memory() {
    Network& network = node_.get_runtime().get_network();
    CO_ASSIGN_OR_RETURN(const auto listener, network.listen("unix:/outgoing-memory/" + key_));
    CO_ASSIGN_OR_RETURN(const auto output, co_await network.connect(listener->get_address()));
    CO_ASSIGN_OR_RETURN(auto input, co_await listener->accept());
    memory_link_->add_channel(std::move(input));
    memory_link_->set_switchover_offset(guest_->get_vm().options.memory_size * 3 / 4);
    for (uint64_t offset = 0; offset < guest_->get_vm().options.memory_size; offset += kMemoryChunkSize) {
      CO_RETURN_IF_ERROR(
          co_await output->write_all(BufferList(1, Buffer::allocate_zeroed(kMemoryChunkSize))));
      do {
        co_await sleep_for(kMemoryChunkInterval);
        if (const std::optional<Error> error = memory_link_->get_error()) {
          co_return Failure(*error);
        }
      } while (memory_link_->get_statistics().sent_bytes < offset);
    }
    memory_link_->set_priority(hypervisor::MemoryPriority::kFinalPass);
    co_return {};
  }

  Task<Result<>> observe_external_copy() {
    job_ = guest_->get_vm().libvirt_job;
    if (!co_await job_.copy_started.wait_until(get_time() + converge_timeout_)) {
      co_return make_error(ErrorCode::kTimeout, "libvirt did not start to copy the memory");
    }
    for (uint64_t offset = 0; offset < guest_->get_vm().options.memory_size;) {
      offset += memory_link_->report_external_copy(offset) ? 0 : kMemoryChunkSize;
      co_await sleep_for(kMemoryChunkInterval);
    }
    co_return {};
  }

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
  const SimulatedHost& host_;
  Node& node_ = host_.get_node();
  SurvivingGuests& survivors_;
  std::string key_;
  std::unique_ptr<Guest> guest_;
  std::shared_ptr<hypervisor::RunDeadline> run_deadline_;
  std::shared_ptr<hypervisor::MemoryLink> memory_link_;
  std::unique_ptr<Listener> memory_listener_;
  std::optional<Future<bool>> external_copy_allowed_;
  Duration converge_timeout_{};
  LibvirtJob job_;
  bool is_started_by_libvirt_ = false;
  std::shared_ptr<hypervisor::Interruptions> interruptions_;
  Duration resume_duration_{};
  bool is_detached_ = false;
  TaskScope tasks_;
};

class SimulatedHypervisor final : public hypervisor::Hypervisor {
 public:
  SimulatedHypervisor(Scheduler& scheduler, const SimulatedHost& host, Runtime& runtime, VmOracles& vms,
                      SurvivingGuests& survivors)
      : scheduler_(scheduler),
        host_(host),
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

  ~SimulatedHypervisor() override {
    if (host_.has_daemon_crashed()) {
      survivors_.merge(orphans_);
    }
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
    const std::optional<hypervisor::ExternalStart>& start = config.external_start;
    if (start) {
      co_await start->start_process(co_await start->offered_definition.wait());
    }
    auto vm = wrap_guest(config, co_await create_guest(config));
    if (start) {
      vm->attach_to_libvirt();
    }
    co_return std::move(vm);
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
    co_await suspend_after_crash(host_);
    co_return std::make_unique<Guest>(scheduler_, runtime_, node_.get_name(), vms_.at(config.spec.name()),
                                      config.disks);
  }

  std::unique_ptr<SimulatedVm> wrap_guest(const VmConfig& config, std::unique_ptr<Guest> guest) {
    return std::make_unique<SimulatedVm>(scheduler_, host_, survivors_, config.disks.front().export_name,
                                         std::move(guest), config.run_deadline);
  }

  Scheduler& scheduler_;
  const SimulatedHost& host_;
  Node& node_ = host_.get_node();
  Runtime& runtime_;
  VmOracles& vms_;
  SurvivingGuests& survivors_;
  SurvivingGuests orphans_;
  TaskScope cleanup_;
};

}  // namespace

std::unique_ptr<hypervisor::Hypervisor> create_simulated_hypervisor(Scheduler& scheduler,
                                                                    const SimulatedHost& host,
                                                                    Runtime& runtime, VmOracles& vms,
                                                                    SurvivingGuests& survivors) {
  return std::make_unique<SimulatedHypervisor>(scheduler, host, runtime, vms, survivors);
}

}  // namespace handoff::sim
