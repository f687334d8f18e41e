#pragma once

#include "host/hypervisor/hypervisor.h"
#include "host/hypervisor/memory/memory_convergence.h"
#include "host/hypervisor/qemu/transfer/memory_meter.h"

namespace handoff::qemu {

// Sets the capabilities on which both sides must agree. With more than one channel, all but one use multifd.
Task<Result<>> configure_channels(QmpClient& monitor, uint32_t channel_count);
Task<Result<bool>> query_capability(QmpClient& monitor, std::string name);

<<<<<<< released
// Returns only with an error, which may be the end of `input`. Adds the time in which bytes flowed to
// busy_duration. While a write is blocked and should_read_ahead() is true, it continues to read, up to a
// limit.
Task<Result<>> copy_stream(Stream& input, Stream& output, Duration& busy_duration,
                           std::function<bool()> should_read_ahead);

// One outgoing migration of QEMU, whose stream is relayed between QEMU and options.memory_stream.
// Destruction closes QEMU's socket. Like the yank command, that unblocks a QEMU whose destination is frozen.
||||||| 3101ec1
// One outgoing migration of QEMU, whose stream is relayed between `listener` and options.memory_stream.
// Destruction closes QEMU's socket. Like the yank command, that unblocks a QEMU whose destination is frozen.
=======
// One outgoing migration of QEMU, whose channels connect to `listener` and go to options.memory_link.
// Destruction closes them. Like the yank command, that unblocks a QEMU whose destination is frozen.
// In an external migration, libvirt starts the copy and has its channels, and `listener` is null.
>>>>>>> f59c5a9
class MemoryTransfer {
 public:
<<<<<<< released
  // is_single_pass: see needs_single_pass.
  MemoryTransfer(QmpClient& monitor, hypervisor::PrecopyOptions options, bool is_single_pass)
      : monitor_(monitor), options_(std::move(options)), is_single_pass_(is_single_pass) {}
||||||| 3101ec1
  MemoryTransfer(QmpClient& monitor, std::unique_ptr<Listener> listener, hypervisor::PrecopyOptions options)
      : monitor_(monitor), listener_(std::move(listener)), options_(std::move(options)) {}
=======
  MemoryTransfer(QmpClient& monitor, MemoryMeter& meter, std::unique_ptr<Listener> listener,
                 hypervisor::PrecopyOptions options, bool is_single_pass);
  ~MemoryTransfer() { options_.memory_link->close(); }
>>>>>>> f59c5a9

  // Returns when QEMU has stopped the guest, flushed its disks and written its last byte. It then no longer
  // resumes the guest by itself. Fails if QEMU answers no command for freeze_timeout.
  Task<Result<>> copy_memory(Future<TimePoint> stop_time, Duration freeze_timeout);
  // Returns once QEMU has started to log dirty pages.
  Task<bool> wait_until_active() const { return activated_.wait(); }
  // Fails if the guest has run since its stop.
  Result<> check_guest_stopped() const;
  wire::MemoryProgress get_progress() const;
  Duration get_pause_deadline() const { return options_.pause_deadline; }
  bool has_started() const { return has_started_; }
  bool is_external() const { return listener_ == nullptr; }
  bool is_before_final_pass() const { return stop_time_.is_ready() && !has_final_pass_started_; }
  bool has_stopped_guest() const { return stop_time_.is_ready(); }
<<<<<<< released
  bool has_started_final_pass() const { return has_started_final_pass_; }
  bool may_stream_freeze_guest() const;
||||||| 3101ec1
  bool has_started_final_pass() const { return has_started_final_pass_; }
=======
>>>>>>> f59c5a9

  void handle_event(const Json& event);

 private:
  Task<> measure_freezes();
  void record_interruption(Duration duration) const;
  void record_stop(TimePoint event_time);
<<<<<<< released
  Task<Result<>> start_migration(const MemoryConvergence& convergence);
  Task<Result<>> set_downtime_limit(Duration downtime_limit);
  Task<> relay_bytes(Stream& input, Stream& output, Duration& busy_duration);
  void report_failure(const Error& error);
||||||| 3101ec1
  Task<Result<>> start_migration(const MemoryConvergence& convergence);
  Task<Result<>> set_downtime_limit(Duration downtime_limit);
  Task<> relay_connection();
  Task<> relay_bytes(Stream& input, Stream& output, Duration& busy_duration);
  void report_failure(const Error& error);
=======
  Task<Result<>> start_migration(Json parameters);
  Task<> accept_channels();
  Task<Result<>> wait_for_external_start(Json parameters);
  Task<Result<>> set_external_hold(bool should_hold);
>>>>>>> f59c5a9

  QmpClient& monitor_;
<<<<<<< released
||||||| 3101ec1
  std::unique_ptr<Listener> listener_;
=======
  MemoryMeter& meter_;
  std::unique_ptr<Listener> listener_;
>>>>>>> f59c5a9
  hypervisor::PrecopyOptions options_;
<<<<<<< released
  bool is_single_pass_;
  std::unique_ptr<Stream> local_stream_;
  // The first error of the relay. It is also set when the destination closes a complete stream.
  std::optional<Error> relay_error_;
  // For how long each direction of the relay has carried bytes.
  Duration send_duration_{};
  Duration receive_duration_{};
||||||| 3101ec1
  std::unique_ptr<Stream> local_stream_;
  // The first error of the relay. It is also set when the destination closes a complete stream.
  std::optional<Error> relay_error_;
  // For how long each direction of the relay has carried bytes.
  Duration send_duration_{};
  Duration receive_duration_{};
=======
  // See needs_single_pass.
  bool is_single_pass_;
  // Set when the copy starts.
  std::optional<hypervisor::MemoryConvergence> convergence_;
>>>>>>> f59c5a9
  Duration throttle_duration_{};
  // Of the latest synchronization of the dirty bitmap, after the first pass.
  TimePoint synchronization_time_ = kNoDeadline;
  bool has_started_ = false;
  bool has_guest_resumed_ = false;
  bool has_final_pass_started_ = false;
  // The bandwidth limit that libvirt had set, while this object holds its copy back.
  std::optional<uint64_t> saved_bandwidth_;
  Future<bool> set_up_;
  Future<bool> activated_;
  Future<TimePoint> stop_time_;
  Future<Result<>> completed_;
  TaskScope connections_;
  TaskScope freeze_probe_;
  // Ends with the first pass, after which QEMU's dirty bitmap gives the rate.
  TaskScope measurements_;
};

}  // namespace handoff::qemu
