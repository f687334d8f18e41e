#pragma once

#include "controller/catalog/catalog.pb.h"
#include "controller/catalog/log_holder.h"
#include "controller/catalog/record_set.h"

namespace handoff::controller {

// The contents of the catalog's log: frames of mutations, and a head that says which of them count. The last
// record of each change replaces the head, so every change is atomic. At most one operation may run at a
// time. After one has failed, `open` must follow.
class CatalogLog {
 public:
  // The log is compacted once it is twice as large as its records, plus this.
  static constexpr uint64_t kCompactionSlack = 1 * kMiB;

  explicit CatalogLog(LogHolder& holder) : holder_(holder) {}

  Task<Result<>> open(LogHolder::Evidence evidence);
  // False until the first snapshot is complete.
  bool has_head() const { return head_.format_version() != 0; }
  const stored::CatalogHead& get_head() const { return head_; }

  // content_hash is that of the records after `mutations`.
  Task<Result<>> append_transaction(std::span<const Mutation> mutations, uint64_t content_hash);
  // Replaces all records, as transaction_number.
  Task<Result<>> write_snapshot(const RecordSet& records, uint64_t transaction_number);

  // `records` are those of the head.
  bool needs_compaction(const RecordSet& records) const;
  // Appends some of `records` again. Once all have been, it discards the frames before them.
  Task<Result<>> continue_compaction(const RecordSet& records);

  // Returns no mutation if a compaction has discarded the transaction.
  Task<Result<std::vector<Mutation>>> read_last_transaction();
  Task<Result<RecordSet>> read_records();

 private:
  // Returns false to end the read.
  using FrameConsumer = std::function<bool(std::vector<Mutation>)>;

  Task<Result<>> read_frames(uint64_t offset, FrameConsumer consume_frame);
  Task<Result<>> commit_head(stored::CatalogHead head, std::vector<replication::WindowRecord> records);

  LogHolder& holder_;
  stored::CatalogHead head_;
};

}  // namespace handoff::controller
