#pragma once

#include <deque>
#include <filesystem>
#include <map>
#include <optional>
#include <random>
#include <vector>

#include "tools/qemu_guest/block_file.h"

namespace handoff::verifier {

// Writes the files of the base image into `directory`.
void populate_directory(const std::filesystem::path& directory);

// Reads and writes the files of populate_directory with direct I/O. The expected contents are in guest RAM,
// so a stale read, a lost write and a RAM page that a migration missed are all detected. Each wrong block is
// printed and counted. A failed system call throws.
class Verifier {
 public:
  // Reads every block. A rewritable block may have any version, because an earlier boot may have crashed.
  Verifier(std::filesystem::path directory, uint64_t boot_id);

  // Writes the start of a raw disk and never flushes it. Later operations verify it.
  void fill_raw_disk(const std::string& path, uint64_t mebibyte_count);
  void run_random_operation();
  void verify_all_blocks();
  void print_status(const char* state) const;

 private:
  struct Expectation {
    uint64_t version = 0;
    uint64_t checksum = 0;
  };

  void recover_file(size_t file_index);
  uint64_t select_address(size_t file_count);
  void verify_data_blocks(uint64_t first_address, size_t block_count);
  void write_data_block();
  void replace_scratch_file();
  void verify_scratch_files();
  void verify_raw_blocks(uint64_t first_address, size_t block_count);
  void check_block(const BlockFile& file, uint64_t block_index, const Block& block, Expectation expected);

  std::filesystem::path directory_;
  uint64_t boot_id_;
  std::mt19937_64 random_;
  std::deque<BlockFile> files_;
  // Indexed by address.
  std::vector<Expectation> expectations_;
  std::map<std::string, std::vector<Expectation>> scratch_files_;
  std::optional<BlockFile> raw_disk_;
  // Of the first MiB of the raw disk.
  std::vector<Expectation> raw_expectations_;
  uint64_t raw_block_count_ = 0;
  // Versions increase across all files and all boots.
  uint64_t recovered_version_ = 0;
  uint64_t last_version_ = 0;
  uint64_t synced_version_ = 0;
  uint64_t read_count_ = 0;
  uint64_t error_count_ = 0;
};

}  // namespace handoff::verifier
