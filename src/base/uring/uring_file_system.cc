#include "base/uring/uring_file_system.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <filesystem>

#include "base/common/log.h"
#include "base/io/backoff.h"
#include "base/uring/system_call.h"
#include "base/uring/uring_file.h"

namespace handoff::uring {
namespace {

// Closing the last descriptor of a removed file frees its extents, which blocks, so `workers` closes it.
Result<SharedDescriptor> open_descriptor(WorkerPool& workers, const std::string& path, OpenOptions options) {
  const int flags = O_RDWR | O_CLOEXEC | (options.create ? O_CREAT : 0) | (options.truncate ? O_TRUNC : 0) |
                    (options.direct ? O_DIRECT : 0);
  const int number = open(path.c_str(), flags, S_IRUSR | S_IWUSR);
  RETURN_IF_ERROR(check_system_call(number, "open", path));
  SharedDescriptor result(new Descriptor(number), [&workers](const Descriptor* descriptor) {
    workers.enqueue([descriptor] { delete descriptor; });
  });
  // The lock belongs to the open file description, to which each io_uring request holds a reference.
  if (options.direct) {
    RETURN_IF_ERROR(check_system_call(flock(number, LOCK_SH), "lock", path));
  }
  return result;
}

Result<> create_private_directories(const std::filesystem::path& path) {
  std::filesystem::path prefix;
  for (const std::filesystem::path& component : path) {
    prefix /= component;
    Result<> created = check_system_call(mkdir(prefix.c_str(), S_IRWXU), "mkdir", prefix.native());
    if (std::error_code error; !created && !std::filesystem::is_directory(prefix, error)) {
      return created;
    }
  }
  return {};
}

Result<std::vector<std::string>> read_sorted_names(const std::string& path) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error), end; entry != end; entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error) {
    return make_system_error(error.value(), "list " + path);
  }
  std::ranges::sort(names);
  return names;
}

// Returns the names of the files that have the lock of open_descriptor.
Result<std::vector<std::string>> select_locked_files(const std::string& directory,
                                                     const std::vector<std::string>& names) {
  std::vector<std::string> locked_names;
  for (const std::string& name : names) {
    const std::string path = fmt::format("{}/{}", directory, name);
    const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    const int status = file.get() < 0 ? -1 : flock(file.get(), LOCK_EX | LOCK_NB);
    if (status < 0 && errno == EWOULDBLOCK) {
      locked_names.push_back(name);
    } else if (status < 0 && errno != ENOENT) {
      return make_system_error(errno, "lock " + path);
    }
  }
  return locked_names;
}

}  // namespace

Task<Result<std::unique_ptr<File>>> UringFileSystem::open_file(std::string path, OpenOptions options) {
  const auto open_path = [this, path, options] { return open_descriptor(workers_, path, options); };
  CO_ASSIGN_OR_RETURN(SharedDescriptor descriptor, co_await loop_.call_blocking(workers_, open_path));
  co_return make_file(loop_.get_ring(), workers_, std::move(descriptor), std::move(path), options.direct);
}

Task<Result<>> UringFileSystem::rename_path(std::string old_path, std::string new_path) {
  return loop_.call_blocking(workers_, [old_path, new_path] {
    const std::string subject = old_path + " to " + new_path;
    return check_system_call(rename(old_path.c_str(), new_path.c_str()), "rename", subject);
  });
}

Task<Result<>> UringFileSystem::remove_file(std::string path) {
  return loop_.call_blocking(workers_,
                             [path] { return check_system_call(remove(path.c_str()), "remove", path); });
}

Task<Result<>> UringFileSystem::create_directories(std::string path) {
  return loop_.call_blocking(workers_, [path] { return create_private_directories(path); });
}

Task<Result<>> UringFileSystem::sync_directory(std::string path) {
  return loop_.call_blocking(workers_, [path]() -> Result<> {
    const Descriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    RETURN_IF_ERROR(check_system_call(directory.get(), "open", path));
    return check_system_call(fsync(directory.get()), "fsync", path);
  });
}

Task<Result<std::vector<std::string>>> UringFileSystem::list_directory(std::string path) {
  return loop_.call_blocking(workers_, [path] { return read_sorted_names(path); });
}

Task<Result<bool>> UringFileSystem::is_directory_empty(std::string path) {
  return loop_.call_blocking(workers_, [path]() -> Result<bool> {
    std::error_code error;
    const std::filesystem::directory_iterator first_entry(path, error);
    if (error) {
      return make_system_error(error.value(), "list " + path);
    }
    return first_entry == std::filesystem::directory_iterator();
  });
}

Task<Result<SpaceUsage>> UringFileSystem::get_space_usage(std::string path) {
  return loop_.call_blocking(workers_, [path]() -> Result<SpaceUsage> {
    struct statvfs status{};
    RETURN_IF_ERROR(check_system_call(statvfs(path.c_str(), &status), "statvfs", path));
    return SpaceUsage{.total_bytes = status.f_blocks * status.f_frsize,
                      .available_bytes = status.f_bavail * status.f_frsize};
  });
}

Task<Result<>> UringFileSystem::wait_for_direct_io(std::string path) {
  // The event loop never gets the whole listing, which would take it milliseconds to copy or destroy.
  const auto list_locked_files = [path]() -> Result<std::vector<std::string>> {
    ASSIGN_OR_RETURN(const std::vector<std::string> all_names, read_sorted_names(path));
    return select_locked_files(path, all_names);
  };
  Result<std::vector<std::string>> names = co_await loop_.call_blocking(workers_, list_locked_files);
  if (!names && names.error().code == ErrorCode::kNotFound) {
    co_return {};
  }
  TimePoint warning_time = get_time() + 1s;
  for (Backoff backoff(1ms, 100ms); names;) {
    if (names->empty()) {
      co_return {};
    }
    if (get_time() >= warning_time) {
      warning_time = kNoDeadline;
      log_warning("waiting for the I/O of the previous owner: path={}/{}", path, names->front());
    }
    co_await backoff.wait_for_retry();
    const auto select_files = [path, candidates = *names] { return select_locked_files(path, candidates); };
    names = co_await loop_.call_blocking(workers_, select_files);
  }
  co_return Failure(names.error());
}

}  // namespace handoff::uring
