#include "tools/qemu_guest/verifier.h"

#include <fcntl.h>

#include <cstdio>

namespace handoff::verifier {
namespace {

constexpr size_t kFileCount = 16;
// The other files are never written, so they are always read from the base image.
constexpr size_t kRewritableFileCount = 8;
constexpr size_t kBlocksPerMebibyte = 256;
constexpr size_t kBlocksPerFile = kBlocksPerMebibyte;
constexpr size_t kScratchFileCount = 16;
constexpr size_t kMaxRequestBlockCount = 4;
constexpr uint64_t kMaxPrintedErrorCount = 20;
// Carries an error to later boots, which have a new console.
constexpr const char* kFailureMarker = "failed";

std::string get_data_path(const std::filesystem::path& directory, size_t file_index) {
  return directory / ("data-" + std::to_string(file_index));
}

Block generate_base_block(uint64_t address) { return Block::generate(address, /*version=*/0, /*seed=*/0); }

}  // namespace

void populate_directory(const std::filesystem::path& directory) {
  for (size_t file_index = 0; file_index < kFileCount; ++file_index) {
    std::vector<Block> blocks(kBlocksPerFile);
    for (size_t index = 0; index < blocks.size(); ++index) {
      blocks[index] = generate_base_block(file_index * kBlocksPerFile + index);
    }
    BlockFile(get_data_path(directory, file_index), O_CREAT | O_EXCL).write_blocks(0, blocks);
  }
}

Verifier::Verifier(std::filesystem::path directory, uint64_t boot_id)
    : directory_(std::move(directory)), boot_id_(boot_id), random_(boot_id) {
  error_count_ = std::filesystem::exists(directory_ / kFailureMarker) ? 1 : 0;
  for (size_t file_index = 0; file_index < kFileCount; ++file_index) {
    recover_file(file_index);
  }
  last_version_ = recovered_version_;
  std::filesystem::remove_all(directory_ / "scratch");
  std::filesystem::create_directory(directory_ / "scratch");
}

// Blocks differ only in their address from those one MiB earlier, which keeps an emulated CPU fast enough.
void Verifier::fill_raw_disk(const std::string& path, uint64_t mebibyte_count) {
  const BlockFile& disk = raw_disk_.emplace(path, O_DIRECT);
  std::vector<Block> blocks(kBlocksPerMebibyte);
  for (size_t index = 0; index < blocks.size(); ++index) {
    blocks[index] = Block::generate(index, /*version=*/1, boot_id_);
    raw_expectations_.push_back({blocks[index].version, blocks[index].checksum});
  }
  for (; raw_block_count_ < mebibyte_count * kBlocksPerMebibyte; raw_block_count_ += blocks.size()) {
    for (size_t index = 0; index < blocks.size(); ++index) {
      blocks[index].address = raw_block_count_ + index;
    }
    disk.write_blocks(raw_block_count_, blocks);
  }
}

void Verifier::run_random_operation() {
  const uint64_t per_mille = random_() % 1000;
  if (per_mille < 2) {
    verify_scratch_files();
  } else if (per_mille < 20) {
    replace_scratch_file();
  } else if (per_mille < 350) {
    write_data_block();
  } else if (per_mille < 450 && raw_block_count_ > 0) {
    verify_raw_blocks(random_() % raw_block_count_, 1);
  } else {
    const uint64_t address = select_address(kFileCount);
    verify_data_blocks(
        address, std::min(1 + random_() % kMaxRequestBlockCount, kBlocksPerFile - address % kBlocksPerFile));
  }
}

void Verifier::verify_all_blocks() {
  for (size_t file_index = 0; file_index < kFileCount; ++file_index) {
    verify_data_blocks(file_index * kBlocksPerFile, kBlocksPerFile);
  }
  verify_scratch_files();
  for (uint64_t address = 0; address < raw_block_count_; address += kBlocksPerMebibyte) {
    verify_raw_blocks(address, kBlocksPerMebibyte);
  }
}

void Verifier::print_status(const char* state) const {
  std::printf(
      "verifier: state=%s boot_id=%lu reads=%lu recovered_version=%lu synced_version=%lu errors=%lu\n", state,
      boot_id_, read_count_, recovered_version_, synced_version_, error_count_);
}

void Verifier::recover_file(size_t file_index) {
  const BlockFile& file = files_.emplace_back(get_data_path(directory_, file_index), O_DIRECT);
  std::vector<Block> blocks(kBlocksPerFile);
  file.read_blocks(0, blocks);
  for (const Block& block : blocks) {
    const uint64_t address = expectations_.size();
    const bool is_rewritten =
        file_index < kRewritableFileCount && block.version > 0 && block.address == address;
    expectations_.push_back(is_rewritten ? Expectation{block.version, block.checksum}
                                         : Expectation{0, generate_base_block(address).checksum});
    recovered_version_ = std::max(recovered_version_, expectations_.back().version);
    check_block(file, address % kBlocksPerFile, block, expectations_.back());
  }
}

// Low addresses are the most likely, so cached blocks are often overwritten and read again.
uint64_t Verifier::select_address(size_t file_count) {
  const uint64_t limit = 1 + random_() % (file_count * kBlocksPerFile);
  return random_() % limit;
}

void Verifier::verify_data_blocks(uint64_t first_address, size_t block_count) {
  const BlockFile& file = files_[first_address / kBlocksPerFile];
  const uint64_t first_index = first_address % kBlocksPerFile;
  std::vector<Block> blocks(block_count);
  file.read_blocks(first_index, blocks);
  for (size_t index = 0; index < block_count; ++index) {
    check_block(file, first_index + index, blocks[index], expectations_[first_address + index]);
  }
}

void Verifier::write_data_block() {
  const uint64_t address = select_address(kRewritableFileCount);
  const Block block = Block::generate(address, ++last_version_, boot_id_);
  const BlockFile& file = files_[address / kBlocksPerFile];
  file.write_blocks(address % kBlocksPerFile, {&block, 1});
  expectations_[address] = {block.version, block.checksum};
  if (random_() % 16 == 0) {
    file.sync_data();
    synced_version_ = block.version;
  }
}

// Changes file system metadata: allocates and frees an inode and blocks, and renames a file.
void Verifier::replace_scratch_file() {
  std::vector<Block> blocks(1 + random_() % kMaxRequestBlockCount);
  std::vector<Expectation> expectations;
  for (Block& block : blocks) {
    block = Block::generate(expectations.size(), ++last_version_, boot_id_);
    expectations.push_back({block.version, block.checksum});
  }
  const std::string temporary_path = directory_ / "scratch/new";
  const std::string path = directory_ / "scratch" / std::to_string(random_() % kScratchFileCount);
  BlockFile(temporary_path, O_CREAT | O_EXCL).write_blocks(0, blocks);
  std::filesystem::rename(temporary_path, path);
  scratch_files_[path] = std::move(expectations);
}

void Verifier::verify_scratch_files() {
  for (const auto& [path, expectations] : scratch_files_) {
    const BlockFile file(path, O_DIRECT);
    std::vector<Block> blocks(expectations.size());
    file.read_blocks(0, blocks);
    for (size_t index = 0; index < blocks.size(); ++index) {
      check_block(file, index, blocks[index], expectations[index]);
    }
  }
}

void Verifier::verify_raw_blocks(uint64_t first_address, size_t block_count) {
  std::vector<Block> blocks(block_count);
  raw_disk_->read_blocks(first_address, blocks);
  for (uint64_t address = first_address; Block & block : blocks) {
    // The checksum is that of the block at the same index in the first MiB.
    const uint64_t index = address % kBlocksPerMebibyte;
    block.address -= address - index;
    check_block(*raw_disk_, address++, block, raw_expectations_[index]);
  }
}

void Verifier::check_block(const BlockFile& file, uint64_t block_index, const Block& block,
                           Expectation expected) {
  ++read_count_;
  const bool is_intact = block.checksum == block.compute_checksum();
  if ((is_intact && block.checksum == expected.checksum) || ++error_count_ > kMaxPrintedErrorCount) {
    return;
  }
  std::printf(
      "verifier error: wrong read: path=%s block_index=%lu version=%lu expected_version=%lu checksum=%s\n",
      file.get_path().c_str(), block_index, block.version, expected.version, is_intact ? "valid" : "invalid");
  BlockFile(directory_ / kFailureMarker, O_CREAT).sync_data();
}

}  // namespace handoff::verifier
