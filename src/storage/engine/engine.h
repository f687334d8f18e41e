#pragma once

#include <functional>
#include <map>

#include "base/io/runtime.h"
#include "protocol/storage.pb.h"
#include "storage/engine/index/key_value_store.h"
#include "storage/engine/types.h"

namespace handoff::engine {

// Writes a peer's extents over a log's applied data, which therefore needs no room for a second copy. The
// log keeps its position until install(), and meanwhile has sectors that are newer than that position. Every
// method fails with kFailedPrecondition once the log has applied a record or was dropped since begin_import.
// It must not outlive its engine.
class Import {
 public:
  virtual ~Import() = default;

  // Lets pages use the margin behind Engine::is_full(), as records do.
  virtual void allow_space_margin() = 0;
  // Precondition: the extents are committed, and newer than the log's position. Calls may overlap.
  // Returns kNoSpace while the engine is full.
  virtual Task<Result<>> add_page(ExtentData page,
                                  wire::TrafficClass traffic_class = wire::TRAFFIC_CLASS_REPAIR) = 0;
  // Makes the pages that were added survive a crash.
  virtual Task<Result<>> flush_pages() = 0;
  // A mutation that is atomic across a crash: replaces the log's state, except for its attributes. Returns
  // kFailedPrecondition if a page has failed or is not flushed, or if the log has applied more than `source`.
  virtual Result<> install_log(LogExport source) = 0;
};

// The durable store of one shard's logs. docs/internals/storage-format.md describes the design.
//
// A mutation changes find_log() at once. One log's mutations become durable in call order, without any
// further call, so a crash keeps a prefix of them. There is no order between logs. A mutation that returns
// an error has no effect. Log IDs are nonzero. Tasks must not outlive the engine.
class Engine {
 public:
  virtual ~Engine() = default;

  // These return null for an unknown log. A pointer stays valid until remove_log.
  virtual const LogState* find_log(LogId log_id) const = 0;
  // The state after the durable mutations and any advance_commit, which a crash may undo.
  virtual const LogState* find_durable_log(LogId log_id) const = 0;
  // Returns IDs above after_log_id in ascending order.
  virtual std::vector<LogId> list_logs(LogId after_log_id, size_t max_count) const = 0;

  // Whether the recovery dropped a mutation of the log, with a batch that failed its checksum or with one of
  // its successors. That batch was torn, or else durable and then corrupted.
  virtual bool has_dropped_mutation(LogId log_id) const = 0;

  // Mutations. set_attributes creates the log; for the others, its existence is a precondition.
  virtual void set_attributes(LogId log_id, std::string attributes) = 0;
  // Returns kInvalidArgument unless the record is well-formed, within protocol/limits.h and has the next
  // sequence. Returns kNoSpace if it has data and the margin behind is_full() is exhausted.
  virtual Result<> append_record(LogId log_id, Record record, wire::TrafficClass traffic_class) = 0;
  // Removes the records after last_sequence. Precondition: last_sequence >= applied.sequence.
  virtual void truncate_tail(LogId log_id, Sequence last_sequence) = 0;
  // Applies the tail records up to `sequence`. It writes nothing: the new position becomes durable with
  // the log's next mutation or the next checkpoint.
  virtual void advance_commit(LogId log_id, Sequence sequence) = 0;
  // Resets everything except the attributes, and reclaims the space in the background.
  virtual void drop_data(LogId log_id) = 0;

  // The archive holds attributes by log ID, without using memory. It is independent of the logs. Storing
  // them first waits until every earlier operation is durable, also that of a cancelled task.
  virtual Task<Result<>> archive_attributes(std::map<LogId, std::string> attributes) = 0;
  virtual Task<Result<std::optional<std::string>>> read_archived_attributes(LogId log_id) = 0;
  // Forgets a log, which a crash may undo. Preconditions: drop_data has removed its data, and nothing has
  // used it since before the last archive_attributes.
  virtual void remove_log(LogId log_id) = 0;

  // Waits until the log's earlier mutations are durable, and raises their priority to traffic_class.
  virtual Task<Result<>> wait_until_durable(LogId log_id, wire::TrafficClass traffic_class) = 0;
  // Waits until the device has completed one more write. It changes neither a log nor the durable counter.
  virtual Task<Result<>> test_write() = 0;
  // Backpressure. Mutations never block, so the caller waits for capacity before it appends extents.
  // TRAFFIC_CLASS_SWITCHOVER always has capacity. A full pool does not block this wait.
  virtual bool has_capacity(wire::TrafficClass traffic_class) const = 0;
  virtual Task<Result<>> wait_for_capacity(wire::TrafficClass traffic_class) = 0;

  // Reads return each sector's version at the applied position of the call, or a later committed one. The
  // errors are kCorruption for a checksum mismatch or a lost extent, kInvalidArgument for a bad range, and
  // kNotFound for a log that is unknown or is dropped during the call. Extents are contiguous from
  // range.offset, unallocated ones included. Adjacent ones differ in kind, and each has the highest sequence
  // of its sectors.
  virtual Task<Result<ExtentData>> read(LogId log_id, ByteRange range) = 0;
  // Covers a non-empty prefix of `range`. Adjacent extents differ in kind. A lost extent counts as data.
  virtual Task<Result<std::vector<Extent>>> read_allocation(LogId log_id, ByteRange range) = 0;
  virtual Task<Result<LogPage>> read_page(LogId log_id, PageQuery query) = 0;
  // Returns kNotFound if `sequence` is not in the tail, or leaves it during the call. Data that fails its
  // checksum becomes a lost extent of the result.
  virtual Task<Result<Record>> read_tail_record(LogId log_id, Sequence sequence) = 0;
  // Returns a durable state of the log, with all of its tail records.
  virtual Task<Result<LogExport>> export_log(LogId log_id) = 0;

  // Returns kNotFound for an unknown log.
  virtual Result<std::unique_ptr<Import>> begin_import(LogId log_id) = 0;
  // Durably replaces sectors with `data`, which a peer read at `sequence` or later. A sector is kept if its
  // local version is newer than both `sequence` and the peer's.
  virtual Task<Result<>> repair_extents(LogId log_id, ExtentData data, Sequence sequence) = 0;
  // `handler` gets the corrupt sectors that background work finds. Their segment cannot be reclaimed until a
  // repair or a write replaces them.
  virtual void set_corruption_handler(std::function<void(LogId, ByteRange)> handler) = 0;

  // The number of syncs that made a mutation durable. Neither a restart nor background work changes it.
  virtual uint64_t get_durable_counter() const = 0;
  // Only reserved space is left: clients must start no new record that contains data.
  virtual bool is_full() const = 0;
  // Whether the free space and the garbage that can be collected are below SpaceLevel::kLow.
  virtual bool is_space_short() const = 0;
  // Space is short, and is_full applies to these logs, which have grown the most since then.
  virtual std::vector<LogId> list_refused_logs() = 0;
  // The payload that the device transfers in about 1 ms. A larger record delays other logs' commits.
  virtual uint64_t get_batch_target_size() const = 0;
  // The most that one batch takes of the flushes or the switchovers.
  virtual uint64_t get_max_urgent_batch_size() const = 0;
  // The log's applied data, as of the last checkpoint. nullopt while an upgraded index is being counted.
  virtual std::optional<uint64_t> get_live_bytes(LogId log_id) const = 0;
  virtual EngineStatistics get_statistics() const = 0;
  // The error of a failed write or sync. It is permanent, and every later wait and read returns it.
  virtual const Result<>& get_status() const = 0;
  virtual Task<Error> wait_for_fault() = 0;
};

// Creates or recovers an engine. Returns kCorruption if acknowledged state is missing or unreadable.
// `index` comes from open_rocksdb_store, or in simulation from tests/support/index/simulated_store.h.
// `file_system` is the runtime's, or a decorator of it.
Task<Result<std::unique_ptr<Engine>>> open_engine(Runtime& runtime, FileSystem& file_system,
                                                  std::unique_ptr<KeyValueStore> index,
                                                  EngineOptions options);

}  // namespace handoff::engine
