#pragma once

#include <limits>
#include <optional>

#include "storage/engine/engine.h"
#include "storage/identity/boot_record.h"
#include "storage/messages/state.pb.h"

namespace handoff::storage {

// Not replicas. The attributes of the first engine log bind the engine to its server and shard, and those
// of the second are a StoredHistory.
inline constexpr LogId kFormatMarkerLogId{std::numeric_limits<uint64_t>::max()};
inline constexpr LogId kHistoryLogId{kFormatMarkerLogId - 1};
constexpr bool is_reserved_log_id(LogId log_id) { return log_id == 0 || log_id >= kHistoryLogId; }

// The starts that led to a shard's state. A witness of any other start proves that state was lost.
class ShardHistory {
 public:
  // Durably adds a start. With lost_counter, the highest counter of the lost state, it begins a new
  // generation, which quarantines every replica. Otherwise the replicas become unconfirmed, unless the
  // engine is new or boot_record confirms it. `engine` and boot_record must outlive the result.
  static Task<Result<ShardHistory>> add_start(engine::Engine& engine, BootRecord& boot_record,
                                              StartId start_id, std::optional<uint64_t> lost_counter);

  const TrustMark& get_mark() const { return stored_.mark(); }
  StartId get_start_id() const { return StartId(stored_.starts().rbegin()->start_id()); }
  uint64_t get_recovered_counter() const { return stored_.starts().rbegin()->recovered_counter(); }
  uint64_t get_durable_counter() const;
  // Returns the highest counter that the start can have issued, if this state descends from it.
  // A start_id of 0 stands for any start.
  uint64_t get_final_counter(StartId start_id) const;

  // Returns the counter for a response, after copying it to the boot record.
  uint64_t issue_counter() const;
  // Keeps the boot record from confirming the next start.
  void invalidate_boot_record() const { boot_record_->start_id = StartId(); }

 private:
  ShardHistory(engine::Engine& engine, BootRecord& boot_record)
      : engine_(&engine), boot_record_(&boot_record) {}

  bool is_confirmed_by_boot_record() const;

  engine::Engine* engine_;
  BootRecord* boot_record_;
  StoredHistory stored_;
};

}  // namespace handoff::storage
