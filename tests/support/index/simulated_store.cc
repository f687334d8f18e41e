#include "tests/support/index/simulated_store.h"

#include <algorithm>
#include <cstring>
#include <map>

#include "base/io/file_util.h"
#include "base/memory/checksum.h"

namespace handoff::engine {
namespace {

// Every write replaces one file, which has length-prefixed keys and values, and then their CRC32C.
constexpr std::string_view kFileName = "/entries";

using Entry = std::pair<std::string_view, std::string_view>;

void append_integer(std::string& output, uint32_t value) {
  output.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

void append_entry(std::string& output, std::string_view key, std::string_view value) {
  for (const std::string_view text : {key, value}) {
    append_integer(output, text.size());
    output += text;
  }
}

uint32_t load_integer(std::string_view input) {
  uint32_t value = 0;
  std::memcpy(&value, input.data(), std::min(input.size(), sizeof(value)));
  return value;
}

std::string_view take_text(std::string_view& input) {
  const std::string_view text = input.substr(sizeof(uint32_t), load_integer(input));
  input.remove_prefix(sizeof(uint32_t) + text.size());
  return text;
}

uint32_t compute_checksum(std::string_view text) { return compute_crc32c(std::as_bytes(std::span(text))); }

class SimulatedCursor final : public KeyValueCursor {
 public:
  SimulatedCursor(std::span<const Entry> entries, ReadMode mode)
      : entries_(entries), index_(entries.size()), mode_(mode) {}

  // Half of the keys miss the cache, so that both paths of a lookup run.
  void seek(std::string_view key) override {
    has_missed_cache_ = mode_ == ReadMode::kCacheOnly && compute_checksum(key) % 2 == 0;
    index_ = std::ranges::lower_bound(entries_, key, {}, &Entry::first) - entries_.begin();
  }

  void advance() override { ++index_; }
  bool is_valid() const override { return !has_missed_cache_ && index_ < entries_.size(); }
  std::string_view get_key() const override { return entries_[index_].first; }
  std::string_view get_value() const override { return entries_[index_].second; }

  Result<> get_status() const override {
    return has_missed_cache_ ? make_error(ErrorCode::kUnavailable, "key is not cached") : Result<>();
  }

 private:
  std::span<const Entry> entries_;
  size_t index_;
  ReadMode mode_;
  bool has_missed_cache_ = false;
};

class SimulatedSnapshot final : public KeyValueSnapshot {
 public:
  explicit SimulatedSnapshot(std::string encoded) : encoded_(std::move(encoded)) {
    for (std::string_view input = encoded_; !input.empty();) {
      const std::string_view key = take_text(input);
      entries_.emplace_back(key, take_text(input));
    }
  }

  std::unique_ptr<KeyValueCursor> create_cursor(std::string end_key, ReadMode mode) const override {
    const auto end = std::ranges::lower_bound(entries_, std::string_view(end_key), {}, &Entry::first);
    return std::make_unique<SimulatedCursor>(std::span(entries_.begin(), end), mode);
  }

  std::string encode_with_updates(const std::vector<KeyValueUpdate>& updates) const {
    std::map<std::string_view, std::optional<std::string_view>> changes;
    for (const KeyValueUpdate& update : updates) {
      changes[update.key] = update.value;
    }
    std::string encoded;
    auto entry = entries_.begin();
    for (const auto& [key, value] : changes) {
      for (; entry != entries_.end() && entry->first <= key; ++entry) {
        if (entry->first != key) {
          append_entry(encoded, entry->first, entry->second);
        }
      }
      if (value) {
        append_entry(encoded, key, *value);
      }
    }
    for (; entry != entries_.end(); ++entry) {
      append_entry(encoded, entry->first, entry->second);
    }
    return encoded;
  }

 private:
  std::string encoded_;
  std::vector<Entry> entries_;
};

class SimulatedStore final : public KeyValueStore {
 public:
  SimulatedStore(FileSystem& file_system, std::string path, std::string encoded)
      : file_system_(file_system),
        path_(std::move(path)),
        snapshot_(std::make_shared<SimulatedSnapshot>(std::move(encoded))) {}

  Task<Result<>> write_batch(std::vector<KeyValueUpdate> updates) override {
    std::string encoded = snapshot_->encode_with_updates(updates);
    auto snapshot = std::make_shared<SimulatedSnapshot>(encoded);
    append_integer(encoded, compute_checksum(encoded));
    CO_RETURN_IF_ERROR(co_await replace_file(file_system_, path_, Buffer::copy_from(encoded)));
    snapshot_ = std::move(snapshot);
    co_return {};
  }

  std::shared_ptr<const KeyValueSnapshot> get_snapshot() override { return snapshot_; }

 private:
  FileSystem& file_system_;
  std::string path_;
  std::shared_ptr<const SimulatedSnapshot> snapshot_;
};

}  // namespace

Task<Result<std::unique_ptr<KeyValueStore>>> open_simulated_store(Runtime& runtime, std::string directory) {
  FileSystem& file_system = runtime.get_file_system();
  CO_RETURN_IF_ERROR(co_await create_directories_durably(file_system, directory));
  // A killed process may have left a rename that is visible and not durable.
  CO_RETURN_IF_ERROR(co_await file_system.sync_directory(directory));
  const std::string path = directory + std::string(kFileName);
  Result<Buffer> file = co_await read_file(file_system, path, kGiB);
  if (!file && file.error().code == ErrorCode::kNotFound) {
    co_return std::make_unique<SimulatedStore>(file_system, path, "");
  }
  CO_ASSIGN_OR_RETURN(const Buffer contents, std::move(file));
  const std::string_view text = contents.as_string_view();
  const std::string_view encoded = text.substr(0, text.size() - sizeof(uint32_t));
  if (text.size() < sizeof(uint32_t) ||
      compute_checksum(encoded) != load_integer(text.substr(encoded.size()))) {
    co_return make_error(ErrorCode::kCorruption, "checksum mismatch: path={}", path);
  }
  co_return std::make_unique<SimulatedStore>(file_system, path, std::string(encoded));
}

}  // namespace handoff::engine
