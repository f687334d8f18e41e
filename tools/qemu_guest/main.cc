// The init process of the QEMU test guest. docs/qemu.md lists its kernel arguments and its output.

#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/input.h>
#include <net/if.h>
#include <poll.h>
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
#include <set>
#include <thread>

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

// Rewrites one word of each page without pause, and checks its previous value.
void rewrite_memory(uint64_t mebibyte_count) {
  std::vector<Block> pages((mebibyte_count << 20) / sizeof(Block));
  for (uint64_t version = 0;; ++version) {
    for (volatile Block& page : pages) {
      if (page.version != version) {
        std::printf("verifier error: wrong RAM: version=%lu expected_version=%lu\n", page.version, version);
        _exit(EXIT_FAILURE);
      }
      page.version = version + 1;
    }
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

void run_until_power_button(Verifier& verifier, int button_descriptor) {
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
  if (const uint64_t mebibyte_count = get_setting("rewrite_memory_mib", 0)) {
    std::thread(rewrite_memory, mebibyte_count).detach();
  }
  // A request that is never answered keeps this function from returning.
  std::vector<std::jthread> writers;
  while (writers.size() < get_setting("raw_writer_count", 0)) {
    writers.emplace_back(rewrite_raw_range, writers.size());
  }
  run_until_power_button(verifier, button_descriptor);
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
  std::printf("verifier error: %s\n", error.what());
  tcdrain(STDOUT_FILENO);
  return EXIT_FAILURE;
}
