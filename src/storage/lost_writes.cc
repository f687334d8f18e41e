#include "storage/lost_writes.h"

#include "common/ranges.h"
#include "protocol/limits.h"

namespace handoff::storage {
namespace {

// Returns the last sequence that both histories are known to include, or 0.
uint64_t find_common_sequence(const engine::LogState& log, const AppliedHistory& history) {
  uint64_t sequence = 0;
  for (const wire::Position end : history.epoch_ends) {
    const auto own_end = std::ranges::find(log.epoch_ends, end.epoch, &wire::Position::epoch);
    const wire::Position own = own_end == log.epoch_ends.end() ? log.applied : *own_end;
    if (own.epoch == end.epoch) {
      sequence = std::max(sequence, std::min(own.sequence, end.sequence));
    }
  }
  return sequence;
}

std::string format_index(const engine::ExtentData& page) {
  std::string lines;
  for (const engine::VersionedExtent& extent : page.extents) {
    const bool is_zero = extent.kind == ExtentKind::kZero;
    lines += fmt::format("{} {} {}\n", extent.range.offset, extent.range.length,
                         extent.kind == ExtentKind::kData ? "data" : (is_zero ? "zero" : "corrupt"));
  }
  return lines;
}

Task<Result<>> append_to_file(File& file, BufferList buffers) {
  if (get_total_size(buffers) == 0) {
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const uint64_t size, co_await file.get_size());
  co_return co_await file.write_at(size, std::move(buffers));
}

Task<Result<>> write_extents(ShardContext& context, uint64_t log_id, uint64_t after_sequence,
                             std::string path) {
  FileSystem& file_system = context.runtime.get_file_system();
  constexpr OpenOptions kOptions{.create = true, .truncate = true};
  CO_ASSIGN_OR_RETURN(const auto index, co_await file_system.open_file(path + ".index", kOptions));
  CO_ASSIGN_OR_RETURN(const auto data, co_await file_system.open_file(path + ".data", kOptions));
  for (uint64_t offset = 0; offset < kMaxDiskSize;) {
    const engine::PageQuery query{make_range(offset, kMaxDiskSize), after_sequence,
                                  wire::kMaxRecordPayloadSize};
    CO_ASSIGN_OR_RETURN(engine::LogPage page, co_await context.engine.read_page(log_id, query));
    CO_RETURN_IF_ERROR(co_await append_to_file(*index, {Buffer::copy_from(format_index(page.data))}));
    CO_RETURN_IF_ERROR(co_await append_to_file(*data, std::move(page.data.payload)));
    offset = page.next_offset;
  }
  CO_RETURN_IF_ERROR(co_await index->sync_data());
  CO_RETURN_IF_ERROR(co_await data->sync_data());
  co_return co_await file_system.sync_directory(context.directory);
}

}  // namespace

Task<Result<std::string>> save_lost_writes(ShardContext& context, uint64_t log_id,
                                           const AppliedHistory& history) {
  const engine::LogState& log = *context.engine.find_log(log_id);
  std::string path = fmt::format("{}/lost-writes-{}-{}-{}", context.directory, log_id, log.applied.epoch,
                                 log.applied.sequence);
  const Result<> written = co_await write_extents(context, log_id, find_common_sequence(log, history), path);
  if (!written) {
    // An incomplete file would occupy the space whose lack may have caused the failure.
    std::ignore = co_await context.runtime.get_file_system().remove_file(path + ".data");
    co_return make_error(written.error().code, "cannot save the writes that a later epoch lost: path={}: {}",
                         path, written.error().message);
  }
  co_return std::move(path);
}

}  // namespace handoff::storage
