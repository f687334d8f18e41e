#pragma once

#include "hypervisor/hypervisor.h"
#include "hypervisor/qemu/memory_convergence.h"
#include "hypervisor/qemu/qmp_client.h"

namespace handoff::qemu {

// Enables the migration capabilities that both sides need, and `names`.
Task<Result<>> enable_capabilities(QmpClient& monitor, std::vector<std::string> names);

// Returns only with an error, which may be the end of `input`. Adds the time in which bytes flowed to
// busy_duration. While a write is blocked and should_read_ahead() is true, it continues to read, up to a
// limit.
Task<Result<>> copy_stream(Stream& input, Stream& output, Duration& busy_duration,
                           std::function<bool()> should_read_ahead);

// One outgoing migration of QEMU, whose stream is relayed between QEMU and options.memory_stream.
// Destruction closes QEMU's socket. Like the yank command, that unblocks a QEMU whose destination is frozen.
class MemoryTransfer {
 public:
  // is_single_pass: see needs_single_pass.
  MemoryTransfer(QmpClient& monitor, hypervisor::PrecopyOptions options, bool is_single_pass)
      : monitor_(monitor), options_(std::move(options)), is_single_pass_(is_single_pass) {}

  // Copies memory until QEMU has stopped the guest and flushed its disks. Fails if QEMU answers no command
  // for freeze_timeout.
  Task<Result<>> copy_until_switchover(Future<TimePoint> stop_time, Duration freeze_timeout);
  // Returns once QEMU has started to log dirty pages.
  Task<bool> wait_until_active() const { return activated_.wait(); }
  Duration get_pause_deadline() const { return options_.pause_deadline; }
  // After success, QEMU no longer resumes the guest by itself.
  Task<Result<>> send_final_pass();
  bool has_started() const { return has_started_; }
  bool has_stopped_guest() const { return stop_time_.is_ready(); }
  bool has_started_final_pass() const { return has_started_final_pass_; }
  bool may_stream_freeze_guest() const;

  void handle_event(const Json& event);

 private:
  Task<> measure_freezes();
  void record_interruption(Duration duration) const;
  void record_stop(TimePoint event_time);
  Task<Result<>> start_migration(const MemoryConvergence& convergence);
  Task<Result<>> set_downtime_limit(Duration downtime_limit);
  Task<> relay_bytes(Stream& input, Stream& output, Duration& busy_duration);
  void report_failure(const Error& error);

  QmpClient& monitor_;
  hypervisor::PrecopyOptions options_;
  bool is_single_pass_;
  std::unique_ptr<Stream> local_stream_;
  // The first error of the relay. It is also set when the destination closes a complete stream.
  std::optional<Error> relay_error_;
  // For how long each direction of the relay has carried bytes.
  Duration send_duration_{};
  Duration receive_duration_{};
  Duration throttle_duration_{};
  // Of the latest synchronization of the dirty bitmap, after the first pass.
  TimePoint synchronization_time_ = kNoDeadline;
  bool has_started_ = false;
  bool has_started_final_pass_ = false;
  Future<bool> activated_;
  Future<TimePoint> stop_time_;
  Future<Result<>> switchover_reached_;
  Future<Result<>> completed_;
  TaskScope relays_;
  TaskScope freeze_probe_;
};

}  // namespace handoff::qemu
