// The init process of the QEMU test guest. docs/guides/qemu.md lists its kernel arguments and its output.

#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/input.h>
#include <net/if.h>
#include <poll.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/reboot.h>
#include <sys/syscall.h>
#include <termios.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <functional>
#include <set>
#include <thread>

#include "tools/qemu_guest/heartbeat.h"
#include "tools/qemu_guest/memory_load.h"
#include "tools/qemu_guest/verifier.h"

namespace handoff::verifier {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr auto kStatusInterval = 250ms;
constexpr uint64_t kStatusCountPerCacheDrop = 8;

// The kernel passes its unknown NAME=VALUE arguments to init as environment variables.
uint64_t get_setting(const char* name, uint64_t default_value) {
  const char* text = secure_getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

void set_write_through(const std::string& disk_name) {
  std::filesystem::create_directory("/sys");
  check_result(mount("sys", "/sys", "sysfs", 0, nullptr), "mount /sys");
  const std::string path = "/sys/block/" + disk_name + "/cache_type";
  if (!(std::ofstream(path) << "write through" << std::flush)) {
    throw std::runtime_error("cannot write " + path);
  }
}

// The kernel then answers pings.
void configure_network(const char* address_text) {
  const auto descriptor = static_cast<int>(check_result(socket(AF_INET, SOCK_DGRAM, 0), "create a socket"));
  const sockaddr_in address{.sin_family = AF_INET, .sin_addr = {inet_addr(address_text)}};
  ifreq request{.ifr_ifrn = {"eth0"}};
  std::memcpy(&request.ifr_addr, &address, sizeof(address));
  check_result(ioctl(descriptor, SIOCSIFADDR, &request), "set the address of eth0");
  if (const char* netmask_text = secure_getenv("netmask")) {
    const sockaddr_in netmask{.sin_family = AF_INET, .sin_addr = {inet_addr(netmask_text)}};
    std::memcpy(&request.ifr_netmask, &netmask, sizeof(netmask));
    check_result(ioctl(descriptor, SIOCSIFNETMASK, &request), "set the netmask of eth0");
  }
  request.ifr_flags = IFF_UP;
  check_result(ioctl(descriptor, SIOCSIFFLAGS, &request), "start eth0");
}

void initialize_system() {
  check_result(mount("dev", "/dev", "devtmpfs", 0, nullptr), "mount /dev");
  check_result(mount("proc", "/proc", "proc", 0, nullptr), "mount /proc");
  for (const auto& path :
       std::set<std::filesystem::path>(std::filesystem::directory_iterator("/modules"), {})) {
    const long descriptor = check_result(open(path.c_str(), O_RDONLY), "open " + path.string());
    check_result(syscall(SYS_finit_module, descriptor, "", 0), "load " + path.string());
  }
  if (const char* address = secure_getenv("address")) {
    configure_network(address);
  }
  const std::string disk_name = std::filesystem::exists("/dev/vdb") ? "vdb" : "vda";
  if (get_setting("write_through", 0) != 0) {
    set_write_through(disk_name);
  }
  const std::string device = "/dev/" + disk_name;
  check_result(mount(device.c_str(), "/mnt", "ext4", MS_NOATIME, "errors=panic"), "mount " + device);
}

int open_power_button() {
  for (const auto& entry : std::filesystem::directory_iterator("/dev/input")) {
    const int descriptor = open(entry.path().c_str(), O_RDONLY);
    std::array<char, 64> name{};
    if (ioctl(descriptor, EVIOCGNAME(name.size() - 1), name.data()) > 0 &&
        std::string_view(name.data()) == "Power Button") {
      return descriptor;
    }
    close(descriptor);
  }
  throw std::runtime_error("/dev/input has no power button");
}

int report_failure(const std::exception& error) {
  std::printf("verifier error: %s\n", error.what());
  tcdrain(STDOUT_FILENO);
  return EXIT_FAILURE;
}

std::jthread start_thread(std::function<void(const std::stop_token&)> function) {
  return std::jthread([function = std::move(function)](const std::stop_token& token) {
    try {
      function(token);
    } catch (const std::exception& error) {
      _exit(report_failure(error));
    }
  });
}

// What the threads share.
struct Load {
  MemoryLoad memory;
  std::atomic<uint64_t> operation_count = 0;
};

// Writes and reads the block after the dirty data of the raw disk, and then tells the client, repeatedly.
void send_heartbeats(const std::stop_token& token, const Load& load, const char* client_address) {
  const sched_param priority{.sched_priority = 1};
  check_result(sched_setscheduler(0, SCHED_FIFO, &priority), "raise the priority of the heartbeats");
  const auto descriptor = static_cast<int>(check_result(socket(AF_INET, SOCK_DGRAM, 0), "create a socket"));
  const sockaddr_in client{.sin_family = AF_INET,
                           .sin_port = htons(get_setting("client_port", 0)),
                           .sin_addr = {inet_addr(client_address)}};
  const std::chrono::microseconds interval(get_setting("heartbeat_us", 5000));
  const BlockFile disk("/dev/vda", O_DIRECT);
  const uint64_t block_index = (get_setting("dirty_mib", 0) << 20) / sizeof(Block);
  std::vector<Block> blocks(2, Block::generate(block_index, /*version=*/0, /*seed=*/0));
  while (!token.stop_requested()) {
    const auto start_time = Clock::now();
    ++blocks[0].version;
    disk.write_blocks(block_index, {blocks.data(), 1});
    disk.read_blocks(block_index, {&blocks[1], 1});
    if (std::memcmp(blocks.data(), &blocks[1], sizeof(Block)) != 0) {
      throw std::runtime_error(
          "wrong read of the heartbeat block: version=" + std::to_string(blocks[1].version) +
          " expected_version=" + std::to_string(blocks[0].version));
    }
    const Heartbeat heartbeat{load.operation_count, load.memory.get_rewritten_bytes()};
    // A heartbeat that cannot be sent is part of a gap.
    sendto(descriptor, &heartbeat, sizeof(heartbeat), MSG_DONTWAIT,
           reinterpret_cast<const sockaddr*>(&client), sizeof(client));
    std::this_thread::sleep_until(start_time + interval);
  }
}

// Overwrites 512 KiB of the raw disk without pause, and reads each version back.
void rewrite_raw_range(const std::stop_token& stop_token, uint64_t writer_index) {
  const BlockFile disk("/dev/vda", O_DIRECT);
  std::vector<Block> blocks(128);
  const uint64_t first_index = writer_index * blocks.size();
  for (uint64_t version = 1; !stop_token.stop_requested(); ++version) {
    std::ranges::for_each(blocks, [&](Block& block) { block.version = version; });
    disk.write_blocks(first_index, blocks);
    std::ranges::for_each(blocks, [](Block& block) { block.version = 0; });
    disk.read_blocks(first_index, blocks);
    if (!std::ranges::all_of(blocks, [&](const Block& block) { return block.version == version; })) {
      std::printf("verifier error: wrong read: writer_index=%lu expected_version=%lu\n", writer_index,
                  version);
      _exit(EXIT_FAILURE);
    }
  }
}

void run_until_power_button(Verifier& verifier, Load& load, int button_descriptor) {
  const auto interval_ms = static_cast<int>(get_setting("interval_ms", 4));
  pollfd button{.fd = button_descriptor, .events = POLLIN};
  for (uint64_t status_count = 1;; ++status_count) {
    verifier.print_status("running");
    if (status_count % kStatusCountPerCacheDrop == 0) {
      // Makes ext4 read its metadata, and verify its checksums, again.
      std::ofstream("/proc/sys/vm/drop_caches") << "3";
    }
    for (const auto deadline = Clock::now() + kStatusInterval; Clock::now() < deadline;) {
      verifier.run_random_operation();
      ++load.operation_count;
      if (poll(&button, 1, interval_ms) > 0) {
        return;
      }
    }
  }
}

// Returns when the power button is pressed. The verifier's files are then closed.
void verify_disks(int button_descriptor) {
  // The emulated machine has too little entropy at boot for std::random_device.
  Verifier verifier("/mnt", std::chrono::system_clock::now().time_since_epoch().count());
  sync();
  if (const uint64_t mebibyte_count = get_setting("dirty_mib", 0)) {
    verifier.fill_raw_disk("/dev/vda", mebibyte_count);
  }
  const uint64_t rewritten_count = get_setting("rewrite_memory_mib", 0);
  Load load{MemoryLoad(std::max(get_setting("populated_memory_mib", 0), rewritten_count))};
  std::vector<std::jthread> threads;
  if (rewritten_count > 0) {
    threads.push_back(start_thread([&](const std::stop_token& token) {
      load.memory.rewrite_pages(token, rewritten_count, get_setting("rewrite_mib_per_second", 0));
    }));
  }
  // A request that is never answered keeps this function from returning.
  std::vector<std::jthread> writers;
  while (writers.size() < get_setting("raw_writer_count", 0)) {
    writers.emplace_back(rewrite_raw_range, writers.size());
  }
  if (const char* address = secure_getenv("client")) {
    threads.push_back(start_thread(
        [&load, address](const std::stop_token& token) { send_heartbeats(token, load, address); }));
  }
  run_until_power_button(verifier, load, button_descriptor);
  threads.clear();
  load.memory.verify_pages();
  verifier.verify_all_blocks();
  verifier.print_status("finished");
}

void run_guest() {
  initialize_system();
  verify_disks(open_power_button());
  check_result(umount("/mnt"), "unmount /mnt");
  std::puts("verifier: unmounted");
  while (get_setting("power_off", 0) == 0) {
    pause();
  }
  reboot(RB_POWER_OFF);
}

}  // namespace
}  // namespace handoff::verifier

int main(int argc, char** argv) try {
  if (argc == 3 && std::string_view(argv[1]) == "populate") {
    handoff::verifier::populate_directory(argv[2]);
    return EXIT_SUCCESS;
  }
  if (getpid() != 1 || std::string_view(argv[0]) != "/init") {
    std::puts(
        "Usage: handoff-verifier populate DIRECTORY\nOtherwise it runs only as /init of the test guest.");
    return 2;
  }
  handoff::verifier::run_guest();
} catch (const std::exception& error) {
  return handoff::verifier::report_failure(error);
}
