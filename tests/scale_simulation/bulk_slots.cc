// Replaces common/bulk_memory.cc at link time. The buffers of elided payloads are never touched beyond their
// first pages, so outside the heap's huge pages they need almost no memory.

#include <sys/mman.h>

#include <vector>

#include "common/bulk_memory.h"
#include "common/log.h"
#include "protocol/limits.h"

namespace handoff {
namespace {

// A record with its frame and its alignment.
constexpr size_t kSlotSize = wire::kMaxRecordPayloadSize + 4 * kBlockSize;

}  // namespace

std::shared_ptr<std::byte[]> allocate_bulk_memory(size_t size) {
  // Never destroyed, because static objects may own slots.
  static auto& free_slots = *new std::vector<std::byte*>();
  if (size > kSlotSize) {
    return nullptr;
  }
  if (free_slots.empty()) {
    void* slot = mmap(nullptr, kSlotSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    HANDOFF_CHECK(slot != MAP_FAILED, "out of memory: size={}", kSlotSize);
    free_slots.push_back(static_cast<std::byte*>(slot));
  }
  std::byte* slot = free_slots.back();
  free_slots.pop_back();
  return {slot, [](std::byte* released) { free_slots.push_back(released); }};
}

}  // namespace handoff
