#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>

namespace handoff::verifier {

// Throws std::system_error if `result` is negative, and otherwise returns it.
long check_result(long result, const std::string& operation);

// A self-describing 4 KiB block.
struct alignas(4096) Block {
  // Identifies the file and the index in it.
  uint64_t address;
  // 0 in the base image.
  uint64_t version;
  std::array<uint64_t, 509> payload;
  uint64_t checksum;

  // The payload is incompressible and depends on all arguments.
  static Block generate(uint64_t address, uint64_t version, uint64_t seed);
  uint64_t compute_checksum() const;
};

// A file or block device that is accessed in whole blocks. Every failure throws.
class BlockFile {
 public:
  // `flags` are added to O_RDWR.
  BlockFile(std::string path, int flags);
  ~BlockFile();
  BlockFile(const BlockFile&) = delete;
  BlockFile& operator=(const BlockFile&) = delete;

  const std::string& get_path() const { return path_; }
  void read_blocks(uint64_t first_index, std::span<Block> blocks) const;
  void write_blocks(uint64_t first_index, std::span<const Block> blocks) const;
  void sync_data() const;

 private:
  void check_transfer(long result, size_t expected_size, const char* operation) const;

  std::string path_;
  int descriptor_;
};

}  // namespace handoff::verifier
