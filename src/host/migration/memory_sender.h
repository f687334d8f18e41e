#pragma once

#include "host/migration/memory_channel.h"
#include "host/migration/memory_link_state.h"
#include "protocol/migration.pb.h"

namespace handoff::migration {

struct MemoryDestination {
  Endpoint endpoint;
  wire::HandoffId id;
  uint32_t channel_count = 0;
};

// Gives each channel a peer connection of its own, so it is authenticated like all others, and no switchover
// request queues behind guest memory. Destruction closes the channels.
class MemorySender final : public hypervisor::MemoryLink {
 public:
  // Every byte counts against `limiter`, and all but those of the final pass wait for it.
  MemorySender(MemoryEnvironment environment, MemoryDestination destination,
               std::shared_ptr<BandwidthLimiter> limiter);
  ~MemorySender() override { close(); }

  // Completes the handshakes of all channels before the hypervisor needs them. The destination learns what a
  // connection is for only from add_channel.
  Task<Result<>> open_connections();

  uint32_t get_channel_count() const override { return destination_.channel_count; }
  void add_channel(std::unique_ptr<Stream> input) override;
  bool report_external_copy(uint64_t sent_bytes) override {
    return state_->report_external_copy(sent_bytes, get_time());
  }
  void set_priority(hypervisor::MemoryPriority priority) override {
    state_->set_priority(priority, get_time());
  }
  void set_read_ahead(bool is_enabled) override { state_->set_read_ahead(is_enabled); }
  void set_switchover_offset(uint64_t sent_bytes) override { state_->set_switchover_offset(sent_bytes); }
  void request_switchover() override { state_->request_switchover(get_time()); }
  bool can_switch_over() override { return state_->can_switch_over(get_time()); }
  hypervisor::MemoryLinkStatistics get_statistics() const override {
    return state_->get_statistics(get_time());
  }
  std::optional<Error> get_error() const override { return state_->get_error(); }
  void close() override;

  // Makes and ends the reservations of set_switchover_offset until it is cancelled. Without this task, the
  // copy needs none. reserve_destination sends ReserveSwitchoverRequest.is_needed, and returns is_granted.
  Task<> maintain_reservation(std::function<Task<Result<bool>>(bool)> reserve_destination);

  MemoryLinkState& get_state() { return *state_; }
  // While paused, only a final pass is sent.
  void set_paused(bool is_paused) { state_->set_paused(is_paused); }
  // The link is also paused while it has sent at least byte_count bytes.
  void set_byte_limit(uint64_t byte_count) { state_->set_byte_limit(byte_count); }

 private:
  Task<> start_channel(std::unique_ptr<Stream> input);
  Task<Result<>> open_connection();
  Task<> hold_reservation(std::function<Task<Result<bool>>(bool)> reserve_destination);
  Task<> wait_for_reservation_need(bool is_needed);
  Task<Result<std::unique_ptr<Stream>>> connect_channel();

  MemoryEnvironment environment_;
  MemoryDestination destination_;
  std::shared_ptr<BandwidthLimiter> limiter_;
  std::shared_ptr<MemoryLinkState> state_;
  std::vector<std::unique_ptr<Stream>> idle_connections_;
  std::vector<TaskRunner::Handle> channels_;
  TaskScope connections_;
};

}  // namespace handoff::migration
