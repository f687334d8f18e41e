#include "host/hypervisor/qemu/boot_sector.h"

#include "base/common/sizes.h"
#include "host/nbd/client.h"

namespace handoff::qemu {
namespace {

// The disk's ID and the partition table follow.
constexpr size_t kBootCodeSize = 440;

Task<Result<Buffer>> read_first_sector(Network& network, const hypervisor::DiskAttachment& disk) {
  CO_ASSIGN_OR_RETURN(auto stream, co_await network.connect("unix:" + disk.socket_path));
  CO_ASSIGN_OR_RETURN(const auto device, co_await nbd::open_export(std::move(stream), disk.export_name));
  CO_ASSIGN_OR_RETURN(const BufferList data, co_await device->read({0, kSectorSize}));
  co_return concatenate_buffers(data);
}

}  // namespace

bool has_boot_code(std::string_view sector) {
  return sector.ends_with("\x55\xaa") && sector.find_first_not_of('\0') < kBootCodeSize;
}

Task<bool> lacks_bootable_disk(Network& network, std::vector<hypervisor::DiskAttachment> disks) {
  for (const hypervisor::DiskAttachment& disk : disks) {
    const Result<Buffer> sector = co_await read_first_sector(network, disk);
    if (!sector || has_boot_code(sector->as_string_view())) {
      co_return false;
    }
  }
  co_return true;
}

}  // namespace handoff::qemu
