#pragma once

#include "hypervisor/qemu/console.h"
#include "hypervisor/qemu/memory_transfer.h"
#include "hypervisor/qemu/process.h"

namespace handoff::qemu {

// A VM that is controlled through the monitor of `process`. One of the initialize methods must succeed first.
class QemuVm final : public hypervisor::VirtualMachine {
 public:
  QemuVm(Network& network, hypervisor::VmConfig config, std::unique_ptr<Process> process,
         std::unique_ptr<Stream> monitor_stream);

  Task<Result<>> initialize_new();
  Task<Result<>> initialize_incoming();
  Task<Result<>> initialize_adopted(ConsoleHistory console_history);

  Task<Result<>> precopy_memory(hypervisor::PrecopyOptions options) override;
  Task<Result<std::string>> stop_for_switchover(Future<TimePoint> stop_time) override;
  bool has_final_memory() const override { return true; }
  Task<Result<>> send_final_memory() override { return transfer_->send_final_pass(); }
  Task<Result<>> load_state(std::string state) override;
  Task<Result<>> check_responsive() override { return run_command("query-status"); }
  Task<Result<>> resume() override;
  std::shared_ptr<Stream> get_memory_stream() const override { return incoming_stream_; }
  Task<Result<>> press_power_button() override { return run_command("system_powerdown"); }
  Task<hypervisor::VmExit> wait_for_exit() override { return exit_.wait(); }
  Task<Result<std::string>> read_console(uint64_t offset) override;
  uint64_t get_console_start_offset() const override { return console_.get_history().start_offset(); }
  Result<std::string> detach() override;

 private:
  Task<Result<>> run_command(std::string command, Json arguments = Json::object());
  Task<Result<std::string>> query_status(std::string command);
  Task<Result<>> wait_for_migration_end();
  Task<Result<>> ensure_guest_runs();
  Task<> interrupt_flushes_periodically() const;
  Task<> retry_failed_writes();
  void handle_event(const Json& event);

  Network& network_;
  hypervisor::VmConfig config_;
  std::unique_ptr<Process> process_;
  Future<hypervisor::VmExit> exit_;
  QmpClient monitor_;
  Console console_{monitor_};
  // Set on a destination until resume.
  std::shared_ptr<Stream> incoming_stream_;
  Future<bool> memory_loaded_;
  // Set on a source from precopy_memory until resume.
  std::unique_ptr<MemoryTransfer> transfer_;
  Future<bool> write_failed_;
  TaskScope tasks_;
};

}  // namespace handoff::qemu
