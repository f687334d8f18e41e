#pragma once

#include "base/common/sizes.h"
#include "base/io/file_system.h"
#include "base/io/sync.h"
#include "tests/support/simulator/files/inode.h"

namespace handoff::sim {

struct DiskOptions {
  // An operation takes between its latency and 1.5 times that, after its transfer.
  Duration read_latency = 80us;
  Duration write_latency = 20us;
  Duration sync_latency = 200us;
  // 0 is unlimited.
  uint64_t bytes_per_second = 0;
  // Extending a file fails with kNoSpace if the sum of the file sizes would exceed this.
  uint64_t capacity_bytes = kTiB;
};

struct DiskStatistics {
  uint64_t read_count = 0;
  uint64_t read_bytes = 0;
  uint64_t write_count = 0;
  uint64_t written_bytes = 0;
  uint64_t sync_count = 0;
};

using DiskSnapshot = std::shared_ptr<const Inode>;

// The file system of one node; initially only "/" exists, which is also the working directory.
// It guarantees no more than base/io/file_system.h does: a new directory, too, needs a sync of its parent.
class Disk final : public FileSystem {
 public:
  Disk(Scheduler& scheduler, DiskOptions options) : scheduler_(scheduler), options_(options) {}

  Task<Result<std::unique_ptr<File>>> open_file(std::string path, OpenOptions options) override;
  Task<Result<>> rename_path(std::string old_path, std::string new_path) override;
  Task<Result<>> remove_file(std::string path) override;
  Task<Result<>> create_directories(std::string path) override;
  Task<Result<>> sync_directory(std::string path) override;
  Task<Result<std::vector<std::string>>> list_directory(std::string path) override;
  Task<Result<SpaceUsage>> get_space_usage(std::string path) override;

  // The options may be modified at any time.
  DiskOptions& get_options() { return options_; }
  const DiskStatistics& get_statistics() const { return statistics_; }
  uint64_t get_used_bytes() const { return used_bytes_; }

  // The next sync_data fails with kIoError. As on Linux, its writes stay readable but never become durable.
  void fail_next_sync() { should_fail_next_sync_ = true; }
  bool is_sync_failure_pending() const { return should_fail_next_sync_; }
  // The next `count` reads fail with kIoError.
  void set_failing_read_count(size_t count) { failing_read_count_ = count; }
  // While set, every operation fails with kIoError.
  void set_failed(bool is_failed) { is_failed_ = is_failed; }
  // While set, no operation completes.
  void set_stalled(bool is_stalled);

  // Inverts one bit of the byte at `offset`.
  Result<> corrupt_byte(const std::string& path, uint64_t offset);
  // Inverts one bit of each occurrence of `pattern` that one write stored. Returns the occurrence count.
  size_t corrupt_pattern(std::string_view pattern);

  // A snapshot includes unsynced state, and shares the file data instead of copying it.
  DiskSnapshot take_snapshot() const { return root_->clone_tree(); }
  // These four invalidate open files, whose operations then fail with kIoError.
  void restore_snapshot(const DiskSnapshot& snapshot);
  void wipe() { restore_snapshot(Inode::create_directory()); }
  void apply_power_loss(PowerLossMode mode);
  void invalidate_open_files() { ++generation_; }

 private:
  friend class SimulatedFile;

  struct ResolvedPath {
    // Null for the root.
    std::shared_ptr<Inode> parent;
    std::string name;
    // Null if the parent has no such entry.
    std::shared_ptr<Inode> inode;
  };

  Result<ResolvedPath> resolve_path(const std::string& path) const;
  Result<ResolvedPath> resolve_existing_path(const std::string& path,
                                             std::optional<InodeType> type = {}) const;
  // Waits for the duration of an operation, and returns the injected error, if any.
  Task<Result<>> delay_operation(Duration latency, uint64_t size = 0);
  Result<> reserve_space(const Inode& file, uint64_t new_size);

  Scheduler& scheduler_;
  DiskOptions options_;
  DiskStatistics statistics_;
  std::shared_ptr<Inode> root_ = Inode::create_directory();
  uint64_t used_bytes_ = 0;
  uint64_t generation_ = 0;
  TransferQueue transfer_queue_;
  bool should_fail_next_sync_ = false;
  size_t failing_read_count_ = 0;
  bool is_failed_ = false;
  bool is_stalled_ = false;
  Condition stall_ended_;
};

}  // namespace handoff::sim
