// Appends batches with correct checksums and arbitrary operations to a data log, and recovers it. Recovery
// may report corruption. If it succeeds, every log must be readable, and a second recovery must succeed.

#include <boost/endian/conversion.hpp>

#include "storage/engine/engine.h"
#include "storage/engine/format/batch_format.h"
#include "tests/fuzz/fuzz_input.h"
#include "tests/fuzz/payload.h"
#include "tests/support/index/simulated_store.h"
#include "tests/support/require_success.h"
#include "tests/support/simulator/simulation.h"

namespace handoff::engine {
namespace {

using test::require_success;

using fuzz::FuzzInput;

constexpr LogId kLogId{1};
// From docs/internals/storage-format.md.
constexpr size_t kStoreIdOffset = 8;
constexpr const char* kFirstSegmentPath = "/data/0000000001.segment";

Task<Result<std::unique_ptr<Engine>>> recover_engine(Runtime& runtime, size_t checkpoint_extent_count) {
  auto index = require_success(co_await open_simulated_store(runtime, "/index"));
  co_return co_await open_engine(runtime, runtime.get_file_system(), std::move(index),
                                 {.directory = "/data",
                                  .max_segment_size = 4 * kMiB,
                                  .checkpoint_extent_count = checkpoint_extent_count});
}

// `sequence` is the last sequence of the log, if no operation was edited.
std::string consume_change_text(FuzzInput& input, Sequence& sequence) {
  const std::string extents =
      fmt::format("extents {{ offsets: [{}, 65536] lengths: [4096, 8192] kinds: [1, 2] }}",
                  input.consume_index(32) * kSectorSize);
  switch (input.consume_index(9)) {
    case 0:
      return "attributes: 'changed'";
    case 1:
      return fmt::format("truncate_after: {}", --sequence);
    case 2:
      sequence = Sequence(0);
      return "drop: true";
    case 3:
      return fmt::format("import_id: 1 stage {{ {} sequences: [1, 2] }}", extents);
    case 4:
      return fmt::format("install {{ import_id: 1 applied {{ epoch: 1 sequence: {} }} }}",
                         sequence = sequence + 2);
    case 5:
      return fmt::format("rewrite {{ {} sequences: [1, 2] }}", extents);
    default:
      ++sequence;
      return fmt::format("commit_sequence: {} append {{ position {{ epoch: 1 sequence: {} }} {} }}",
                         sequence - 1, sequence, extents);
  }
}

Buffer consume_batch(FuzzInput& input, LogHead& head, Sequence& sequence) {
  format::OperationList list;
  BufferList buffers(1);
  for (size_t operation_count = input.consume_index(4); operation_count > 0; --operation_count) {
    format::Operation& operation = *list.add_operations();
    operation = input.consume_message<format::Operation>(
        fmt::format("log_id: {} {}", kLogId, consume_change_text(input, sequence)));
    const auto& extents = operation.has_append() ? operation.append().extents() : operation.stage().extents();
    // A checksum that an edit added needs a block, or the batch would overlap its successors.
    buffers.push_back(Buffer::allocate_zeroed(operation.checksums_size() * kBlockSize));
    buffers.push_back(prepare_payload({fuzz::create_payload(extents)}, operation));
  }
  BatchHeader header{.number = head.batch_count + 1, .address = head.address};
  buffers.front() = encode_batch_prefix(head.store_id, header, list);
  Buffer batch = concatenate_buffers(buffers);
  head.advance_past_batch(header, list);
  if (input.consume_rare_flag()) {
    input.edit_header(batch.as_span().first(kBatchHeaderSize));
    input.edit_bytes(batch.as_span());
  }
  return batch;
}

Task<> create_data_log(Runtime& runtime) {
  const auto engine =
      require_success(co_await recover_engine(runtime, EngineOptions().checkpoint_extent_count));
  engine->set_attributes(kLogId, "initial");
  require_success(co_await engine->wait_until_durable(kLogId, wire::TRAFFIC_CLASS_SWITCHOVER));
}

// Replaces the batches from the start of the data log, where its initial checkpoint points.
Task<> overwrite_data_log(Runtime& runtime, FuzzInput& input) {
  const auto file = require_success(co_await runtime.get_file_system().open_file(kFirstSegmentPath, {}));
  const Buffer store_id = Buffer::allocate(sizeof(uint64_t));
  require_success(co_await file->read_at(kStoreIdOffset, store_id));
  LogHead head{.store_id = boost::endian::load_little_u64(reinterpret_cast<unsigned char*>(store_id.data()))};
  BufferList batches;
  Sequence sequence;
  do {
    batches.push_back(consume_batch(input, head, sequence));
  } while (batches.size() < 8 && input.remaining_bytes() > 0);
  require_success(co_await file->write_at(0, batches));
  require_success(co_await file->sync_data());
}

template <typename T>
void require_success_or_corruption(const Result<T>& result) {
  HANDOFF_CHECK(result || result.error().code == ErrorCode::kCorruption, "{}: {}",
                get_error_name(result.error().code), result.error().message);
}

Task<> read_logs(Engine& engine) {
  for (const LogId log_id : engine.list_logs(LogId(0), 4)) {
    require_success_or_corruption(co_await engine.read(log_id, {0, 128 * kKiB}));
    require_success(co_await engine.read_allocation(log_id, {0, kMaxDiskSize}));
    require_success(co_await engine.read_page(log_id, {.max_data_size = kMiB}));
    require_success(co_await engine.export_log(log_id));
  }
}

// The low checkpoint threshold makes the next recovery load the replayed state from the index.
Task<Result<>> recover_and_read(Runtime& runtime) {
  CO_ASSIGN_OR_RETURN(const auto engine, co_await recover_engine(runtime, 1));
  co_await read_logs(*engine);
  engine->set_attributes(kLogId, "recovered");
  require_success(co_await engine->wait_until_durable(kLogId, wire::TRAFFIC_CLASS_SWITCHOVER));
  co_await sleep_for(100ms);
  require_success(engine->get_status());
  co_return {};
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzInput input(data, size);
  sim::Simulation simulation;
  simulation.run(create_data_log);
  simulation.run([&](Runtime& runtime) { return overwrite_data_log(runtime, input); });
  const Result<> recovered = simulation.run(recover_and_read);
  require_success_or_corruption(recovered);
  if (recovered) {
    require_success(simulation.run(recover_and_read));
  }
  return 0;
}

}  // namespace handoff::engine
