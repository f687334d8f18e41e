#pragma once

#include <mutex>

#include "base/common/bandwidth_limiter.h"
#include "base/common/link_priority.h"
#include "host/hypervisor/memory_link.h"

namespace handoff::migration {

// What the CopySchedulers of both hosts allow a copy.
struct LinkAccess {
  bool may_send = true;
  bool is_shared = false;
  // The copies that precede it on the source.
  size_t predecessor_count = 0;
};

// What the channels of one MemorySender share with each other and with its shard. Thread-safe.
class MemoryLinkState {
 public:
  MemoryLinkState(std::shared_ptr<LinkPriority> link_priority, TimePoint now)
      : link_priority_(std::move(link_priority)), update_time_(now), progress_time_(now) {}

  // kFinalPass is permanent.
  void set_priority(hypervisor::MemoryPriority priority, TimePoint now);
  bool is_exclusive() const { return priority_ == hypervisor::MemoryPriority::kBusyGuest; }
  void set_access(LinkAccess access, TimePoint now);
  void set_switchover_offset(uint64_t sent_bytes);
  bool needs_reservation(TimePoint now) const;
  void set_reserved(bool is_reserved);
  bool has_reservation() const;
  void request_switchover(TimePoint now);
  bool can_switch_over(TimePoint now);
  bool is_final_pass() const { return priority_ == hypervisor::MemoryPriority::kFinalPass; }
  void set_read_ahead(bool is_enabled) { should_read_ahead_ = is_enabled; }
  bool should_read_ahead() const { return should_read_ahead_; }
  void set_paused(bool is_paused);
  bool is_paused() const;
  void set_byte_limit(uint64_t byte_count);
  // Called by a channel that has a chunk. Returns true if the chunk must wait for admission or other traffic.
  bool should_hold_chunk(TimePoint now);
  // See MemoryLink.
  bool report_external_copy(uint64_t sent_bytes, TimePoint now);

  void add_channel();
  // For a channel's flow::Window. A copy gets half of the queue budget of its predecessor, so the queue on
  // the link does not grow with the number of copies.
  double get_channel_share() const;
  // The end of the last channel ends the claims.
  void remove_channel();
  // Bytes are pending from the end of their hold until their acknowledgement.
  void add_pending_bytes(uint64_t size, TimePoint now);
  void acknowledge_bytes(uint64_t size, TimePoint now);
  // The destination may block one channel until another delivers, so only all of them together can stall.
  Duration get_stall_duration(TimePoint now);
  // A wait for the bandwidth limit counts as progress.
  void record_limit_wait(TimePoint now);
  // Returns the last time at which a chunk waited for it.
  TimePoint get_limit_wait_time() const;
  hypervisor::MemoryLinkStatistics get_statistics(TimePoint now);

  // Only the first error is kept. It ends the claims.
  void set_error(const Error& error);
  std::optional<Error> get_error() const;

 private:
  // Precondition of these three: mutex_ is locked.
  bool is_suspended() const { return is_paused_ || statistics_.sent_bytes >= byte_limit_; }
  bool has_reached_offset() const { return statistics_.sent_bytes + pending_bytes_ >= switchover_offset_; }
  bool is_blocked() const { return is_suspended() || (has_reached_offset() && !is_reserved_); }
  // Returns whether the claim for the switchover is in force. Precondition: mutex_ is locked.
  bool update_switchover_claim(TimePoint now);
  // Adds the time since the previous call to the statistics. Precondition: mutex_ is locked.
  void advance_time(TimePoint now);

  const std::shared_ptr<LinkPriority> link_priority_;
  std::atomic<hypervisor::MemoryPriority> priority_ = hypervisor::MemoryPriority::kNormal;
  std::atomic<bool> should_read_ahead_ = false;
  mutable std::mutex mutex_;
  // For the final pass.
  LinkPriority::Claim claim_;
  LinkAccess access_;
  uint64_t switchover_offset_ = UINT64_MAX;
  bool is_reserved_ = true;
  TimePoint stop_time_;
  bool is_switchover_requested_ = false;
  // Taken once.
  LinkPriority::Claim switchover_claim_;
  std::optional<TimePoint> switchover_claim_time_;
  bool is_paused_ = false;
  uint64_t byte_limit_ = UINT64_MAX;
  bool is_held_ = false;
  size_t channel_count_ = 0;
  bool have_channels_ended_ = false;
  uint64_t pending_bytes_ = 0;
  TimePoint update_time_;
  TimePoint progress_time_;
  TimePoint limit_wait_time_ = TimePoint::min();
  hypervisor::MemoryLinkStatistics statistics_;
  std::optional<Error> error_;
};

}  // namespace handoff::migration
