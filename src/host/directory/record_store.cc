#include "host/directory/record_store.h"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>

#include "base/common/log.h"
#include "base/common/sizes.h"
#include "base/memory/checksum.h"

namespace handoff::host {
namespace {

constexpr uint32_t kRecordFormatVersion = 1;
constexpr uint64_t kCopySize = 64 * kMiB;

// In the machine's byte order. The record follows it.
struct CopyHeader {
  // Of the other fields and the record.
  uint32_t crc32c = 0;
  // 0 in a hole.
  uint32_t format_version = 0;
  uint64_t key = 0;
  uint64_t sequence = 0;
  uint64_t size = 0;

  uint32_t compute_checksum(const std::string& contents) const {
    return compute_crc32c(std::as_bytes(std::span(contents)),
                          compute_crc32c(std::as_bytes(std::span(this, 1)).subspan(sizeof(crc32c))));
  }
};

constexpr uint64_t kMaxRecordSize = kCopySize - sizeof(CopyHeader);

off_t get_copy_offset(uint64_t slot_index, uint64_t sequence) {
  return static_cast<off_t>((2 * slot_index + sequence % 2) * kCopySize);
}

}  // namespace

Result<std::shared_ptr<RecordStore>> RecordStore::open(int descriptor) {
  const off_t size = lseek(descriptor, 0, SEEK_END);
  if (size < 0) {
    return make_system_error(errno, "read the size of the record store");
  }
  std::shared_ptr<RecordStore> store(new RecordStore(descriptor));
  for (; get_copy_offset(store->slot_count_, 0) < size; ++store->slot_count_) {
    RETURN_IF_ERROR(store->load_slot(store->slot_count_));
  }
  return store;
}

Result<> RecordStore::load_slot(uint64_t index) {
  CopyHeader newest;
  for (const uint64_t parity : {0, 1}) {
    const off_t offset = get_copy_offset(index, parity);
    CopyHeader header;
    if (pread(descriptor_, &header, sizeof(header), offset) < 0) {
      return make_system_error(errno, "read the record store");
    }
    if (header.format_version > kRecordFormatVersion) {
      return make_error(ErrorCode::kFailedPrecondition, "the record store has format_version={}, not {}",
                        header.format_version, kRecordFormatVersion);
    }
    std::string contents(std::min(header.size, kMaxRecordSize), '\0');
    if (pread(descriptor_, contents.data(), contents.size(), offset + off_t{sizeof(header)}) < 0) {
      return make_system_error(errno, "read the record store");
    }
    if (header.sequence > newest.sequence && header.crc32c == header.compute_checksum(contents)) {
      newest = header;
      slots_[header.key] = {index, header.sequence};
      initial_records_[header.key] = std::move(contents);
    }
  }
  if (newest.sequence == 0) {
    free_slot({index});
  }
  return {};
}

Result<> RecordStore::save_record(uint64_t key, const std::string& contents) {
  Result<> saved = refresh_record(key, contents);
  if (!saved) {
    erase_record(key);
  }
  return saved;
}

Result<> RecordStore::refresh_record(uint64_t key, const std::string& contents) {
  const std::lock_guard lock(mutex_);
  const auto [entry, is_new] = slots_.try_emplace(key);
  Slot& slot = entry->second;
  if (is_new && free_indexes_.empty()) {
    slot.index = slot_count_++;
  } else if (is_new) {
    slot.index = free_indexes_.back();
    free_indexes_.pop_back();
  }
  CopyHeader header{.format_version = kRecordFormatVersion,
                    .key = key,
                    .sequence = slot.sequence + 1,
                    .size = contents.size()};
  header.crc32c = header.compute_checksum(contents);
  const std::array<iovec, 2> parts{
      {{&header, sizeof(header)}, {const_cast<char*>(contents.data()), contents.size()}}};
  if (contents.size() > kMaxRecordSize ||
      std::cmp_not_equal(
          pwritev(descriptor_, parts.data(), parts.size(), get_copy_offset(slot.index, header.sequence)),
          sizeof(header) + contents.size())) {
    return make_error(ErrorCode::kNoSpace, "cannot write to the record store: key={} size={}", key,
                      contents.size());
  }
  slot.sequence = header.sequence;
  return {};
}

void RecordStore::erase_record(uint64_t key) {
  const std::lock_guard lock(mutex_);
  if (const auto entry = slots_.extract(key)) {
    free_slot(entry.mapped());
  }
}

// The older copy goes first, so that it never becomes the newest.
void RecordStore::free_slot(Slot slot) {
  for (const uint64_t sequence : {slot.sequence + 1, slot.sequence}) {
    HANDOFF_CHECK(fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                            get_copy_offset(slot.index, sequence), kCopySize) == 0,
                  "cannot erase a record: slot_index={} errno={}", slot.index, errno);
  }
  free_indexes_.push_back(slot.index);
}

}  // namespace handoff::host
