#include "tools/qemu_guest/block_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <bit>
#include <numeric>
#include <system_error>

namespace handoff::verifier {
namespace {

uint64_t mix_word(uint64_t state, uint64_t word) {
  return std::rotl((state ^ word) * 0x9e3779b97f4a7c15, 29) + 1;
}

}  // namespace

long check_result(long result, const std::string& operation) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category(), operation);
  }
  return result;
}

Block Block::generate(uint64_t address, uint64_t version, uint64_t seed) {
  Block block{.address = address, .version = version};
  uint64_t state = mix_word(seed, address);
  for (uint64_t& word : block.payload) {
    word = state = mix_word(state, version);
  }
  block.checksum = block.compute_checksum();
  return block;
}

uint64_t Block::compute_checksum() const {
  return std::accumulate(payload.begin(), payload.end(), mix_word(mix_word(0, address), version), mix_word);
}

BlockFile::BlockFile(std::string path, int flags)
    : path_(std::move(path)), descriptor_(open(path_.c_str(), O_RDWR | flags, 0644)) {
  check_result(descriptor_, "open " + path_);
}

BlockFile::~BlockFile() { close(descriptor_); }

void BlockFile::read_blocks(uint64_t first_index, std::span<Block> blocks) const {
  check_transfer(pread(descriptor_, blocks.data(), blocks.size_bytes(), first_index * sizeof(Block)),
                 blocks.size_bytes(), "read ");
}

void BlockFile::write_blocks(uint64_t first_index, std::span<const Block> blocks) const {
  check_transfer(pwrite(descriptor_, blocks.data(), blocks.size_bytes(), first_index * sizeof(Block)),
                 blocks.size_bytes(), "write ");
}

void BlockFile::sync_data() const { check_result(fdatasync(descriptor_), "fdatasync " + path_); }

void BlockFile::check_transfer(long result, size_t expected_size, const char* operation) const {
  if (result != static_cast<long>(expected_size)) {
    check_result(result, operation + path_);
    throw std::runtime_error(operation + path_ + " was short: size=" + std::to_string(result));
  }
}

}  // namespace handoff::verifier
