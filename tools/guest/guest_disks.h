#pragma once

#include <functional>

#include "base/io/block_device.h"
#include "base/io/network.h"
#include "host/hypervisor/workload/guest.pb.h"
#include "tools/checker/format/event.h"

namespace handoff::guest {

// The NBD connections of one guest. It generates the data of writes and decodes the data of reads.
class GuestDisks {
 public:
  // Adds the next disk. on_close is called as soon as its connection is lost, even if it is idle.
  Task<Result<>> connect_disk(Network& network, wire::GuestDisk disk, std::function<void()> on_close);

  // Returns the contents of a read in their recorded form, and nothing for another operation.
  Task<Result<std::vector<checker::SectorRun>>> execute_request(checker::Request request, uint64_t boot_id,
                                                                uint64_t counter);

 private:
  struct Disk {
    uint64_t volume_id;
    std::unique_ptr<BlockDevice> device;
  };

  std::vector<Disk> disks_;
};

}  // namespace handoff::guest
