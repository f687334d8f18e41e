#pragma once

#include "base/io/file_system.h"
#include "base/uring/event_loop.h"

namespace handoff::uring {

// File data goes through the ring; operations on paths run in `workers`.
class UringFileSystem final : public FileSystem {
 public:
  UringFileSystem(EventLoop& loop, WorkerPool& workers) : loop_(loop), workers_(workers) {}

  Task<Result<std::unique_ptr<File>>> open_file(std::string path, OpenOptions options) override;
  Task<Result<>> rename_path(std::string old_path, std::string new_path) override;
  Task<Result<>> remove_file(std::string path) override;
  Task<Result<>> create_directories(std::string path) override;
  Task<Result<>> sync_directory(std::string path) override;
  Task<Result<std::vector<std::string>>> list_directory(std::string path) override;
  Task<Result<bool>> is_directory_empty(std::string path) override;
  Task<Result<SpaceUsage>> get_space_usage(std::string path) override;
  Task<Result<>> wait_for_direct_io(std::string path) override;

 private:
  EventLoop& loop_;
  WorkerPool& workers_;
};

}  // namespace handoff::uring
