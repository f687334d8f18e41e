#pragma once

#include "base/common/sizes.h"
#include "base/memory/buffer.h"
#include "protocol/workload.pb.h"

namespace handoff::guest {

// The RAM of a stand-in guest. It is not resident: a page's contents are a function of its index and its
// version, and its version is a function of the number of page writes since boot. Write i goes to page
// i % get_rewritten_page_count().
class GuestMemory {
 public:
  static constexpr uint64_t kPageSize = 64 * kKiB;
  // The most pages that get_contents returns.
  static constexpr uint64_t kMaxRunPageCount = 4;

  // Precondition: `spec` is resolved.
  explicit GuestMemory(const wire::WorkloadSpec& spec);

  uint64_t get_page_count() const { return page_count_; }
  uint64_t get_rewritten_page_count() const { return rewritten_page_count_; }
  // Returns the number of page writes that dirty byte_count bytes, or 0 if the guest rewrites nothing.
  double count_page_writes(uint64_t byte_count) const {
    return rewritten_page_count_ > 0 ? static_cast<double>(byte_count) / kPageSize : 0;
  }
  // The versions of all pages add up to write_count.
  uint64_t get_version(uint64_t page_index, uint64_t write_count) const;

  // Returns bytes that all guests of the process share, without a copy.
  // Precondition: page_count <= kMaxRunPageCount.
  Buffer get_contents(uint64_t boot_id, uint64_t first_page_index, uint64_t page_count,
                      uint64_t version) const;

 private:
  uint64_t page_count_;
  uint64_t rewritten_page_count_;
  bool is_compressible_;
};

// Precedes the contents of consecutive pages with the same version in a memory stream.
struct PageRunHeader {
  uint64_t boot_id = 0;
  uint64_t first_page_index = 0;
  // 0 ends the stream.
  uint64_t page_count = 0;
  uint64_t version = 0;
};

}  // namespace handoff::guest
