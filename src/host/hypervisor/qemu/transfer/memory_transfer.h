#pragma once

#include "host/hypervisor/hypervisor.h"
#include "host/hypervisor/memory/memory_convergence.h"
#include "host/hypervisor/qemu/transfer/memory_meter.h"

namespace handoff::qemu {

// How a copy avoids the writes that QEMU's emulator loses at a synchronization of its dirty bitmap.
enum class CopyMode {
  kAccelerated,
  // See needs_single_pass.
  kSinglePass,
  // Throttling starts a timer that synchronizes within a pass of over 5 s, which can end the logging of a
  // page. The copy aborts after such a pass. In an external migration, libvirt's client decides.
  kEmulatedWithoutThrottle,
  kEmulatedWithThrottle,
};

// Sets the capabilities on which both sides must agree. With more than one channel, all but one use multifd.
Task<Result<>> configure_channels(QmpClient& monitor, uint32_t channel_count, bool may_throttle);
Task<Result<bool>> query_capability(QmpClient& monitor, std::string name);

// One outgoing migration of QEMU, whose channels go to options.memory_link. Destruction closes them. Like the
// yank command, that unblocks a QEMU whose destination is frozen.
// QEMU connects to `listener`. If that is null, the only channel is a socket pair.
// In an external migration, libvirt starts the copy and has its channels.
class MemoryTransfer {
 public:
  MemoryTransfer(QmpClient& monitor, MemoryMeter& meter, std::unique_ptr<Listener> listener,
                 hypervisor::PrecopyOptions options, CopyMode mode, uint64_t qemu_major_version);
  ~MemoryTransfer() { options_.memory_link->close(); }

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
  bool is_external() const { return options_.external_copy_allowed.has_value(); }
  bool is_before_final_pass() const { return stop_time_.is_ready() && !has_started_final_pass(); }
  bool has_stopped_guest() const { return stop_time_.is_ready(); }
  // Until then, migrate_cancel is safe, unless libvirt controls the migration.
  bool has_started_final_pass() const { return final_pass_started_.is_ready(); }
  Task<bool> wait_for_final_pass() const { return final_pass_started_.wait(); }

  // A client of libvirt may pause the guest so that the copy converges. The pause deadline then starts only
  // with the final pass.
  void allow_client_pause() { is_client_pause_allowed_ = true; }
  void handle_event(const Json& event);
  // Precondition: !has_stopped_guest().
  void record_stop(TimePoint event_time);
  // Makes an external migration fail, unless it has completed or has no channel that QEMU can shut down.
  void yank_channels();

 private:
  Result<> record_sample(const hypervisor::MemorySample& sample);
  Task<> classify_stop();
  Task<> measure_freezes();
  void record_interruption(Duration duration) const;
  bool may_stream_freeze_guest() const;
  Task<> control_read_ahead();
  Task<> start_final_pass();
  void handle_suspension();
  Task<Result<>> start_migration(Json parameters);
  Task<> accept_channels();
  Task<Result<>> wait_for_external_start(Json parameters);
  Task<Result<>> set_external_hold(bool should_hold);

  QmpClient& monitor_;
  MemoryMeter& meter_;
  std::unique_ptr<Listener> listener_;
  hypervisor::PrecopyOptions options_;
  CopyMode mode_;
  // An emulated guest's copy has the capability auto-converge.
  bool has_unsafe_timer_ = false;
  uint64_t qemu_major_version_;
  // Set when the copy starts.
  std::optional<hypervisor::MemoryConvergence> convergence_;
  Duration throttle_duration_{};
  // Of the latest synchronization of the dirty bitmap, after the first pass.
  TimePoint synchronization_time_ = kNoDeadline;
  bool is_client_pause_allowed_ = false;
  // The start of a stop whose cause is still unknown, and of a pause by a client.
  std::optional<TimePoint> unclassified_stop_time_;
  std::optional<TimePoint> client_pause_time_;
  bool has_started_ = false;
  bool has_guest_resumed_ = false;
  bool has_guest_suspended_ = false;
  // The bandwidth limit that libvirt had set, while this object holds its copy back.
  std::optional<uint64_t> saved_bandwidth_;
  Future<bool> set_up_;
  Future<bool> activated_;
  Future<TimePoint> stop_time_;
  Future<bool> switchover_reached_;
  Future<bool> final_pass_started_;
  Future<Result<>> completed_;
  TaskScope tasks_;
  TaskScope freeze_probe_;
  // Ends with the first pass, after which QEMU's dirty bitmap gives the rate.
  TaskScope measurements_;
};

}  // namespace handoff::qemu
