#include "tools/bench/run/guest_client.h"

#include <arpa/inet.h>
#include <ifaddrs.h>
#include <netinet/ip.h>
#include <netinet/ip_icmp.h>
#include <sched.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

#include "base/common/names.h"
#include "base/common/scope_exit.h"
#include "base/common/sizes.h"
#include "base/uring/system_call.h"
#include "cli/client/wall_time.h"
#include "tools/qemu_guest/heartbeat.h"

namespace handoff::bench {
namespace {

using client::get_wall_time_ns;

constexpr Duration kSampleInterval = 100ms;
constexpr int kReceiveBufferSize = 16 * kMiB;

struct Subnet {
  uint32_t address = 0;
  uint32_t netmask = 0;
};

uint32_t get_ipv4_address(const sockaddr* address) {
  return ntohl(reinterpret_cast<const sockaddr_in*>(address)->sin_addr.s_addr);
}

Result<Subnet> find_subnet(const std::string& bridge) {
  ifaddrs* list = nullptr;
  RETURN_IF_ERROR(uring::check_system_call(getifaddrs(&list), "list the addresses of", bridge));
  const ScopeExit free_list([&] { freeifaddrs(list); });
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_name == bridge && entry->ifa_addr != nullptr && entry->ifa_addr->sa_family == AF_INET) {
      return Subnet{get_ipv4_address(entry->ifa_addr), get_ipv4_address(entry->ifa_netmask)};
    }
  }
  return make_error(ErrorCode::kFailedPrecondition, "fleet.bridge={} has no IPv4 address on this machine",
                    quote_text(bridge));
}

std::string format_address(uint32_t address) {
  return fmt::format("{}.{}.{}.{}", address >> 24, (address >> 16) & 255, (address >> 8) & 255,
                     address & 255);
}

sockaddr_in make_socket_address(uint32_t address) {
  return {.sin_family = AF_INET, .sin_addr = {htonl(address)}};
}

// The kernel stamps each packet, so that a delay of the receiving thread is not a gap.
Result<> configure_socket(const uring::Descriptor& socket, uint32_t local_address) {
  const int enabled = 1;
  const sockaddr_in address = make_socket_address(local_address);
  const std::string name = format_address(local_address);
  RETURN_IF_ERROR(uring::check_system_call(
      setsockopt(socket.get(), SOL_SOCKET, SO_TIMESTAMPNS, &enabled, sizeof(enabled)), "timestamp", name));
  RETURN_IF_ERROR(uring::check_system_call(
      setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUFFORCE, &kReceiveBufferSize, sizeof(kReceiveBufferSize)),
      "enlarge the receive buffer of", name));
  return uring::check_system_call(
      bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)), "bind", name);
}

}  // namespace

Result<std::unique_ptr<GuestClient>> GuestClient::create(const std::string& bridge,
                                                         const std::vector<std::string>& vm_names,
                                                         Duration probe_interval) {
  ASSIGN_OR_RETURN(const Subnet subnet, find_subnet(bridge));
  if (vm_names.size() >= (subnet.address | ~subnet.netmask) - subnet.address) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the subnet of fleet.bridge={} has fewer than {} addresses after {}", bridge,
                      vm_names.size(), format_address(subnet.address));
  }
  constexpr int kFlags = SOCK_CLOEXEC | SOCK_NONBLOCK;
  const int ping_socket = socket(AF_INET, SOCK_RAW | kFlags, IPPROTO_ICMP);
  RETURN_IF_ERROR(
      uring::check_system_call(ping_socket, "create a raw socket, which needs root, for", bridge));
  std::unique_ptr<GuestClient> client(new GuestClient(ping_socket, socket(AF_INET, SOCK_DGRAM | kFlags, 0)));
  RETURN_IF_ERROR(configure_socket(client->ping_socket_, subnet.address));
  RETURN_IF_ERROR(configure_socket(client->heartbeat_socket_, subnet.address));
  sockaddr_in address{};
  socklen_t size = sizeof(address);
  RETURN_IF_ERROR(uring::check_system_call(
      getsockname(client->heartbeat_socket_.get(), reinterpret_cast<sockaddr*>(&address), &size),
      "get the heartbeat port on", bridge));
  client->address_ = subnet.address;
  client->netmask_ = subnet.netmask;
  client->heartbeat_port_ = ntohs(address.sin_port);
  client->probe_interval_ = probe_interval;
  for (const std::string& name : vm_names) {
    client->guests_.push_back({.name = name});
  }
  return client;
}

std::string GuestClient::get_kernel_arguments(const std::string& vm_name) const {
  const auto index = std::ranges::find(guests_, vm_name, &Guest::name) - guests_.begin();
  return fmt::format("address={} netmask={} client={} client_port={} heartbeat_us={}",
                     format_address(address_ + 1 + index), format_address(netmask_), format_address(address_),
                     heartbeat_port_, probe_interval_ / 1us);
}

void GuestClient::start() { thread_ = std::jthread(std::bind_front(&GuestClient::run_until_stopped, this)); }

std::map<std::string, GuestTimeline> GuestClient::stop() {
  thread_ = {};
  std::map<std::string, GuestTimeline> timelines;
  for (Guest& guest : guests_) {
    timelines[guest.name] = std::move(guest.timeline);
  }
  return timelines;
}

void GuestClient::GapMeter::record_arrival(int64_t time_ns) {
  if (last_arrival_time_ns != 0) {
    longest_gap_ns = std::max(longest_gap_ns, time_ns - last_arrival_time_ns);
  }
  last_arrival_time_ns = time_ns;
}

int64_t GuestClient::GapMeter::take_longest_gap(int64_t now_ns) {
  return std::max(std::exchange(longest_gap_ns, 0), now_ns - last_arrival_time_ns);
}

void GuestClient::run_until_stopped(const std::stop_token& stop_token) {
  // A late ping would count as a gap of the guest. Without the privilege, the gaps before the moves show
  // that.
  const sched_param priority{.sched_priority = 1};
  sched_setscheduler(0, SCHED_FIFO, &priority);
  TimePoint sample_time = TimePoint::clock::now() + kSampleInterval;
  while (!stop_token.stop_requested()) {
    const TimePoint now = TimePoint::clock::now();
    const int64_t now_ns = get_wall_time_ns();
    for (size_t index = 0; index < guests_.size(); ++index) {
      send_ping(index);
    }
    receive_packets(ping_socket_);
    receive_packets(heartbeat_socket_);
    if (now >= sample_time) {
      add_samples(now_ns);
      sample_time = now + kSampleInterval;
    }
    std::this_thread::sleep_until(now + probe_interval_);
  }
}

// A ping that cannot be sent is part of a gap.
void GuestClient::send_ping(size_t guest_index) const {
  const icmphdr request{.type = ICMP_ECHO, .checksum = htons(static_cast<uint16_t>(~(ICMP_ECHO << 8)))};
  const sockaddr_in address = make_socket_address(address_ + 1 + guest_index);
  sendto(ping_socket_.get(), &request, sizeof(request), 0, reinterpret_cast<const sockaddr*>(&address),
         sizeof(address));
}

void GuestClient::receive_packets(const uring::Descriptor& socket) {
  while (true) {
    std::array<uint8_t, 128> packet{};
    sockaddr sender{};
    iovec data{.iov_base = packet.data(), .iov_len = packet.size()};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
    msghdr message{.msg_name = &sender,
                   .msg_namelen = sizeof(sender),
                   .msg_iov = &data,
                   .msg_iovlen = 1,
                   .msg_control = control.data(),
                   .msg_controllen = control.size()};
    const ssize_t size = recvmsg(socket.get(), &message, 0);
    if (size < 0) {
      return;
    }
    const uint32_t index = get_ipv4_address(&sender) - address_ - 1;
    if (index >= guests_.size()) {
      continue;
    }
    timespec time{};
    std::memcpy(&time, CMSG_DATA(reinterpret_cast<cmsghdr*>(control.data())), sizeof(time));
    const int64_t time_ns = (time.tv_sec * 1s + time.tv_nsec * 1ns).count();
    Guest& guest = guests_[index];
    if (&socket == &ping_socket_ && packet[sizeof(iphdr)] == ICMP_ECHOREPLY) {
      guest.ping_replies.record_arrival(time_ns);
    } else if (&socket == &heartbeat_socket_ && size == sizeof(verifier::Heartbeat)) {
      verifier::Heartbeat heartbeat;
      std::memcpy(&heartbeat, packet.data(), sizeof(heartbeat));
      guest.heartbeats.record_arrival(time_ns);
      guest.counters.set_operation_count(heartbeat.operation_count);
      guest.counters.set_rewritten_memory_bytes(heartbeat.rewritten_memory_bytes);
    }
  }
}

// Precondition: every packet that arrived before now_ns has been received.
void GuestClient::add_samples(int64_t now_ns) {
  for (Guest& guest : guests_) {
    if (guest.ping_replies.last_arrival_time_ns != 0 && guest.heartbeats.last_arrival_time_ns != 0) {
      GuestSample& sample = *guest.timeline.add_samples() = guest.counters;
      sample.set_time_ns(now_ns);
      sample.set_ping_gap_ns(guest.ping_replies.take_longest_gap(now_ns));
      sample.set_io_gap_ns(guest.heartbeats.take_longest_gap(now_ns));
    }
  }
}

}  // namespace handoff::bench
