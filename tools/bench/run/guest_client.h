#pragma once

#include <map>
#include <thread>

#include "base/common/clock.h"
#include "base/uring/descriptor.h"
#include "bench/run/record.pb.h"

namespace handoff::bench {

// The network client of the Linux guests. From a thread, it pings each guest and receives its heartbeats. It
// times them on this machine's clock, which does not stop with a guest. It needs CAP_NET_RAW.
class GuestClient {
 public:
  // The guests get the IPv4 addresses that follow the address of `bridge` on this machine.
  static Result<std::unique_ptr<GuestClient>> create(const std::string& bridge,
                                                     const std::vector<std::string>& vm_names,
                                                     Duration probe_interval);

  // The kernel arguments that connect the guest to this client.
  std::string get_kernel_arguments(const std::string& vm_name) const;
  void start();
  // Returns the samples since start(). A guest has them from its first answer on.
  std::map<std::string, GuestTimeline> stop();

 private:
  // The intervals between the arrivals of one kind of packet.
  struct GapMeter {
    int64_t last_arrival_time_ns = 0;
    int64_t longest_gap_ns = 0;

    void record_arrival(int64_t time_ns);
    // Returns the longest gap that has ended since the previous call or that is still open.
    int64_t take_longest_gap(int64_t now_ns);
  };
  struct Guest {
    std::string name;
    GapMeter ping_replies;
    GapMeter heartbeats;
    GuestSample counters;
    GuestTimeline timeline;
  };

  GuestClient(int ping_socket, int heartbeat_socket)
      : ping_socket_(ping_socket), heartbeat_socket_(heartbeat_socket) {}

  void run_until_stopped(const std::stop_token& stop_token);
  void send_ping(size_t guest_index) const;
  void receive_packets(const uring::Descriptor& socket);
  void add_samples(int64_t now_ns);

  const uring::Descriptor ping_socket_;
  const uring::Descriptor heartbeat_socket_;
  // In host byte order.
  uint32_t address_ = 0;
  uint32_t netmask_ = 0;
  uint16_t heartbeat_port_ = 0;
  Duration probe_interval_{};
  std::vector<Guest> guests_;
  std::jthread thread_;
};

}  // namespace handoff::bench
