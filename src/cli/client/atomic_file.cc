#include "cli/client/atomic_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>

#include "base/io/file_util.h"
#include "base/uring/system_call.h"

namespace handoff::client {

using uring::check_system_call;

Result<std::unique_ptr<AtomicFile>> AtomicFile::create(const std::string& path, bool may_overwrite) {
  if (struct stat status{}; lstat(path.c_str(), &status) == 0) {
    if (!S_ISREG(status.st_mode)) {
      return make_error(ErrorCode::kFailedPrecondition, "{} exists and is not a regular file", path);
    }
    if (!may_overwrite) {
      return make_error(ErrorCode::kAlreadyExists, "{} already exists", path);
    }
  }
  std::string temporary_path = get_parent_directory(path) + "/.handoff-XXXXXX";
  const int descriptor = mkostemp(temporary_path.data(), O_CLOEXEC);
  RETURN_IF_ERROR(check_system_call(descriptor, "create", path));
  return std::unique_ptr<AtomicFile>(
      new AtomicFile(path, std::move(temporary_path), descriptor, may_overwrite));
}

AtomicFile::~AtomicFile() { unlink(temporary_path_.c_str()); }

Result<> AtomicFile::write_at(uint64_t offset, std::string_view data) {
  while (!data.empty()) {
    const ssize_t written_size = pwrite(descriptor_.get(), data.data(), data.size(), offset);
    RETURN_IF_ERROR(check_system_call(written_size, "write", path_));
    data.remove_prefix(written_size);
    offset += written_size;
  }
  return {};
}

Result<> AtomicFile::set_size(uint64_t size) {
  return check_system_call(ftruncate(descriptor_.get(), size), "set the size of", path_);
}

Result<> AtomicFile::commit() {
  RETURN_IF_ERROR(check_system_call(fsync(descriptor_.get()), "sync", path_));
  // Unlike rename, link fails if the path has appeared in the meantime.
  const auto add_entry = may_overwrite_ ? rename : link;
  int status = add_entry(temporary_path_.c_str(), path_.c_str());
  // A file system without hard links fails with one of these, after the kernel has found the path absent.
  if (status != 0 && !may_overwrite_ && (errno == EPERM || errno == EOPNOTSUPP || errno == ENOSYS)) {
    status = rename(temporary_path_.c_str(), path_.c_str());
  }
  RETURN_IF_ERROR(check_system_call(status, "create", path_));
  const std::string parent = get_parent_directory(path_);
  const uring::Descriptor directory(open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  RETURN_IF_ERROR(check_system_call(directory.get(), "open", parent));
  return check_system_call(fsync(directory.get()), "sync", parent);
}

Result<> write_file_atomically(const std::string& path, std::string_view contents) {
  ASSIGN_OR_RETURN(const auto file, AtomicFile::create(path, /*may_overwrite=*/true));
  RETURN_IF_ERROR(file->write_at(0, contents));
  return file->commit();
}

}  // namespace handoff::client
