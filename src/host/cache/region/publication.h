#pragma once

// The stores to the cache region. The process can be killed between any two instructions, so each change
// becomes visible to the next process through one aligned 64-bit store.

#include <array>
#include <atomic>
#include <cstring>
#include <functional>
#include <optional>

#include "base/memory/checksum.h"

namespace handoff::cache {

// Null except in tests, which inject crashes through it. It is called before each store_word and in the
// middle of each copy_bytes.
inline constinit const std::function<void()>* publication_step_observer = nullptr;

// A killed process has completed all stores that it has executed, so only the compiler could reorder them.
inline void store_word(uint64_t& word, uint64_t value) {
  if (publication_step_observer != nullptr) [[unlikely]] {
    (*publication_step_observer)();
  }
  std::atomic_signal_fence(std::memory_order_seq_cst);
  std::atomic_ref(word).store(value, std::memory_order_relaxed);
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

// A crash can interrupt the copy at any byte.
inline void copy_bytes(void* destination, const void* source, size_t size) {
  if (publication_step_observer != nullptr) [[unlikely]] {
    std::memcpy(destination, source, size / 3);
    (*publication_step_observer)();
  }
  std::memcpy(destination, source, size);
}

// Returns a word that is not 0, with `payload` in its low kPayloadBitCount bits and a checksum of all
// arguments in the others.
inline constexpr int kPayloadBitCount = 17;
constexpr uint64_t add_checksum(uint64_t payload, uint64_t first, uint64_t second) {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  uint64_t hash = (first ^ (first >> 32) ^ (payload << 40)) * kMultiplier;
  hash = (hash ^ (hash >> 32) ^ second) * kMultiplier;
  hash = (hash ^ (hash >> 32)) * kMultiplier;
  return ((hash >> kPayloadBitCount | 1) << kPayloadBitCount) | payload;
}

// A checksummed value that is replaced atomically. Zeroed memory holds no value.
template <typename Value>
  requires std::has_unique_object_representations_v<Value>
class AtomicRecord {
 public:
  bool is_empty() const { return selector_ == 0; }
  void clear() { store_word(selector_, 0); }

  void store(const Value& value) {
    const size_t index = ~selector_ & 1;
    copy_bytes(&copies_[index], &value, sizeof(Value));
    store_word(selector_, make_selector(index));
  }

  // Returns nullopt if the record is empty or corrupt.
  std::optional<Value> load() const {
    const size_t index = selector_ & 1;
    return selector_ == make_selector(index) ? std::optional(copies_[index]) : std::nullopt;
  }

 private:
  uint64_t make_selector(size_t index) const {
    return uint64_t{compute_crc32c(std::as_bytes(std::span(&copies_[index], 1)))} << 32 | 2 | index;
  }

  uint64_t selector_ = 0;
  std::array<Value, 2> copies_{};
};

}  // namespace handoff::cache
