#pragma once

#include "io/runtime.h"
#include "protocol/storage.pb.h"
#include "storage/engine/key_value_store.h"
#include "storage/engine/types.h"

namespace handoff::engine {

// A snapshot of one log's durable state. It keeps overwritten data; if that fills the pool,
// reads fail with kUnavailable. Calls may overlap and be repeated. It must not outlive its engine.
class Export {
 public:
  virtual ~Export() = default;

  virtual const LogState& get_state() const = 0;
  // Returns the next data and zero extents from `offset` whose sequence exceeds after_sequence: at most
  // kMaxRecordExtentCount extents and max_data_size bytes, which is kept between one block and
  // kMaxRecordPayloadSize.
  virtual Task<Result<ExportPage>> read_page(uint64_t after_sequence, uint64_t offset,
                                             uint64_t max_data_size) = 0;
  // Returns kNotFound unless `sequence` is in get_state().tail.
  virtual Task<Result<Record>> read_tail_record(uint64_t sequence) = 0;
};

// Extents staged on disk, invisible until install(). Destruction or a crash before that discards them.
// It must not outlive its engine.
class Import {
 public:
  virtual ~Import() = default;

  // Stages one page of an Export. Calls may overlap. Returns kNoSpace while the engine is full.
  virtual Task<Result<>> add_page(ExtentData page,
                                  wire::TrafficClass traffic_class = wire::TRAFFIC_CLASS_REPAIR) = 0;
  // A mutation that is atomic across a crash: overlays the staged extents on the log's applied data, and
  // replaces its position, metadata value and tail. Returns kFailedPrecondition if an add_page has not
  // succeeded, if the log was dropped after begin_import, or if it has applied more than `applied`.
  virtual Result<> install(wire::Position applied, std::string metadata, std::vector<Record> tail) = 0;
};

// The durable store of one shard's logs. docs/storage-format.md describes the design.
//
// A mutation changes find_log() at once. One log's mutations become durable in call order, without any
// further call, so a crash keeps a prefix of them. There is no order between logs. A mutation that returns
// an error has no effect. Log IDs are nonzero. Tasks must not outlive the engine.
class Engine {
 public:
  virtual ~Engine() = default;

  // These return null for an unknown log. A pointer stays valid as long as the engine.
  virtual const LogState* find_log(uint64_t log_id) const = 0;
  // The state after the durable mutations and any advance_commit, which a crash may undo.
  virtual const LogState* find_durable_log(uint64_t log_id) const = 0;
  // Returns IDs above after_log_id in ascending order.
  virtual std::vector<uint64_t> list_logs(uint64_t after_log_id, size_t max_count) const = 0;

  // Mutations. set_attributes creates the log; for the others, its existence is a precondition.
  virtual void set_attributes(uint64_t log_id, std::string attributes) = 0;
  // Returns kInvalidArgument unless the record is well-formed, within protocol/limits.h and has the next
  // sequence. Returns kNoSpace if it has data and the margin behind is_full() is exhausted.
  virtual Result<> append_record(uint64_t log_id, Record record, wire::TrafficClass traffic_class) = 0;
  // Removes the records after last_sequence. Precondition: last_sequence >= applied.sequence.
  virtual void truncate_tail(uint64_t log_id, uint64_t last_sequence) = 0;
  // Applies the tail records up to `sequence`. It writes nothing: the new position becomes durable with
  // the log's next mutation or the next checkpoint.
  virtual void advance_commit(uint64_t log_id, uint64_t sequence) = 0;
  // Resets everything except the attributes, and reclaims the space in the background.
  virtual void drop_data(uint64_t log_id) = 0;

  // Waits until the log's earlier mutations are durable, and raises their priority to traffic_class.
  virtual Task<Result<>> wait_until_durable(uint64_t log_id, wire::TrafficClass traffic_class) = 0;
  // Backpressure. Mutations never block, so the caller waits for capacity before it appends extents.
  // TRAFFIC_CLASS_SWITCHOVER always has capacity. A full pool does not block this wait.
  virtual bool has_capacity(wire::TrafficClass traffic_class) const = 0;
  virtual Task<Result<>> wait_for_capacity(wire::TrafficClass traffic_class) = 0;

  // Reads return the data of one applied position, at least that at the call. The errors are kCorruption
  // for a checksum mismatch, kInvalidArgument for a bad range, and kNotFound for a log that is unknown or
  // is dropped during the call. Extents are contiguous from range.offset, unallocated ones included.
  virtual Task<Result<ExtentData>> read(uint64_t log_id, ByteRange range) = 0;
  // Covers a non-empty prefix of `range`. Adjacent extents differ in kind.
  virtual Task<Result<std::vector<Extent>>> read_allocation(uint64_t log_id, ByteRange range) = 0;
  // Returns kNotFound if `sequence` is not in the tail, or leaves it during the call.
  virtual Task<Result<Record>> read_tail_record(uint64_t log_id, uint64_t sequence) = 0;

  // Both return kNotFound for an unknown log. The export is a snapshot of find_durable_log().
  virtual Result<std::unique_ptr<Export>> begin_export(uint64_t log_id) = 0;
  virtual Result<std::unique_ptr<Import>> begin_import(uint64_t log_id) = 0;

  // Verifies the applied data of a non-empty prefix of `range`: at most kMaxRecordPayloadSize bytes.
  virtual Task<Result<ScrubResult>> scrub(uint64_t log_id, ByteRange range) = 0;
  // Durably rewrites the sectors whose local sequence equals that in `data`, the result of a peer's read.
  // Returns the number of bytes that matched.
  virtual Task<Result<uint64_t>> repair(uint64_t log_id, ExtentData data) = 0;

  // The number of syncs that made a mutation durable. Neither a restart nor background work changes it.
  virtual uint64_t get_durable_counter() const = 0;
  // Only reserved space is left: clients must start no new record that contains data.
  virtual bool is_full() const = 0;
  // The payload that the device transfers in about 1 ms. A larger record delays other logs' commits.
  virtual uint64_t get_batch_target_size() const = 0;
  virtual EngineStatistics get_statistics() const = 0;
  // The error of a failed write or sync. It is permanent, and every later wait and read returns it.
  virtual const Result<>& get_status() const = 0;
  virtual Task<Error> wait_for_fault() = 0;
};

// Creates or recovers an engine. Returns kCorruption if acknowledged state is missing or unreadable.
// `index` comes from open_rocksdb_store, or in simulation from tests/support_storage/simulated_store.h.
// `file_system` is the runtime's, or a decorator of it.
Task<Result<std::unique_ptr<Engine>>> open_engine(Runtime& runtime, FileSystem& file_system,
                                                  std::unique_ptr<KeyValueStore> index,
                                                  EngineOptions options);

}  // namespace handoff::engine
