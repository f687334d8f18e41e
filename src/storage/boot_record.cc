#include "storage/boot_record.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include "common/scope_exit.h"

namespace handoff::storage {

Result<std::shared_ptr<BootRecord>> open_shared_boot_record(uint64_t server_id, size_t shard_index) {
  const std::string name = fmt::format("/handoff-storage-{:016x}-{}", server_id, shard_index);
  const int descriptor = shm_open(name.c_str(), O_RDWR | O_CREAT, S_IRUSR | S_IWUSR);
  if (descriptor < 0) {
    return make_system_error(errno, "shm_open " + name);
  }
  const ScopeExit close_descriptor([descriptor] { close(descriptor); });
  if (struct stat status{}; fstat(descriptor, &status) != 0 || status.st_uid != geteuid()) {
    return make_error(ErrorCode::kPermissionDenied, "shared memory object {} belongs to another user", name);
  }
  // A store to a page that is not allocated would raise SIGBUS once the tmpfs is full.
  if (fallocate(descriptor, 0, 0, sizeof(BootRecord)) != 0) {
    return make_system_error(errno, "fallocate " + name);
  }
  void* address = mmap(nullptr, sizeof(BootRecord), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) {
    return make_system_error(errno, "mmap " + name);
  }
  return std::shared_ptr<BootRecord>(static_cast<BootRecord*>(address),
                                     [](BootRecord* record) { munmap(record, sizeof(BootRecord)); });
}

}  // namespace handoff::storage
