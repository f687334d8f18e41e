#include "storage/identity/boot_record.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "base/common/log.h"
#include "base/common/scope_exit.h"

namespace handoff::storage {
namespace {

struct SharedMemory {
  BootRecord record;
  // Keeps the next field at its offset in version 0.2.0.
  std::array<uint64_t, 64> unused;
  // The object's ctime. Stores to a mapped page leave it unchanged, and no copy of the object can have it.
  std::atomic<int64_t> change_time_ns = 0;
};

int64_t get_change_time_ns(const struct stat& status) {
  return status.st_ctim.tv_sec * int64_t{1'000'000'000} + status.st_ctim.tv_nsec;
}

}  // namespace

Result<std::shared_ptr<BootRecord>> open_shared_boot_record(ServerId server_id, size_t shard_index) {
  const std::string name = fmt::format("/handoff-storage-{:016x}-{}", server_id, shard_index);
  const int descriptor = shm_open(name.c_str(), O_RDWR | O_CREAT, S_IRUSR | S_IWUSR);
  if (descriptor < 0) {
    return make_system_error(errno, "shm_open " + name);
  }
  const ScopeExit close_descriptor([descriptor] { close(descriptor); });
  struct stat status{};
  if (fstat(descriptor, &status) != 0 || status.st_uid != geteuid()) {
    return make_error(ErrorCode::kPermissionDenied, "shared memory object {} belongs to another user", name);
  }
  // A store to a page that is not allocated would raise SIGBUS once the tmpfs is full.
  if (fallocate(descriptor, 0, 0, sizeof(SharedMemory)) != 0) {
    return make_system_error(errno, "fallocate " + name);
  }
  void* address = mmap(nullptr, sizeof(SharedMemory), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) {
    return make_system_error(errno, "mmap " + name);
  }
  const std::shared_ptr<SharedMemory> memory(static_cast<SharedMemory*>(address), [](SharedMemory* mapped) {
    munmap(mapped, sizeof(SharedMemory));
  });
  // The first store may update the ctime.
  const bool has_changed = memory->change_time_ns.exchange(0) != get_change_time_ns(status);
  // An object of another size is new, or has the layout of version 0.1, without a ctime.
  if (has_changed && std::cmp_equal(status.st_size, sizeof(SharedMemory))) {
    log_warning("ignoring a boot record that was restored or modified: name={}", name);
    memory->record.start_id = StartId();
    memory->record.durable_counter = 0;
  }
  if (fstat(descriptor, &status) != 0) {
    return make_system_error(errno, "fstat " + name);
  }
  memory->change_time_ns = get_change_time_ns(status);
  return std::shared_ptr<BootRecord>(memory, &memory->record);
}

}  // namespace handoff::storage
