#pragma once

#include <list>
#include <map>
#include <optional>
#include <string>

#include "base/common/identifiers.h"
#include "base/common/sizes.h"
#include "base/io/executor.h"
#include "base/memory/buffer.h"

namespace handoff::storage {

// The payloads that one shard has received ahead of their appends. Any of them may be evicted, because the
// host then sends it again.
class PayloadTable {
 public:
  static constexpr uint64_t kMaxSize = 64 * kMiB;
  static constexpr Duration kRetentionTime = 5s;

  enum class Sender { kHost, kPeer };

  void add_payload(LogId log_id, const std::string& sha256, const Buffer& payload, Sender sender);
  // Removes and returns the payload. A peer is not trusted, so what it sent must match sha256.
  std::optional<Buffer> take_payload(LogId log_id, const std::string& sha256);

 private:
  struct Entry;
  using EntryList = std::list<Entry>;
  using Index = std::multimap<std::pair<LogId, std::string>, EntryList::iterator>;
  struct Entry {
    Buffer payload;
    Sender sender;
    TimePoint expiry_time;
    Index::iterator position{};
  };

  Entry remove_entry(EntryList::iterator entry);
  Task<> expire_entries();

  // The oldest is first.
  EntryList entries_;
  Index index_;
  uint64_t size_ = 0;
  TaskScope expiry_scope_;
};

}  // namespace handoff::storage
