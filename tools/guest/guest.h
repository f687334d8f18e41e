#pragma once

#include <map>

#include "base/io/runtime.h"
#include "base/io/sync.h"
#include "tools/checker/format/stall_tracker.h"
#include "tools/guest/guest_disks.h"
#include "tools/guest/history_recorder.h"
#include "tools/guest/load_curve.h"
#include "tools/guest/memory_receiver.h"
#include "tools/guest/memory_sender.h"
#include "tools/guest/request_generator.h"

namespace handoff::guest {

// What the guests of one shard share. It outlives them.
struct GuestEnvironment {
  Runtime& runtime;
  std::string host_name;
  // If null, no history is recorded.
  HistorySink* history = nullptr;
};

// One copy of a stand-in VM: it schedules requests, and records them and its life cycle.
// Two writes to one sector are never in flight together, so their counters order them.
class Guest {
 public:
  // Precondition: as for RequestGenerator.
  Guest(const GuestEnvironment& environment, wire::CreateGuestRequest config);

  // Connects to the disks, and boots if config.boot_epoch is present.
  Task<Result<>> start();
  // Both accept the channels on `address`.
  Result<> listen_for_memory(const std::string& address, size_t channel_count);
  Result<> start_memory_copy(const std::string& address, size_t channel_count);
  // The throttle slows only the writes to RAM, and lasts until resume.
  Task<Result<wire::MemoryCopyStatus>> wait_for_memory_copy(Duration downtime_limit,
                                                            uint32_t throttle_percentage);
  // Stops submitting requests, and returns the duration of the I/O stall that ran into the stop.
  Result<Duration> stop();
  bool can_save_state_at_once() const { return in_flight_requests_.empty() && !memory_sender_; }
  // Returns the state of a stopped guest once no request is in flight and the final pass is written.
  Task<Result<wire::GuestState>> save_state();
  // After listen_for_memory, it waits for RAM and verifies it.
  Task<Result<>> load_state(wire::GuestState state);
  // Ends a memory copy. Returns when a read and a write have completed, or at once if the guest is running.
  Task<Result<>> resume();
  // Cancels the requests in flight. Only the first call has an effect.
  void terminate(std::string reason);

  // Returns the argument of terminate.
  Task<std::string> wait_for_exit() const { return exit_reason_.wait(); }
  std::string format_status() const;

 private:
  enum class Phase { kConnecting, kIncoming, kStopped, kRunning, kExited };

  std::string_view get_phase_name() const;
  Result<> check_phase(Phase expected_phase, std::string_view operation) const;
  void initialize_state();
  void start_running();
  Duration get_guest_time() const { return get_time() - guest_time_origin_; }
  bool is_initial_dirty_done() const;
  Result<std::unique_ptr<Listener>> listen_for_channels(const std::string& address,
                                                        size_t channel_count) const;
  double get_page_write_count() const;
  void set_memory_throttle(uint32_t percentage);
  void cancel_memory_copy();

  // The submit_ functions submit what is due and not blocked. A returned time is when to call them again.
  Task<> dispatch_requests();
  void submit_resume_probes();
  void submit_initial_dirty_writes();
  TimePoint submit_flushes();
  TimePoint submit_arrivals();
  TimePoint get_next_arrival_time() const;
  double get_backlog_count() const;
  void drop_arrivals(double count);
  void advance_arrival();
  // Returns false if `request` overlaps a write in flight.
  bool try_submit_request(const checker::Request& request);
  Task<> run_request(checker::Request request, uint64_t counter);
  void handle_acknowledged_write(const checker::Request& request);
  void record_event(checker::Event event);

  const GuestEnvironment& environment_;
  const wire::CreateGuestRequest config_;
  const RequestGenerator generator_;
  const LoadCurve load_curve_;
  const GuestMemory memory_;

  Phase phase_ = Phase::kConnecting;
  wire::GuestState state_;
  // Valid while the guest runs.
  TimePoint guest_time_origin_;
  std::optional<HistoryRecorder> recorder_;
  const Future<std::string> exit_reason_;

  // The key is the counter.
  std::map<uint64_t, checker::Request> in_flight_requests_;
  size_t in_flight_flush_count_ = 0;
  size_t in_flight_initial_dirty_count_ = 0;
  std::vector<checker::Request> unsent_probes_;
  size_t incomplete_probe_count_ = 0;
  uint64_t error_count_ = 0;
  checker::StallTracker stalls_;
  // Notified when a request completes or the phase changes.
  Condition changed_;

  // While the guest runs, state_ has the page writes until this time.
  TimePoint page_write_count_time_;
  uint32_t throttle_percentage_ = 0;
  // Calls in progress share ownership.
  std::shared_ptr<MemorySender> memory_sender_;
  std::optional<MemoryReceiver> memory_receiver_;

  GuestDisks disks_;
  TaskScope requests_;
  TaskScope dispatcher_;
};

}  // namespace handoff::guest
