#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <stop_token>

#include "tools/qemu_guest/block_file.h"

namespace handoff::verifier {

// RAM with incompressible contents, of which a prefix can be rewritten. A wrong page throws.
class MemoryLoad {
 public:
  explicit MemoryLoad(uint64_t mebibyte_count);

  // Rewrites one word of each page in the first mebibyte_count MiB repeatedly, and checks its previous value.
  // A mebibytes_per_second of 0 means unlimited.
  void rewrite_pages(const std::stop_token& token, uint64_t mebibyte_count, uint64_t mebibytes_per_second);
  // Checks all words that are not rewritten.
  void verify_pages() const;
  uint64_t get_rewritten_bytes() const { return rewritten_bytes_; }

 private:
  uint64_t page_count_;
  std::unique_ptr<Block[]> pages_;
  std::atomic<uint64_t> rewritten_bytes_ = 0;
};

}  // namespace handoff::verifier
