#pragma once

#include <list>

#include "base/io/block_device.h"
#include "base/io/network.h"
#include "tests/support/fleet/vm_oracle.h"

namespace handoff::sim {

// One copy's NBD client for one disk, which reports every request to the oracle. Like QEMU, it reconnects
// to the same export name for as long as it exists, and then repeats the unanswered requests.
class GuestDisk {
 public:
  // `execution` is the copy's current execution, and must outlive this object.
  GuestDisk(Network& network, std::string uri, VmOracle& vm, size_t disk_index, const ExecutionId& execution)
      : network_(network),
        uri_(std::move(uri)),
        vm_(vm),
        disk_index_(disk_index),
        oracle_(vm.disks.at(disk_index)),
        execution_(execution) {}

  std::vector<ByteRange> list_regions() const { return vm_.list_regions(disk_index_); }
  Task<> read(ByteRange range);
  Task<> read_block_status(ByteRange range);
  // Does nothing if `range` overlaps a write in flight.
  Task<> write(ByteRange range, bool is_discard, bool force_unit_access);
  // For a range that the guest never reads.
  Task<> write_split_zeroes(ByteRange range);
  Task<> flush();
  // For an incoming copy, whose reads may be stale.
  Task<> read_unchecked(ByteRange range);
  // Requests to the result bypass the oracle. It reconnects after a resize, because NBD cannot announce one.
  Task<std::shared_ptr<BlockDevice>> connect();

  // The host has crashed, so a successful reconnection is a violation.
  void record_host_crash() { has_host_crashed_ = true; }
  // A failed request is then no violation. It counts as unacknowledged.
  void set_accepts_failures(bool accepts_failures) { accepts_failures_ = accepts_failures; }
  size_t get_queued_request_count() const { return queued_request_count_; }

 private:
  // The result is an error if the request failed, or if the VM has been booted again.
  template <typename Operation>
  std::invoke_result_t<Operation&, BlockDevice&> run_request(Operation operation);
  void report_if_error(const Result<>& verdict);

  Network& network_;
  std::string uri_;
  VmOracle& vm_;
  size_t disk_index_;
  DiskOracle& oracle_;
  const ExecutionId& execution_;
  bool has_host_crashed_ = false;
  bool accepts_failures_ = false;
  size_t queued_request_count_ = 0;
  Semaphore connect_mutex_{1};
  Semaphore request_slots_{16};
  Semaphore save_mutex_{1};
  std::shared_ptr<BlockDevice> device_;
  // The oracle's size when device_ began to connect.
  uint64_t connected_size_ = 0;
  std::list<ByteRange> writes_in_flight_;
};

}  // namespace handoff::sim
