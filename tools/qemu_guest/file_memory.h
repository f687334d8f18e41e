#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "tools/qemu_guest/block_file.h"

namespace handoff::verifier {

// RAM with the contents of a page cache: a sample of the files under `directories`, repeated until it is
// full. The sample is far longer than the window of a compressor. Every failure throws.
class FileMemory {
 public:
  FileMemory(uint64_t mebibyte_count, const std::vector<std::filesystem::path>& directories);

  void verify_pages() const;

 private:
  uint64_t page_count_;
  std::unique_ptr<Block[]> pages_;
  // Of each page of the sample.
  std::vector<size_t> hashes_;
};

}  // namespace handoff::verifier
