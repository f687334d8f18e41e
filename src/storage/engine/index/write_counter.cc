#include "storage/engine/index/write_counter.h"

#include <boost/endian/conversion.hpp>

#include "storage/engine/context.h"
#include "storage/engine/format/index_format.h"

namespace handoff::engine {
namespace {

// The little-endian number and its complement. Other contents count as 0.
constexpr size_t kFileSize = 2 * sizeof(uint64_t);

unsigned char* get_bytes(Buffer& buffer) { return reinterpret_cast<unsigned char*>(buffer.data()); }

Result<std::vector<uint64_t>> list_batch_numbers(const KeyValueSnapshot& snapshot) {
  std::vector<uint64_t> numbers;
  // The values are empty, which any message accepts.
  format::SegmentValue value;
  RETURN_IF_ERROR(visit_messages(snapshot, KeyType::kBatchNumber, value, [&](uint64_t number) -> Result<> {
    numbers.push_back(number);
    return {};
  }));
  return numbers;
}

Task<Result<uint64_t>> read_acknowledged_count(File& file) {
  Buffer contents = Buffer::allocate(kFileSize);
  CO_ASSIGN_OR_RETURN(const size_t size, co_await file.read_at(0, contents));
  if (size < kFileSize) {
    co_return 0;
  }
  const uint64_t count = boost::endian::load_little_u64(get_bytes(contents));
  co_return count == ~boost::endian::load_little_u64(get_bytes(contents) + sizeof(uint64_t)) ? count : 0;
}

}  // namespace

Task<Result<WriteCounter>> WriteCounter::open(Runtime& runtime, std::string path,
                                              std::shared_ptr<const KeyValueSnapshot> snapshot) {
  CO_ASSIGN_OR_RETURN(auto file, co_await runtime.get_file_system().open_file(path, {.create = true}));
  CO_ASSIGN_OR_RETURN(const uint64_t acknowledged_count, co_await read_acknowledged_count(*file));
  CO_ASSIGN_OR_RETURN(const std::vector<uint64_t> numbers,
                      co_await run_on_worker(runtime, [snapshot] { return list_batch_numbers(*snapshot); }));
  const uint64_t batch_count = numbers.empty() ? 0 : numbers.back();
  const bool has_gap = !numbers.empty() && numbers != std::vector<uint64_t>{0, batch_count};
  if (has_gap || batch_count < acknowledged_count) {
    co_return make_error(
        ErrorCode::kCorruption,
        "extent index: an acknowledged batch is lost: path={} batch_count={} acknowledged_count={}", path,
        batch_count, acknowledged_count);
  }
  co_return WriteCounter(std::move(file), batch_count);
}

void WriteCounter::number_batch(std::vector<KeyValueUpdate>& updates) {
  updates.push_back({encode_key(KeyType::kBatchNumber, batch_count_),
                     batch_count_ == 0 ? std::optional<std::string>("") : std::nullopt});
  updates.push_back({encode_key(KeyType::kBatchNumber, ++batch_count_), ""});
}

Task<Result<>> WriteCounter::record_durable_batch() {
  Buffer contents = Buffer::allocate(kFileSize);
  boost::endian::store_little_u64(get_bytes(contents), batch_count_);
  boost::endian::store_little_u64(get_bytes(contents) + sizeof(uint64_t), ~batch_count_);
  return file_->write_durably_at(0, {std::move(contents)});
}

}  // namespace handoff::engine
