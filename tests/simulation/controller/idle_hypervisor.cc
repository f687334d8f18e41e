#include "tests/simulation/controller/idle_hypervisor.h"

#include <gtest/gtest.h>

namespace handoff::sim {
namespace {

using hypervisor::VirtualMachine;
using hypervisor::VmConfig;
using VmResult = Result<std::unique_ptr<VirtualMachine>>;

wire::VmSpec make_domain_spec(const std::string& name, const GuestTable::Domain& domain) {
  wire::VmSpec spec;
  spec.set_name(name);
  wire::LibvirtDomain& definition = *spec.mutable_qemu()->mutable_domain();
  definition.set_uuid(name);
  definition.set_host_name(domain.host_name);
  definition.mutable_disks()->Assign(domain.disk_names.begin(), domain.disk_names.end());
  definition.set_digest(std::hash<std::string>()(definition.SerializeAsString()) | 1);
  return spec;
}

class IdleVm : public VirtualMachine {
 public:
  IdleVm(GuestTable& guests, const VmConfig& config, std::string host_name)
      : guests_(guests),
        name_(config.spec.name()),
        guest_{.host_name = std::move(host_name), .set_pin = config.set_pin},
        run_deadline_(config.run_deadline),
        publish_spec_(config.publish_spec) {
    run_deadline_->set_observer([this] { record_run_deadline(); });
  }
  ~IdleVm() override {
    run_deadline_->set_observer(nullptr);
    stop_guest();
  }

  Task<Result<>> precopy_memory(hypervisor::PrecopyOptions options) override {
    options.external_copy_allowed.value_or(Future<bool>()).set_value(true);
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
    record_run_deadline();
    co_return {};
  }
  Task<hypervisor::VmExit> wait_for_exit() override { return guest_.exit.wait(); }
  Task<Result<std::string>> read_console(uint64_t offset) override {
    co_return ("console of " + name_).substr(offset);
  }
  Task<Result<wire::ChangeDomainResponse>> change_domain(wire::ChangeDomainRequest request) override {
    GuestTable::Domain& domain = guests_.domains.at(name_);
    if (request.release()) {
      domain.is_unmanaged = true;
      guest_.exit.set_value({.is_guest_shutdown = true, .reason = "the domain was released"});
    } else if (request.has_detach_disk()) {
      domain.disk_names.erase(request.detach_disk());
    } else if (!request.target().empty()) {
      CO_RETURN_IF_ERROR(domain.plug_result);
      domain.disk_names.insert(request.attach_disk());
    }
    publish_spec_(make_domain_spec(name_, domain));
    co_return wire::ChangeDomainResponse();
  }
  Result<std::string> detach() override {
    is_detached_ = true;
    return std::to_string(id_);
  }

 private:
  void record_run_deadline() {
    if (!entry_ || is_detached_ || guests_.simulation == nullptr) {
      return;
    }
    const Duration now = guests_.simulation->get_elapsed_time();
    auto& deadlines = guests_.run_deadlines[name_];
    deadlines[id_] = now + (std::clamp(run_deadline_->get_time(), get_time(), get_time() + 24h) - get_time());
    std::erase_if(deadlines, [now](const auto& entry) { return entry.second <= now; });
    EXPECT_LE(deadlines.size(), 1) << "two guests execute at once: vm=" << name_
                                   << " host=" << guest_.host_name << " elapsed_ms=" << now / 1ms;
  }

  void stop_guest() {
    if (!is_detached_) {
      guests_.run_deadlines[name_].erase(id_);
    }
    if (entry_) {
      guests_.running_guests.erase(*std::exchange(entry_, std::nullopt));
    }
  }

  GuestTable& guests_;
  std::string name_;
  GuestTable::RunningGuest guest_;
  std::shared_ptr<hypervisor::RunDeadline> run_deadline_;
  std::function<void(const wire::VmSpec&)> publish_spec_;
  uint64_t id_ = ++guests_.last_guest_id;
  bool is_detached_ = false;
  std::optional<decltype(GuestTable::running_guests)::iterator> entry_;
};

class IdleHypervisor : public hypervisor::Hypervisor {
 public:
  IdleHypervisor(GuestTable& guests, std::string host_name)
      : guests_(guests), host_name_(std::move(host_name)) {}

  Task<VmResult> boot_vm(VmConfig config) override {
    if (const auto& start = config.external_start) {
      start->accepted_definition.set_value("");
      for (const TimePoint deadline = get_time() + 10s; !start->process_started.is_ready();) {
        if (co_await start->abandoned.wait_until(get_time() + 1ms) || get_time() > deadline) {
          co_return make_error(ErrorCode::kFailedPrecondition, "libvirt has not started the process");
        }
      }
    }
    CO_ASSIGN_OR_RETURN(auto vm, co_await adopt_vm(config, "0"));
    const auto domain = guests_.domains.find(config.spec.name());
    const bool was_running = domain != guests_.domains.end() && domain->second.host_name == host_name_ &&
                             std::exchange(domain->second.is_unmanaged, false);
    guests_.boot_counts[config.spec.name()] += was_running ? 0 : 1;
    co_return std::move(vm);
  }
  Task<Result<wire::InspectDomainResponse>> inspect_domain(wire::InspectDomainRequest request) override {
    const auto domain = guests_.domains.find(request.name());
    if (domain == guests_.domains.end() || domain->second.host_name != host_name_) {
      co_return make_error(ErrorCode::kNotFound, "libvirt has no domain {}", request.name());
    }
    wire::InspectDomainResponse response;
    *response.mutable_spec() = make_domain_spec(request.name(), domain->second);
    const auto [first, last] = guests_.running_guests.equal_range(request.name());
    response.set_is_running(domain->second.is_unmanaged ||
                            std::any_of(first, last, [this](const auto& entry) {
                              return entry.second.host_name == host_name_ && !entry.second.exit.is_ready();
                            }));
    response.set_is_unsupervised(request.has_recorded() && domain->second.is_unmanaged);
    co_return response;
  }
  Task<Result<>> bind_domain(wire::BindDomainRequest request, hypervisor::ExportBinding binding) override {
    guests_.domains.at(request.vm_name()).attachment_id = binding.attachment_id;
    co_return {};
  }
  Task<VmResult> create_incoming_vm(VmConfig config) override {
    if (guests_.broken_host == host_name_) {
      co_return make_error(ErrorCode::kInternal, "injected hypervisor failure");
    }
    co_return std::make_unique<IdleVm>(guests_, config, host_name_);
  }
  Task<VmResult> adopt_vm(VmConfig config, std::string detached_state) override {
    guests_.run_deadlines[config.spec.name()].erase(std::stoull(detached_state));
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
