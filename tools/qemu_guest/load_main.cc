// handoff-guest-load, the load of benchmarks/compare_drain.py. It runs inside a Linux guest.
//
// Usage: handoff-guest-load DISK CLIENT_ADDRESS CLIENT_PORT POPULATED_MIB [DIRECTORY...]
//
// It fills RAM with files of the directories, or else with random bytes. It prints "ready", and then executes
// the lines of its input:
//   start WRITES_PER_SECOND WRITES_PER_FLUSH FLUSH_INTERVAL_MS
//     Writes random 4 KiB blocks, and sends a heartbeat after each. The flushes of the interval do not
//     block the writes. 0 turns off either kind of flush.
//   stop
//     Verifies every block that was written since the start, and prints their number.
// At the end of its input it verifies RAM.

#include <arpa/inet.h>
#include <fcntl.h>

#include <chrono>
#include <condition_variable>
#include <cstring>
#include <iostream>
#include <map>
#include <random>
#include <thread>
#include <utility>

#include "tools/qemu_guest/file_memory.h"
#include "tools/qemu_guest/heartbeat.h"
#include "tools/qemu_guest/memory_load.h"

namespace handoff::verifier {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kDiskBlockCount = 65536;

struct Workload {
  int64_t writes_per_second = 0;
  uint64_t writes_per_flush = 0;
  int64_t flush_interval_ms = 0;
};

class DiskLoad {
 public:
  DiskLoad(const char* path, sockaddr_in client) : disk_(path, O_DIRECT), client_(client) {}

  void start(Workload workload) {
    writer_ = std::jthread([=, this](const std::stop_token& token) { write_blocks(token, workload); });
    if (workload.flush_interval_ms > 0) {
      flusher_ = std::jthread([=, this](const std::stop_token& token) {
        flush_periodically(token, workload.flush_interval_ms * 1ms);
      });
    }
  }

  // Returns the number of verified blocks.
  size_t stop_and_verify() {
    writer_ = {};
    flusher_ = {};
    disk_.sync_data();
    for (const auto& [index, version] : versions_) {
      const Block expected = Block::generate(index, version, seed_);
      Block block;
      disk_.read_blocks(index, {&block, 1});
      if (std::memcmp(&block, &expected, sizeof(Block)) != 0) {
        throw std::runtime_error("wrong read: block_index=" + std::to_string(index) +
                                 " version=" + std::to_string(block.version) +
                                 " expected_version=" + std::to_string(version));
      }
    }
    return std::exchange(versions_, {}).size();
  }

 private:
  // Open-loop: late writes are made up for.
  void write_blocks(const std::stop_token& token, Workload workload) {
    for (auto time = std::chrono::steady_clock::now(); !token.stop_requested();
         time += 1'000'000us / workload.writes_per_second) {
      std::this_thread::sleep_until(time);
      const uint64_t index = random_() % kDiskBlockCount;
      const Block block = Block::generate(index, versions_[index] = ++write_count_, seed_);
      disk_.write_blocks(index, {&block, 1});
      const Heartbeat heartbeat{.operation_count = write_count_};
      sendto(socket_, &heartbeat, sizeof(heartbeat), MSG_DONTWAIT,
             reinterpret_cast<const sockaddr*>(&client_), sizeof(client_));
      if (workload.writes_per_flush > 0 && write_count_ % workload.writes_per_flush == 0) {
        disk_.sync_data();
      }
    }
  }

  void flush_periodically(const std::stop_token& token, std::chrono::milliseconds interval) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stopped;
    while (!stopped.wait_for(lock, token, interval, [&] { return token.stop_requested(); })) {
      disk_.sync_data();
    }
  }

  const BlockFile disk_;
  const sockaddr_in client_;
  const int socket_ = static_cast<int>(check_result(socket(AF_INET, SOCK_DGRAM, 0), "create a socket"));
  const uint64_t seed_ = std::random_device()();
  std::mt19937_64 random_{seed_};
  uint64_t write_count_ = 0;
  // By block index.
  std::map<uint64_t, uint64_t> versions_;
  std::jthread writer_;
  std::jthread flusher_;
};

void run_commands(DiskLoad& disk, const auto& memory) {
  std::cout << "ready" << '\n' << std::flush;
  for (std::string command; std::cin >> command;) {
    if (Workload workload;
        command == "start" &&
        std::cin >> workload.writes_per_second >> workload.writes_per_flush >> workload.flush_interval_ms &&
        workload.writes_per_second > 0) {
      disk.start(workload);
    } else if (command == "stop") {
      std::cout << disk.stop_and_verify() << '\n' << std::flush;
    } else {
      throw std::runtime_error("invalid command: " + command);
    }
  }
  memory.verify_pages();
}

}  // namespace
}  // namespace handoff::verifier

int main(int argc, char** argv) try {
  if (argc < 5) {
    std::cerr << "Usage: handoff-guest-load DISK CLIENT_ADDRESS CLIENT_PORT POPULATED_MIB [DIRECTORY...]\n";
    return 2;
  }
  handoff::verifier::DiskLoad disk(
      argv[1],
      {.sin_family = AF_INET, .sin_port = htons(std::stoi(argv[3])), .sin_addr = {inet_addr(argv[2])}});
  const uint64_t mebibyte_count = std::stoull(argv[4]);
  if (argc == 5) {
    handoff::verifier::run_commands(disk, handoff::verifier::MemoryLoad(mebibyte_count));
  } else {
    handoff::verifier::run_commands(disk,
                                    handoff::verifier::FileMemory(mebibyte_count, {argv + 5, argv + argc}));
  }
} catch (const std::exception& error) {
  std::cerr << "handoff-guest-load: " << error.what() << "\n";
  return EXIT_FAILURE;
}
