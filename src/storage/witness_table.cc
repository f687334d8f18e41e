#include "storage/witness_table.h"

#include <algorithm>

#include "common/checksum.h"
#include "common/log.h"
#include "io/file_util.h"
#include "protocol/durable_counters.h"
#include "storage/state.pb.h"

namespace handoff::storage {
namespace {

constexpr size_t kMaxEntryCount = 4096;
constexpr int kMaxCounterCount = 1024;
constexpr Duration kSaveInterval = 5s;

Buffer encode_file(const WitnessList& list) {
  WitnessFile file;
  file.set_list(list.SerializeAsString());
  file.set_list_crc32c(compute_crc32c(std::as_bytes(std::span(file.list()))));
  return Buffer::copy_from(file.SerializeAsString());
}

Task<Result<WitnessList>> read_list(FileSystem& file_system, std::string path) {
  CO_ASSIGN_OR_RETURN(const Buffer contents, co_await read_file(file_system, path));
  WitnessFile file;
  WitnessList list;
  if (!file.ParseFromArray(contents.data(), static_cast<int>(contents.size())) ||
      compute_crc32c(std::as_bytes(std::span(file.list()))) != file.list_crc32c() ||
      !list.ParseFromString(file.list())) {
    co_return make_error(ErrorCode::kCorruption, "{} is malformed or fails its checksum", path);
  }
  co_return std::move(list);
}

}  // namespace

Task<> WitnessTable::load_entries() {
  if (const Result<WitnessList> list = co_await read_list(file_system_, path_)) {
    for (const wire::RecordCountersRequest& entry : list->entries()) {
      update_entry(entry);
    }
  } else if (list.error().code != ErrorCode::kNotFound) {
    log_warning("ignoring the witnessed counters: error={}", list.error().message);
  }
}

Result<wire::RecordCountersResponse> WitnessTable::record_counters(
    const wire::RecordCountersRequest& request) {
  const int counter_count = request.durable_counters_size();
  if (counter_count > kMaxCounterCount) {
    return make_error(ErrorCode::kLimitExceeded, "too many counters: counter_count={} (max {})",
                      counter_count, kMaxCounterCount);
  }
  has_unsaved_changes_ |= update_entry(request);
  if (has_unsaved_changes_ && save_scope_.empty()) {
    save_scope_.spawn(save_changes());
  }

  wire::RecordCountersResponse response;
  const auto end =
      entries_.upper_bound({request.name(), request.server_id(), std::numeric_limits<uint64_t>::max()});
  for (auto other = entries_.lower_bound({request.name(), request.server_id(), 0}); other != end; ++other) {
    if (const auto& highest = other->second.highest; highest.start_id() != request.start_id()) {
      wire::raise_counters(*response.mutable_witnessed_counters(), highest.durable_counters());
    }
  }
  return response;
}

bool WitnessTable::update_entry(const wire::RecordCountersRequest& request) {
  if (entries_.size() > kMaxEntryCount) {
    entries_.erase(
        std::ranges::min_element(entries_, {}, [](const auto& entry) { return entry.second.update_time; }));
  }
  const auto [entry, is_new] =
      entries_.try_emplace({request.name(), request.server_id(), request.start_id()}, Entry{request});
  entry->second.update_time = get_time();
  return wire::raise_counters(*entry->second.highest.mutable_durable_counters(),
                              request.durable_counters()) ||
         is_new;
}

Task<> WitnessTable::save_changes() {
  while (has_unsaved_changes_) {
    co_await sleep_for(kSaveInterval);
    has_unsaved_changes_ = false;
    WitnessList list;
    for (const auto& [key, entry] : entries_) {
      *list.add_entries() = entry.highest;
    }
    if (const Result<> saved = co_await replace_file(file_system_, path_, encode_file(list)); !saved) {
      log_warning("cannot save the witnessed counters: error={}", saved.error().message);
      has_unsaved_changes_ = true;
    }
  }
}

}  // namespace handoff::storage
