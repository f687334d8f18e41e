#pragma once

#include <gmock/gmock.h>

#include "tests/support/fleet/recovery_check.h"
#include "tests/support/simulator/assertions.h"

namespace handoff::sim {

inline constexpr const char* kDiskName = "disk";
inline constexpr GuestOptions kIdleGuest{.queue_depth = 0, .reads_while_stopped = false};

// Matches a wire::MigrationStatus.
MATCHER_P(has_outcome, outcome, "has the outcome " + wire::MigrationOutcome_Name(outcome)) {
  return arg.outcome() == outcome;
}

// An NBD client of a standalone disk. Each block that it writes repeats one byte.
class DiskClient {
 public:
  DiskClient(Node& node, std::unique_ptr<BlockDevice> device) : node_(node), device_(std::move(device)) {}

  // All run the simulation, and fail with kTimeout after one second.
  Result<> write_blocks(uint64_t first_block_index, char value, uint64_t block_count = 1);
  Result<> discard_blocks(uint64_t first_block_index, uint64_t block_count);
  Result<char> read_block(uint64_t block_index);
  Result<> flush();

 private:
  Node& node_;
  std::unique_ptr<BlockDevice> device_;
};

// A Fleet whose added methods run the simulation. Those that return no Result throw if they fail.
// Migrations go from `source` to `destination` unless a method takes a host.
class TestFleet : public Fleet {
 public:
  using Fleet::Fleet;

  template <typename T>
  static T get_value(Result<T> result) {
    if (!result) {
      throw std::runtime_error(result.error().message);
    }
    return std::move(*result);
  }
  // Evaluates `predicate`, which may run the simulation, once for each poll_interval.
  [[nodiscard]] bool wait_until(const std::function<bool()>& predicate, Duration timeout,
                                Duration poll_interval = 10ms);
  wire::HostStatus fetch_status(const SimulatedHost& host) {
    return get_value(run(call_host(host, wire::kGetHostStatus)));
  }
  void stop_gracefully(SimulatedHost& host);

  // Starts a migration that waits hold_duration on entering `phase`, and returns its ID when it has entered
  // it.
  uint64_t hold_migration(const VmOracle& vm, wire::MigrationPhase phase, Duration hold_duration,
                          bool is_external = false);
  void wait_for_phase(wire::MigrationPhase phase);
  wire::MigrationStatus finish_migration(uint64_t migration_id);
  wire::MigrationStatus migrate_to(const VmOracle& vm, const SimulatedHost& host);
  // Whether the VM has a running copy on `host` that flushes and reads all of its data within one second.
  bool is_served_on(const VmOracle& vm, const SimulatedHost& host);

  // These two use the standalone disk kDiskName.
  v1::Attachment attach_disk(const SimulatedHost& host, v1::AttachMode mode = v1::ATTACH_MODE_ACQUIRE);
  // Returns the new owner's export.
  v1::Attachment transfer_disk(const SimulatedHost& host);
  Result<DiskClient> try_connect(const v1::Attachment& attachment);
  DiskClient connect(const v1::Attachment& attachment) { return get_value(try_connect(attachment)); }

  Topology& topology = simulation.get_topology();
  SimulatedHost& source = hosts.at(0);
  SimulatedHost& destination = hosts.at(1);
};

}  // namespace handoff::sim
