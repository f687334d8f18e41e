#include "tools/qemu_guest/file_memory.h"

#include <fstream>
#include <stdexcept>

namespace handoff::verifier {
namespace {

// The sample has one of every kExtentStride extents of the concatenated files.
constexpr uint64_t kExtentPageCount = 64;
constexpr uint64_t kExtentStride = 8;

size_t hash_page(const Block& page) {
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(&page), sizeof(page)});
}

// Returns the number of pages that it has filled. The last page of a file ends with zeros.
size_t read_file_sample(const std::vector<std::filesystem::path>& directories, std::span<Block> pages) {
  size_t filled_count = 0;
  uint64_t visited_count = 0;
  for (const std::filesystem::path& directory : directories) {
    for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
      const uint64_t size = !entry.is_symlink() && entry.is_regular_file() ? entry.file_size() : 0;
      std::ifstream file;
      file.exceptions(std::ios::badbit);
      for (uint64_t offset = 0; offset < size && filled_count < pages.size(); offset += sizeof(Block)) {
        if (visited_count++ / kExtentPageCount % kExtentStride != 0) {
          continue;
        }
        if (!file.is_open()) {
          file.open(entry.path(), std::ios::binary);
        }
        Block& page = pages[filled_count++] = {};
        if (!file.seekg(static_cast<std::streamoff>(offset))) {
          throw std::runtime_error("cannot read " + entry.path().string());
        }
        file.read(reinterpret_cast<char*>(&page), sizeof(page));
      }
    }
  }
  return filled_count;
}

}  // namespace

FileMemory::FileMemory(uint64_t mebibyte_count, const std::vector<std::filesystem::path>& directories)
    : page_count_((mebibyte_count << 20) / sizeof(Block)),
      pages_(std::make_unique_for_overwrite<Block[]>(page_count_)) {
  const size_t sample_count = read_file_sample(directories, {pages_.get(), page_count_});
  if (sample_count == 0 && page_count_ > 0) {
    throw std::runtime_error("the directories have no file to fill RAM with");
  }
  for (uint64_t index = 0; index < page_count_; ++index) {
    if (index < sample_count) {
      hashes_.push_back(hash_page(pages_[index]));
    } else {
      pages_[index] = pages_[index - sample_count];
    }
  }
}

void FileMemory::verify_pages() const {
  for (uint64_t index = 0; index < page_count_; ++index) {
    if (hash_page(pages_[index]) != hashes_[index % hashes_.size()]) {
      throw std::runtime_error("wrong RAM: page_index=" + std::to_string(index));
    }
  }
}

}  // namespace handoff::verifier
