#include "tests/simulation/scale/memory_store.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <map>
#include <set>

#include "base/io/executor.h"
#include "tests/support/simulator/packed_buffer.h"

namespace handoff::sim {
namespace {

constexpr Duration kWriteLatency = 1ms;

struct Version {
  uint64_t batch_number = 0;
  // Packed, because an extent has a checksum for each block. nullopt is a deletion.
  std::optional<PackedBuffer> value;
};

struct Contents {
  // Newest version first. Keys are never erased, so cursors stay valid.
  using Entries = std::map<std::string, boost::container::small_vector<Version, 1>, std::less<>>;

  Entries entries;
  uint64_t batch_count = 0;
  // The batch_count of each snapshot.
  std::multiset<uint64_t> snapshot_numbers;
};

class MemoryCursor final : public engine::KeyValueCursor {
 public:
  MemoryCursor(const Contents::Entries& entries, uint64_t batch_number, std::string end_key)
      : entries_(entries), batch_number_(batch_number), end_key_(std::move(end_key)) {}

  void seek(std::string_view key) override { find_visible_entry(entries_.lower_bound(key)); }
  void advance() override { find_visible_entry(std::next(entry_)); }
  bool is_valid() const override { return entry_ != entries_.end(); }
  std::string_view get_key() const override { return entry_->first; }
  std::string_view get_value() const override { return value_; }
  Result<> get_status() const override { return {}; }

 private:
  void find_visible_entry(Contents::Entries::const_iterator start) {
    for (entry_ = start; entry_ != entries_.end() && entry_->first < end_key_; ++entry_) {
      const auto version = std::ranges::find_if(
          entry_->second, [&](const Version& candidate) { return candidate.batch_number <= batch_number_; });
      if (version != entry_->second.end() && version->value) {
        value_.resize(version->value->size());
        version->value->copy_to(reinterpret_cast<std::byte*>(value_.data()));
        return;
      }
    }
    entry_ = entries_.end();
  }

  const Contents::Entries& entries_;
  const uint64_t batch_number_;
  const std::string end_key_;
  Contents::Entries::const_iterator entry_ = entries_.end();
  std::string value_;
};

class MemorySnapshot final : public engine::KeyValueSnapshot {
 public:
  explicit MemorySnapshot(std::shared_ptr<Contents> contents)
      : contents_(std::move(contents)), number_(contents_->snapshot_numbers.insert(contents_->batch_count)) {}
  ~MemorySnapshot() override { contents_->snapshot_numbers.erase(number_); }

  std::unique_ptr<engine::KeyValueCursor> create_cursor(std::string end_key,
                                                        engine::ReadMode /*mode*/) const override {
    return std::make_unique<MemoryCursor>(contents_->entries, *number_, std::move(end_key));
  }

 private:
  std::shared_ptr<Contents> contents_;
  std::multiset<uint64_t>::iterator number_;
};

class MemoryStore final : public engine::KeyValueStore {
 public:
  Task<Result<>> write_batch(std::vector<engine::KeyValueUpdate> updates) override {
    co_await sleep_for(kWriteLatency);
    auto& [entries, batch_count, snapshot_numbers] = *contents_;
    ++batch_count;
    const uint64_t oldest_number = snapshot_numbers.empty() ? batch_count : *snapshot_numbers.begin();
    for (auto& [key, value] : updates) {
      auto& versions = entries[std::move(key)];
      versions.insert(versions.begin(),
                      {batch_count,
                       value ? std::optional(PackedBuffer(std::as_bytes(std::span(*value)))) : std::nullopt});
      while (versions.size() > 1 && versions[versions.size() - 2].batch_number <= oldest_number) {
        versions.pop_back();
      }
    }
    co_return {};
  }

  std::shared_ptr<const engine::KeyValueSnapshot> get_snapshot() override {
    return std::make_shared<MemorySnapshot>(contents_);
  }

 private:
  std::shared_ptr<Contents> contents_ = std::make_shared<Contents>();
};

}  // namespace

Task<Result<std::unique_ptr<engine::KeyValueStore>>> open_memory_store(Runtime& /*runtime*/,
                                                                       std::string /*directory*/) {
  co_return std::make_unique<MemoryStore>();
}

}  // namespace handoff::sim
