#pragma once

#include <deque>
#include <functional>

#include "base/io/block_device.h"
#include "base/io/network.h"
#include "base/io/sync.h"
#include "host/hypervisor/workload/guest.pb.h"
#include "tools/checker/format/event.h"

namespace handoff::guest {

// The NBD connections of one guest. It generates the data of writes and decodes the data of reads.
class GuestDisks {
 public:
  // Adds the next disk. Like QEMU, it reconnects and repeats its requests if the connection is lost.
  // on_close is called as soon as the export or its socket is gone, even if the disk is idle.
  Task<Result<>> connect_disk(Network& network, wire::GuestDisk disk, std::function<void()> on_close);

  // Returns the contents of a read in their recorded form, and nothing for another operation.
  Task<Result<std::vector<checker::SectorRun>>> execute_request(checker::Request request, uint64_t boot_id,
                                                                uint64_t counter);

 private:
  struct Disk {
    wire::GuestDisk config;
    // Requests in progress share ownership.
    std::shared_ptr<BlockDevice> device;
    // Of the connection of `device`.
    Future<bool> closed;
    Condition reconnected;
  };

  static Task<Result<>> open_device(Disk& disk, std::unique_ptr<Stream> stream);
  static Task<> maintain_connection(Network& network, Disk& disk, std::function<void()> on_close);

  std::deque<Disk> disks_;
  TaskScope reconnections_;
};

}  // namespace handoff::guest
