#include "storage/catch_up/lost_writes.h"

#include <charconv>

#include "base/common/log.h"
#include "base/common/ranges.h"
#include "protocol/limits.h"

namespace handoff::storage {
namespace {

constexpr std::string_view kLostWritesName = "lost-writes";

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

Task<Result<>> write_extents(ShardContext& context, LogId log_id, std::vector<engine::PageQuery> queries,
                             std::string path) {
  FileSystem& file_system = context.runtime.get_file_system();
  constexpr OpenOptions kOptions{.create = true, .truncate = true};
  CO_ASSIGN_OR_RETURN(const auto index, co_await file_system.open_file(path + ".index", kOptions));
  CO_ASSIGN_OR_RETURN(const auto data, co_await file_system.open_file(path + ".data", kOptions));
  for (engine::PageQuery query : queries) {
    query.max_data_size = wire::kMaxRecordPayloadSize;
    while (query.range.length > 0) {
      CO_ASSIGN_OR_RETURN(engine::LogPage page, co_await context.engine.read_page(log_id, query));
      CO_RETURN_IF_ERROR(co_await append_to_file(*index, {Buffer::copy_from(format_index(page.data))}));
      CO_RETURN_IF_ERROR(co_await append_to_file(*data, std::move(page.data.payload)));
      query.range = make_range(page.next_offset, query.range.end());
    }
  }
  CO_RETURN_IF_ERROR(co_await index->sync_data());
  CO_RETURN_IF_ERROR(co_await data->sync_data());
  co_return co_await file_system.sync_directory(context.directory);
}

Task<Result<std::string>> save_extents(ShardContext& context, LogId log_id, std::string name,
                                       std::vector<engine::PageQuery> queries) {
  const wire::Position applied = context.engine.find_log(log_id)->applied;
  std::string path =
      fmt::format("{}/{}-{}-{}-{}", context.directory, name, log_id, applied.epoch, applied.sequence);
  const Result<> written = co_await write_extents(context, log_id, std::move(queries), path);
  if (!written) {
    // An incomplete file would occupy the space whose lack may have caused the failure.
    std::ignore = co_await context.runtime.get_file_system().remove_file(path + ".data");
    co_return make_error(written.error().code,
                         "cannot save extents before the replica is emptied: path={}: {}", path,
                         written.error().message);
  }
  co_return std::move(path);
}

}  // namespace

Task<Result<>> save_lost_writes(ShardContext& context, LogId log_id, const AppliedHistory& history) {
  const engine::LogState& log = *context.engine.find_log(log_id);
  const Sequence sequence = history.includes_position(log.applied)
                                ? log.applied.sequence
                                : history.find_common_sequence({log.applied, log.epoch_ends});
  for (engine::PageQuery query{.after_sequence = sequence}; query.range.length > 0;) {
    CO_ASSIGN_OR_RETURN(const engine::LogPage page, co_await context.engine.read_page(log_id, query));
    if (!page.data.extents.empty()) {
      CO_ASSIGN_OR_RETURN(const std::string path,
                          co_await save_extents(context, log_id, std::string(kLostWritesName), {query}));
      log_error("saved the writes that a later epoch lost: log_id={} path={}", log_id, path);
      break;
    }
    query.range = make_range(page.next_offset, query.range.end());
  }
  co_return {};
}

Task<Result<std::set<uint64_t>>> list_logs_with_lost_writes(FileSystem& file_system, std::string directory) {
  CO_ASSIGN_OR_RETURN(const auto names, co_await file_system.list_directory(std::move(directory)));
  std::set<uint64_t> log_ids;
  for (const std::string& name : names) {
    uint64_t log_id = 0;
    if (name.starts_with(kLostWritesName) && name.ends_with(".data")) {
      std::from_chars(name.data() + kLostWritesName.size() + 1, name.data() + name.size(), log_id);
      log_ids.insert(log_id);
    }
  }
  co_return std::move(log_ids);
}

Task<Result<std::optional<std::string>>> save_intact_copies(
    ShardContext& context, LogId log_id, std::vector<engine::VersionedExtent> lost_extents) {
  std::vector<engine::PageQuery> queries;
  for (const engine::VersionedExtent& lost : lost_extents) {
    for (ByteRange range = lost.range; range.length > 0;) {
      CO_ASSIGN_OR_RETURN(const engine::LogPage page, co_await context.engine.read_page(log_id, {range}));
      for (const engine::VersionedExtent& extent : page.data.extents) {
        if (extent.kind == ExtentKind::kData && extent.sequence == lost.sequence) {
          queries.push_back({extent.range});
        }
      }
      range = make_range(page.next_offset, range.end());
    }
  }
  if (queries.empty()) {
    co_return std::nullopt;
  }
  CO_ASSIGN_OR_RETURN(std::string path,
                      co_await save_extents(context, log_id, "intact-copies", std::move(queries)));
  co_return std::optional(std::move(path));
}

}  // namespace handoff::storage
