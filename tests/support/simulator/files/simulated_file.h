#pragma once

#include "tests/support/simulator/files/disk.h"

namespace handoff::sim {

// An open file of a Disk.
class SimulatedFile final : public File {
 public:
  SimulatedFile(Disk& disk, std::shared_ptr<Inode> inode, std::string path, bool is_direct)
      : disk_(disk),
        inode_(std::move(inode)),
        path_(std::move(path)),
        is_direct_(is_direct),
        generation_(disk.generation_) {}

  Task<Result<size_t>> read_at(uint64_t offset, Buffer destination) override;
  Task<Result<>> write_at(uint64_t offset, BufferList buffers) override;
  Task<Result<>> sync_data() override;
  Task<Result<>> write_durably_at(uint64_t offset, BufferList buffers) override;
  Task<Result<>> allocate(uint64_t size) override;
  Task<Result<uint64_t>> get_size() override;

 private:
  Result<> check_alignment(uint64_t offset, const Buffer& buffer) const;
  Result<> check_usable() const;
  // Returns the sequence number of the change, or 0 for an empty write.
  Task<Result<uint64_t>> write_change(uint64_t offset, BufferList buffers);
  // Waits for a sync, and discards the changes up to `sequence` if it fails.
  Task<Result<>> delay_sync(uint64_t sequence);
  Task<Result<>> delay_operation(Duration latency, uint64_t size = 0);

  Disk& disk_;
  std::shared_ptr<Inode> inode_;
  std::string path_;
  bool is_direct_;
  uint64_t generation_;
};

}  // namespace handoff::sim
