#pragma once

#include <memory>
#include <optional>

#include "base/common/clock.h"
#include "base/common/result.h"
#include "base/common/sizes.h"
#include "base/io/network.h"

namespace handoff::hypervisor {

// A VM has one memory channel for each this much RAM, up to its driver's limit.
inline constexpr uint64_t kMemoryBytesPerChannel = 256 * kMiB;

enum class MemoryPriority : uint8_t {
  kNormal,
  // The guest dirties memory too fast for a share of the link. Such VMs take the links of both hosts one at a
  // time.
  kBusyGuest,
  // The guest is stopped. The bytes wait for nothing, and background traffic of both hosts waits for them.
  kFinalPass,
};

struct MemoryLinkStatistics {
  // Acknowledged by the destination.
  uint64_t sent_bytes = 0;
  // The total time in which bytes were in flight or waited for the bandwidth limit.
  Duration send_duration{};
  // The total time in which bytes waited for admission or for traffic of a higher priority.
  Duration held_duration{};
  // The part of send_duration in which another copy used the link of either host.
  Duration shared_duration{};
};

// Carries the memory channels of one outgoing VM, in one direction, to the hypervisor of its incoming VM.
class MemoryLink {
 public:
  virtual ~MemoryLink() = default;

  // As agreed with the destination. 0 if that accepts no memory.
  virtual uint32_t get_channel_count() const = 0;
  // Relays everything that `input` delivers, and then its end, to a new connection to the destination's
  // MemoryListener. Channels arrive in any order. A failure of one channel closes all of them.
  // `input` is a socket without a pending operation, and moves to another thread.
  virtual void add_channel(std::unique_ptr<Stream> input) = 0;
  // Replaces the channels if libvirt carries the memory. sent_bytes is the total so far. Returns true while
  // the copy should wait.
  virtual bool report_external_copy(uint64_t sent_bytes) = 0;
  virtual void set_priority(MemoryPriority priority) = 0;
  // While enabled, each channel continues to read a little even if it cannot send, which unblocks the
  // hypervisor's writes. The link fails when a channel has buffered too much.
  virtual void set_read_ahead(bool is_enabled) = 0;
  // After sent_bytes in total, the copy waits until it has reserved the switchover on both hosts. Only one VM
  // of a source or of a destination has that reservation. It ends with the channels, or at a higher offset.
  virtual void set_switchover_offset(uint64_t sent_bytes) = 0;
  // Call it when the stop is imminent. It sets that offset to 0. With the reservation, background traffic
  // then waits as for a final pass, so that its queue is gone by the stop.
  virtual void request_switchover() = 0;
  // Whether that request has been granted, and the link is not paused.
  virtual bool can_switch_over() = 0;
  virtual MemoryLinkStatistics get_statistics() const = 0;
  // Returns the first failure of a channel.
  virtual std::optional<Error> get_error() const = 0;
  // Closes all channels, and discards their unsent bytes.
  virtual void close() = 0;
};

// Where the hypervisor of an incoming VM accepts one connection for each memory channel.
struct MemoryListener {
  // Empty if it receives no memory.
  std::string address;
  uint32_t channel_count = 0;
};

}  // namespace handoff::hypervisor
