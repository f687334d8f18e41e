#include "host/hypervisor/qemu/libvirt/variable_store.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <zlib.h>

#include <filesystem>

#include "base/common/sizes.h"
#include "base/memory/checksum.h"
#include "base/uring/descriptor.h"
#include "base/uring/system_call.h"

namespace handoff::qemu {
namespace {

using uring::check_system_call;

// QEMU's limit for all flash devices of an x86 machine.
constexpr size_t kMaxStoreSize = 16 * kMiB;
constexpr std::string_view kDefaultStoreDirectory = "/var/lib/libvirt/qemu/nvram/";
constexpr std::array<uint64_t, 5> kLocalFileSystemTypes{EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC,
                                                        TMPFS_MAGIC, OVERLAYFS_SUPER_MAGIC};

}  // namespace

Result<> read_variable_store(wire::LibvirtDomain& domain) {
  const std::string& path = domain.nvram_path();
  const uring::Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_valid() && errno == ENOENT) {
    domain.clear_nvram();
    return {};
  }
  RETURN_IF_ERROR(check_system_call(file.get(), "open", path));
  const auto size = static_cast<size_t>(lseek(file.get(), 0, SEEK_END));
  std::vector<Bytef> contents(std::min(size, kMaxStoreSize));
  if (std::cmp_not_equal(pread(file.get(), contents.data(), contents.size(), 0), size)) {
    return make_error(ErrorCode::kIoError, "cannot read the variable store {}: size={} max_size={}", path,
                      size, kMaxStoreSize);
  }
  const uint32_t crc32c = compute_crc32c(std::as_bytes(std::span(contents)));
  if (domain.nvram().empty() || crc32c != domain.nvram_crc32c()) {
    uLongf compressed_size = compressBound(size);
    std::vector<Bytef> compressed(compressed_size);
    if (compress(compressed.data(), &compressed_size, contents.data(), size) != Z_OK) {
      return make_error(ErrorCode::kInternal, "cannot compress the variable store {}", path);
    }
    domain.set_nvram(compressed.data(), compressed_size);
    domain.set_nvram_size(size);
    domain.set_nvram_crc32c(crc32c);
  }
  return {};
}

Result<> write_variable_store(const wire::LibvirtDomain& domain) {
  const std::string& path = domain.nvram_path();
  if (domain.nvram().empty()) {
    const int status = unlink(path.c_str());
    return check_system_call(status != 0 && errno == ENOENT ? 0 : status, "remove", path);
  }
  uLongf size = std::min<size_t>(domain.nvram_size(), kMaxStoreSize);
  std::vector<Bytef> contents(size);
  if (uncompress(contents.data(), &size, reinterpret_cast<const Bytef*>(domain.nvram().data()),
                 domain.nvram().size()) != Z_OK) {
    return make_error(ErrorCode::kInvalidArgument, "the recorded variable store {} is damaged", path);
  }
  // If this fails, so does open.
  std::error_code ignored;
  std::filesystem::create_directories(std::filesystem::path(path).parent_path(), ignored);
  const uring::Descriptor file(
      open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW | O_SYNC | O_CLOEXEC, S_IRUSR | S_IWUSR));
  RETURN_IF_ERROR(check_system_call(file.get(), "create", path));
  if (std::cmp_not_equal(write(file.get(), contents.data(), size), size)) {
    return make_error(ErrorCode::kIoError, "cannot write the variable store {}: errno={}", path, errno);
  }
  return {};
}

void remove_private_variable_store(const std::string& path) {
  struct statfs file_system{};
  if (path.starts_with(kDefaultStoreDirectory) && statfs(path.c_str(), &file_system) == 0 &&
      std::ranges::count(kLocalFileSystemTypes, static_cast<uint64_t>(file_system.f_type)) != 0) {
    unlink(path.c_str());
  }
}

}  // namespace handoff::qemu
