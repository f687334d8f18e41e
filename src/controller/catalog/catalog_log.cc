#include "controller/catalog/catalog_log.h"

#include "base/common/ranges.h"
#include "base/memory/checksum.h"
#include "controller/catalog/frames.h"
#include "protocol/extents.h"

namespace handoff::controller {
namespace {

using replication::WindowRecord;

constexpr uint64_t kRingSize = kMaxDiskSize;
// Every log wraps around within its first transactions, so that this is no rare case.
constexpr uint64_t kFirstOffset = kRingSize - 16 * kKiB;
// A transaction waits for at most one copy of this size.
constexpr uint64_t kCopySize = 128 * kKiB;

// Removes the part of `remaining` before the next multiple of `alignment`, and returns its range in the log.
ByteRange take_stored_range(ByteRange& remaining, uint64_t alignment) {
  const ByteRange range = take_aligned_prefix(remaining, alignment);
  return {range.offset % kRingSize, range.length};
}

// Returns the records that store a frame at the end of `head`, and moves that end.
std::vector<WindowRecord> add_frame(stored::CatalogHead& head, std::span<const Mutation> mutations) {
  const Buffer frame = encode_frame(head.end_offset(), mutations);
  std::vector<WindowRecord> records;
  for (ByteRange remaining{head.end_offset(), frame.size()}; remaining.length > 0;) {
    const uint64_t frame_offset = frame.size() - remaining.length;
    const ByteRange range = take_stored_range(remaining, wire::kMaxRecordPayloadSize);
    WindowRecord& record = records.emplace_back();
    record.payload = {frame.slice(frame_offset, range.length)};
    record.header.set_payload_crc32c(compute_crc32c(record.payload));
    wire::add_extent(*record.header.mutable_extents(), {range});
  }
  head.set_end_offset(head.end_offset() + frame.size());
  return records;
}

// Returns the record that discards the frames of `head` before start_offset, and moves its start.
WindowRecord discard_frames(stored::CatalogHead& head, uint64_t start_offset) {
  std::vector<Extent> extents;
  for (ByteRange remaining = make_range(head.start_offset(), start_offset); remaining.length > 0;) {
    extents.insert(extents.begin(), {take_stored_range(remaining, kRingSize), ExtentKind::kZero});
  }
  head.set_start_offset(start_offset);
  head.clear_compaction();
  WindowRecord record;
  *record.header.mutable_extents() = wire::encode_extents(extents);
  return record;
}

std::string get_next_key(const std::vector<Mutation>& copies) { return copies.back().key + '\0'; }

}  // namespace

Task<Result<>> CatalogLog::open(LogHolder::Evidence evidence) {
  CO_ASSIGN_OR_RETURN(const std::string metadata, co_await holder_.acquire(evidence));
  if (!head_.ParseFromString(metadata) ||
      (!metadata.empty() && head_.format_version() != kCatalogFormatVersion)) {
    co_return make_error(ErrorCode::kCorruption,
                         "its log has format_version={}, but this controller supports only {}",
                         head_.format_version(), kCatalogFormatVersion);
  }
  if (!has_head()) {
    head_.set_start_offset(kFirstOffset);
    head_.set_end_offset(kFirstOffset);
  }
  co_return {};
}

Task<Result<>> CatalogLog::commit_head(stored::CatalogHead head, std::vector<WindowRecord> records) {
  head.set_format_version(kCatalogFormatVersion);
  head.set_epoch(holder_.get_epoch());
  records.back().header.set_metadata(head.SerializeAsString());
  CO_RETURN_IF_ERROR(co_await holder_.append_records(std::move(records)));
  head_ = std::move(head);
  co_return {};
}

Task<Result<>> CatalogLog::append_transaction(std::span<const Mutation> mutations, uint64_t content_hash) {
  stored::CatalogHead head = head_;
  head.set_transaction_number(head.transaction_number() + 1);
  head.set_transaction_offset(head.end_offset());
  head.set_content_hash(content_hash);
  std::vector<WindowRecord> records = add_frame(head, mutations);
  return commit_head(std::move(head), std::move(records));
}

Task<Result<>> CatalogLog::write_snapshot(const RecordSet& records, uint64_t transaction_number) {
  stored::CatalogHead head = head_;
  for (auto copies = records.copy_records("", kCopySize); !copies.empty();
       copies = records.copy_records(get_next_key(copies), kCopySize)) {
    CO_RETURN_IF_ERROR(co_await holder_.append_records(add_frame(head, copies)));
  }
  head.set_transaction_number(transaction_number);
  head.clear_transaction_offset();
  head.set_content_hash(records.get_hash());
  WindowRecord discard = discard_frames(head, head_.end_offset());
  co_return co_await commit_head(std::move(head), {std::move(discard)});
}

bool CatalogLog::needs_compaction(const RecordSet& records) const {
  return head_.has_compaction() ||
         head_.end_offset() - head_.start_offset() > 2 * records.get_size() + kCompactionSlack;
}

// Transactions may commit between the copies, because each of them also follows the compaction's start.
Task<Result<>> CatalogLog::continue_compaction(const RecordSet& records) {
  stored::CatalogHead head = head_;
  if (!head.has_compaction()) {
    head.mutable_compaction()->set_start_offset(head.end_offset());
  }
  const std::vector<Mutation> copies = records.copy_records(head.compaction().next_key(), kCopySize);
  std::vector<WindowRecord> log_records;
  if (copies.empty()) {
    log_records.push_back(discard_frames(head, head.compaction().start_offset()));
  } else {
    head.mutable_compaction()->set_next_key(get_next_key(copies));
    log_records = add_frame(head, copies);
  }
  return commit_head(std::move(head), std::move(log_records));
}

Task<Result<>> CatalogLog::read_frames(uint64_t offset, FrameConsumer consume_frame) {
  std::string bytes;
  for (ByteRange unread = make_range(offset, head_.end_offset()); unread.length > 0;) {
    CO_ASSIGN_OR_RETURN(const Buffer data,
                        co_await holder_.read_data(take_stored_range(unread, kCopySize * 4)));
    bytes += data.as_string_view();
    std::string_view remainder = bytes;
    while (true) {
      CO_ASSIGN_OR_RETURN(std::optional<DecodedFrame> frame, decode_frame(offset, remainder));
      if (!frame) {
        break;
      }
      offset += frame->size;
      remainder.remove_prefix(frame->size);
      if (!consume_frame(std::move(frame->mutations))) {
        co_return {};
      }
    }
    bytes.erase(0, bytes.size() - remainder.size());
  }
  if (!bytes.empty()) {
    co_return make_error(ErrorCode::kCorruption, "the last catalog frame is incomplete: offset={}", offset);
  }
  co_return {};
}

Task<Result<std::vector<Mutation>>> CatalogLog::read_last_transaction() {
  std::vector<Mutation> transaction;
  if (head_.transaction_offset() >= head_.start_offset()) {
    CO_RETURN_IF_ERROR(co_await read_frames(head_.transaction_offset(), [&](std::vector<Mutation> mutations) {
      transaction = std::move(mutations);
      return false;
    }));
  }
  co_return std::move(transaction);
}

Task<Result<RecordSet>> CatalogLog::read_records() {
  RecordSet records;
  CO_RETURN_IF_ERROR(co_await read_frames(head_.start_offset(), [&](std::vector<Mutation> mutations) {
    for (Mutation& mutation : mutations) {
      records.apply_mutation(std::move(mutation));
    }
    return true;
  }));
  if (records.get_hash() != head_.content_hash()) {
    co_return make_error(ErrorCode::kCorruption,
                         "the catalog's frames contradict its head: content_hash={:x} expected_hash={:x}",
                         records.get_hash(), head_.content_hash());
  }
  co_return std::move(records);
}

}  // namespace handoff::controller
