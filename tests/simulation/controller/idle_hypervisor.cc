#include "tests/simulation/controller/idle_hypervisor.h"

namespace handoff::sim {
namespace {

using hypervisor::VirtualMachine;
using hypervisor::VmConfig;
using VmResult = Result<std::unique_ptr<VirtualMachine>>;

class IdleVm : public VirtualMachine {
 public:
  IdleVm(GuestTable& guests, std::string name, std::string host_name)
      : guests_(guests), name_(std::move(name)), guest_{std::move(host_name)} {}
  ~IdleVm() override { stop_guest(); }

  Task<Result<>> precopy_memory(hypervisor::PrecopyOptions /*options*/) override {
    co_await sleep_for(guests_.precopy_duration);
    co_return {};
  }
  Task<Result<std::string>> stop_for_switchover(Future<TimePoint> stop_time) override {
    stop_guest();
    stop_time.set_value(get_time());
    co_return "";
  }
  Task<Result<>> load_state(std::string /*state*/) override { co_return {}; }
  Task<Result<>> check_responsive() override { co_return {}; }
  Task<Result<>> resume() override {
    stop_guest();
    entry_ = guests_.running_guests.emplace(name_, guest_);
    co_return {};
  }
  Task<hypervisor::VmExit> wait_for_exit() override { return guest_.exit.wait(); }
  Task<Result<std::string>> read_console(uint64_t offset) override {
    co_return ("console of " + name_).substr(offset);
  }
  Result<std::string> detach() override { return name_; }

 private:
  void stop_guest() {
    if (entry_) {
      guests_.running_guests.erase(*std::exchange(entry_, std::nullopt));
    }
  }

  GuestTable& guests_;
  std::string name_;
  GuestTable::RunningGuest guest_;
  std::optional<decltype(GuestTable::running_guests)::iterator> entry_;
};

class IdleHypervisor : public hypervisor::Hypervisor {
 public:
  IdleHypervisor(GuestTable& guests, std::string host_name)
      : guests_(guests), host_name_(std::move(host_name)) {}

  Task<VmResult> boot_vm(VmConfig config) override {
    CO_ASSIGN_OR_RETURN(auto vm, co_await adopt_vm(config, ""));
    ++guests_.boot_counts[config.spec.name()];
    co_return std::move(vm);
  }
  Task<VmResult> create_incoming_vm(VmConfig config) override {
    if (guests_.broken_host == host_name_) {
      co_return make_error(ErrorCode::kInternal, "injected hypervisor failure");
    }
    co_return std::make_unique<IdleVm>(guests_, config.spec.name(), host_name_);
  }
  Task<VmResult> adopt_vm(VmConfig config, std::string /*detached_state*/) override {
    CO_ASSIGN_OR_RETURN(auto vm, co_await create_incoming_vm(config));
    CO_RETURN_IF_ERROR(co_await vm->resume());
    co_return std::move(vm);
  }

 private:
  GuestTable& guests_;
  std::string host_name_;
};

}  // namespace

std::unique_ptr<hypervisor::Hypervisor> create_idle_hypervisor(GuestTable& guests, std::string host_name) {
  return std::make_unique<IdleHypervisor>(guests, std::move(host_name));
}

}  // namespace handoff::sim
