#pragma once

// Logs that storage servers have and the catalog lacks. A rolled-back server or a lossy recovery of the
// catalog leaves them behind. Their labels describe them to the operator, and never create a record.

#include "controller/context/context.h"

namespace handoff::controller {

// The number of storage servers that one task asks for their replicas at a time.
inline constexpr size_t kMaxConcurrentListingCount = 16;

struct UnrecordedLog {
  // With the highest-numbered membership of any replica.
  wire::LogLayout layout;
  stored::LogLabel label;
  // For the first log of a disk: the size in its wire::SizeRecord, or 0. The label has the initial size.
  uint64_t resized_size = 0;
  // Likewise, its logs.
  std::vector<LogId> resized_log_ids;
  std::set<ServerId> holder_ids;
};

using UnrecordedLogs = std::map<LogId, UnrecordedLog>;

struct LogSearch {
  UnrecordedLogs logs;
  // Fails, naming them, if servers that are neither retired nor declared lost did not list their logs.
  Result<> completeness;
};

// For the label of a disk, a layer or an image; any other gives an empty volume and the ID 0. A layer keeps
// the ID that it had as a disk's volume.
const stored::Volume& get_labeled_volume(const stored::LogLabel& label);
VolumeId get_labeled_id(const stored::LogLabel& label);
LayerId get_labeled_parent_id(const stored::LogLabel& label);
// Of the layer or the image directly below it.
VolumeId get_labeled_base_id(const stored::LogLabel& label);

bool is_recorded_log(const Inventory& inventory, LogId log_id);

// Adds the server's replica of the log to `logs`, if it exists and has no record. Fails without an answer.
Task<Result<>> add_unrecorded_replica(const TermContext& context, const StorageServer& server, LogId log_id,
                                      UnrecordedLogs& logs);
// Lists the replicas of all servers that are up.
Task<LogSearch> search_unrecorded_logs(const TermContext& context);
std::string describe_unrecorded_log(const Inventory& inventory, const UnrecordedLog& log);

// Whether a server that is up has deleted the log. A stale replica need not list that server as a member.
Task<bool> has_tombstone(const TermContext& context, LogId log_id);

}  // namespace handoff::controller
