#include "storage/replica/payload_table.h"

#include "base/common/log.h"
#include "base/memory/checksum.h"

namespace handoff::storage {
namespace {

constexpr uint64_t kEntryOverhead = 512;
// A payload up to this size may be a slice of a larger receive buffer.
constexpr uint64_t kMaxCopiedSize = 32 * kKiB;

}  // namespace

void PayloadTable::add_payload(LogId log_id, const std::string& sha256, const Buffer& payload,
                               Sender sender) {
  Buffer owned = payload.size() <= kMaxCopiedSize ? Buffer::copy_from(payload.as_span()) : payload;
  const auto entry = entries_.insert(entries_.end(), {std::move(owned), sender, get_time() + kRetentionTime});
  entry->position = index_.emplace(std::pair(log_id, sha256), entry);
  size_ += payload.size() + kEntryOverhead;
  while (size_ > kMaxSize) {
    remove_entry(entries_.begin());
  }
  if (expiry_scope_.empty()) {
    expiry_scope_.spawn(expire_entries());
  }
}

std::optional<Buffer> PayloadTable::take_payload(LogId log_id, const std::string& sha256) {
  const auto [position, end] = index_.equal_range({log_id, sha256});
  if (position == end) {
    return std::nullopt;
  }
  Entry entry = remove_entry(position->second);
  if (entry.sender == Sender::kPeer && compute_sha256({entry.payload}) != sha256) {
    log_warning("a forwarded payload does not match its SHA-256: log_id={} size={}", log_id,
                entry.payload.size());
    return std::nullopt;
  }
  return std::move(entry.payload);
}

PayloadTable::Entry PayloadTable::remove_entry(EntryList::iterator entry) {
  Entry removed = std::move(*entry);
  size_ -= removed.payload.size() + kEntryOverhead;
  index_.erase(removed.position);
  entries_.erase(entry);
  return removed;
}

Task<> PayloadTable::expire_entries() {
  while (!entries_.empty()) {
    if (const TimePoint expiry_time = entries_.front().expiry_time; get_time() < expiry_time) {
      co_await sleep_until(expiry_time);
    } else {
      remove_entry(entries_.begin());
    }
  }
}

}  // namespace handoff::storage
