#include "hypervisor/qemu/qemu_vm.h"

#include "common/log.h"

namespace handoff::qemu {
namespace {

constexpr Duration kStatusPollInterval = 1ms;
constexpr Duration kFlushInterruptInterval = 20ms;
constexpr Duration kWriteRetryInterval = 100ms;
// From the end of the monitor connection to the exit of the process.
constexpr Duration kExitTimeout = 2s;
// A migration that is in pre-switchover for this long after an abort has not received migrate-continue.
constexpr Duration kContinueTimeout = 2s;

bool has_migration_ended(const std::string& status) {
  return status.empty() || status == "completed" || status == "failed" || status == "cancelled";
}

}  // namespace

QemuVm::QemuVm(Network& network, hypervisor::VmConfig config, std::unique_ptr<Process> process,
               std::unique_ptr<Stream> monitor_stream)
    : network_(network),
      config_(std::move(config)),
      process_(std::move(process)),
      monitor_(std::move(monitor_stream), std::bind_front(&QemuVm::handle_event, this)) {
  tasks_.spawn([this]() -> Task<> { exit_.set_value({.reason = co_await process_->wait_for_exit()}); });
  tasks_.spawn(retry_failed_writes());
}

Task<Result<>> QemuVm::initialize_new() {
  CO_RETURN_IF_ERROR(co_await run_command("qmp_capabilities"));
  co_return co_await run_command("cont");
}

Task<Result<>> QemuVm::initialize_incoming() {
  CO_RETURN_IF_ERROR(co_await run_command("qmp_capabilities"));
  CO_RETURN_IF_ERROR(co_await enable_capabilities(monitor_, {}));
  const std::string address = process_->get_directory().get_incoming_memory_address();
  CO_RETURN_IF_ERROR(co_await run_command("migrate-incoming", {{"uri", address}}));
  CO_ASSIGN_OR_RETURN(incoming_stream_, co_await network_.connect(address));
  co_return {};
}

// Does not wait for QEMU, which may be blocked in a flush until the caller serves the disks.
Task<Result<>> QemuVm::initialize_adopted(ConsoleHistory console_history) {
  console_.set_history(std::move(console_history));
  tasks_.spawn([this]() -> Task<> {
    std::ignore = co_await run_command("qmp_capabilities");
    const std::string status = (co_await query_status("query-status")).value_or("");
    if (status == "shutdown") {
      exit_.set_value({.is_guest_shutdown = true, .reason = "the guest powered itself off"});
    } else if (status == "io-error") {
      write_failed_.set_value(true);
    }
  });
  co_return {};
}

// QEMU chooses when it stops the guest, so the copy starts only after admission.
Task<Result<>> QemuVm::precopy_memory(hypervisor::PrecopyOptions options) {
  CO_ASSIGN_OR_RETURN(auto listener,
                      network_.listen(process_->get_directory().get_outgoing_memory_address()));
  transfer_ = std::make_unique<MemoryTransfer>(monitor_, std::move(listener), std::move(options));
  co_return {};
}

Task<Result<std::string>> QemuVm::stop_for_switchover(Future<TimePoint> stop_time) {
  // The first fetch leaves little output for the second, which overlaps QEMU's flush.
  CO_RETURN_IF_ERROR(co_await console_.fetch_output());
  const Future<Result<>> last_fetch;
  TaskScope scope;
  scope.spawn([&]() -> Task<> {
    co_await stop_time.wait();
    last_fetch.set_value(co_await console_.fetch_output());
  });
  CO_RETURN_IF_ERROR(co_await transfer_->copy_until_switchover(stop_time));
  CO_RETURN_IF_ERROR(co_await last_fetch.wait());
  co_return console_.get_history().SerializeAsString();
}

Task<Result<>> QemuVm::load_state(std::string state) {
  ConsoleHistory history;
  if (!history.ParseFromString(state)) {
    co_return make_error(ErrorCode::kProtocolError, "vm_state is malformed: size={}", state.size());
  }
  console_.set_history(std::move(history));
  // QEMU exits if it cannot load the stream.
  co_await memory_loaded_.wait();
  co_return {};
}

Task<Result<>> QemuVm::resume() {
  if (std::exchange(incoming_stream_, nullptr)) {
    co_return co_await run_command("cont");
  }
  const bool has_started_final_pass = transfer_ && transfer_->has_started_final_pass();
  transfer_.reset();
  TaskScope interrupter;
  interrupter.spawn(interrupt_flushes_periodically());
  // If migrate_cancel interrupts the final pass, QEMU 7.2 can resume the guest with inactive disks, and
  // aborts at its next write. Closing the stream has already made that pass fail, which reactivates them.
  if (!has_started_final_pass) {
    std::ignore = co_await monitor_.execute_command("migrate_cancel");
  }
  CO_RETURN_IF_ERROR(co_await wait_for_migration_end());
  CO_RETURN_IF_ERROR(co_await ensure_guest_runs());
  // The destination announces the guest's MAC addresses when it has loaded the state, before any commit.
  co_return co_await run_command("announce-self",
                                 {{"initial", 50}, {"max", 550}, {"rounds", 5}, {"step", 100}});
}

Task<Result<std::string>> QemuVm::read_console(uint64_t offset) {
  CO_RETURN_IF_ERROR(co_await console_.fetch_output());
  co_return console_.get_output(offset);
}

Result<std::string> QemuVm::detach() {
  RETURN_IF_ERROR(process_->detach());
  DetachedState state;
  state.set_instance_directory(process_->get_directory().path);
  *state.mutable_console() = console_.get_history();
  return state.SerializeAsString();
}

// If QEMU has exited, the error has its last output.
Task<Result<>> QemuVm::run_command(std::string command, Json arguments) {
  const Result<Json> result = co_await monitor_.execute_command(std::move(command), std::move(arguments));
  if (result) {
    co_return {};
  }
  if (result.error().code == ErrorCode::kUnavailable) {
    if (const auto exit = co_await exit_.wait_until(get_time() + kExitTimeout)) {
      co_return make_error(ErrorCode::kFailedPrecondition, "{}", exit->reason);
    }
  }
  co_return Failure(result.error());
}

// Retries after a timeout, because the caller's failure would destroy a VM that only waits for storage.
Task<Result<std::string>> QemuVm::query_status(std::string command) {
  while (true) {
    const Result<Json> result = co_await monitor_.execute_command(command);
    if (result) {
      co_return get_string(*result, "/status");
    }
    if (result.error().code != ErrorCode::kTimeout) {
      co_return Failure(result.error());
    }
  }
}

Task<Result<>> QemuVm::wait_for_migration_end() {
  const TimePoint continue_deadline = get_time() + kContinueTimeout;
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::string status, co_await query_status("query-migrate"));
    if (has_migration_ended(status)) {
      co_return {};
    }
    if (status == "pre-switchover" && get_time() > continue_deadline) {
      std::ignore = co_await monitor_.execute_command("migrate_cancel");
    }
    co_await sleep_for(kStatusPollInterval);
  }
}

// After a failed or cancelled migration QEMU resumes the guest by itself. After a completed one it does not.
Task<Result<>> QemuVm::ensure_guest_runs() {
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::string status, co_await query_status("query-status"));
    if (status == "postmigrate" || status == "paused" || status == "io-error") {
      CO_RETURN_IF_ERROR(co_await run_command("cont"));
    } else if (status == "finish-migrate") {
      co_await sleep_for(kStatusPollInterval);
    } else {
      co_return {};
    }
  }
}

// QEMU flushes its disks whenever it stops the guest, and answers no command until then. If storage is
// stalled, only an error reply lets the guest continue.
Task<> QemuVm::interrupt_flushes_periodically() const {
  while (true) {
    co_await sleep_for(kFlushInterruptInterval);
    config_.interrupt_flushes();
  }
}

Task<> QemuVm::retry_failed_writes() {
  while (true) {
    co_await write_failed_.wait();
    co_await sleep_for(kWriteRetryInterval);
    // During a handoff, only resume may start the guest.
    if (!transfer_ && !incoming_stream_) {
      write_failed_ = {};
      std::ignore = co_await run_command("cont");
    }
  }
}

void QemuVm::handle_event(const Json& event) {
  const std::string name = get_string(event, "/event");
  log_debug("QEMU event: vm={} event={} status={}", config_.spec.name(), name,
            get_string(event, "/data/status"));
  if (name == "SHUTDOWN" && get_string(event, "/data/reason") == "guest-shutdown") {
    exit_.set_value({.is_guest_shutdown = true, .reason = "the guest powered itself off"});
  } else if (name == "BLOCK_IO_ERROR" && get_string(event, "/data/action") == "stop") {
    write_failed_.set_value(true);
  } else if (transfer_) {
    transfer_->handle_event(event);
  } else if (name == "MIGRATION" && get_string(event, "/data/status") == "completed") {
    memory_loaded_.set_value(true);
  }
}

}  // namespace handoff::qemu
