#include "tools/qemu_guest/memory_load.h"

#include <chrono>
#include <stdexcept>
#include <thread>

namespace handoff::verifier {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kMebibyte = 1 << 20;
constexpr uint64_t kPagesPerMebibyte = kMebibyte / sizeof(Block);

// A linear congruential generator, which is fast enough to fill gigabytes on an emulated CPU.
uint64_t generate_word(uint64_t& state) {
  state = state * 6364136223846793005 + 1442695040888963407;
  return state ^ (state >> 32);
}

[[noreturn]] void throw_wrong_page(uint64_t page_index, uint64_t word, uint64_t expected_word) {
  throw std::runtime_error("wrong RAM: page_index=" + std::to_string(page_index) + " word=" +
                           std::to_string(word) + " expected_word=" + std::to_string(expected_word));
}

}  // namespace

MemoryLoad::MemoryLoad(uint64_t mebibyte_count)
    : page_count_(mebibyte_count * kPagesPerMebibyte),
      pages_(std::make_unique_for_overwrite<Block[]>(page_count_)) {
  uint64_t state = 0;
  for (Block& page : std::span(pages_.get(), page_count_)) {
    page.version = 0;
    for (uint64_t& word : page.payload) {
      word = generate_word(state);
    }
  }
}

void MemoryLoad::rewrite_pages(const std::stop_token& token, uint64_t mebibyte_count,
                               uint64_t mebibytes_per_second) {
  const auto start_time = std::chrono::steady_clock::now();
  for (uint64_t step = 0; !token.stop_requested(); ++step) {
    const uint64_t version = step / mebibyte_count;
    const uint64_t first_index = step % mebibyte_count * kPagesPerMebibyte;
    for (uint64_t index = first_index; index < first_index + kPagesPerMebibyte; ++index) {
      volatile Block& page = pages_[index];
      if (page.version != version) {
        throw_wrong_page(index, page.version, version);
      }
      page.version = version + 1;
    }
    rewritten_bytes_ += kMebibyte;
    if (mebibytes_per_second > 0) {
      std::this_thread::sleep_until(start_time + 1'000'000us * static_cast<int64_t>(step) /
                                                     static_cast<int64_t>(mebibytes_per_second));
    }
  }
}

void MemoryLoad::verify_pages() const {
  uint64_t state = 0;
  for (uint64_t index = 0; index < page_count_; ++index) {
    for (const uint64_t word : pages_[index].payload) {
      if (const uint64_t expected_word = generate_word(state); word != expected_word) {
        throw_wrong_page(index, word, expected_word);
      }
    }
  }
}

}  // namespace handoff::verifier
