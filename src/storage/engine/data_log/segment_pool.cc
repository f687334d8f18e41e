#include "storage/engine/data_log/segment_pool.h"

#include <charconv>

#include "base/io/combinators.h"
#include "base/io/file_util.h"
#include "storage/engine/index/index_reserve.h"

namespace handoff::engine {
namespace {

constexpr uint64_t kInitialSegmentSize = 4 * kMiB;
// On a full file system, records without data alternate between these two.
constexpr SegmentId kSpareSegmentCount = 2;
// Released files beyond this count are deleted once no segment has needed them for kFreeFileTimeout.
constexpr size_t kMaxIdleFileCount = 16;
constexpr Duration kFreeFileTimeout = 3s;
constexpr size_t kMaxConcurrentOpenCount = 64;
// Other engines and programs change the free space without a notification.
constexpr Duration kPollInterval = 250ms;
constexpr Duration kMaxSpaceSampleDelay = 2s;

std::string get_file_name(SegmentId segment_id) { return fmt::format("{:010}.segment", segment_id); }

Result<> ignore_error(const Result<>& result, ErrorCode code) {
  return !result && result.error().code == code ? Result<>() : result;
}

// A lack of space or file descriptors is retried, and must not fault the engine.
Result<> ignore_exhaustion(const Result<>& result) {
  return ignore_error(ignore_error(result, ErrorCode::kNoSpace), ErrorCode::kLimitExceeded);
}

}  // namespace

Task<Result<>> SegmentPool::open_segments() {
  const std::string& directory = context_.options.directory;
  CO_RETURN_IF_ERROR(co_await create_directories_durably(context_.file_system, directory));
  CO_ASSIGN_OR_RETURN(auto names, co_await context_.file_system.list_directory(directory));
  std::vector<Task<Result<>>> tasks;
  for (; !names.empty(); names.pop_back()) {
    const std::string& name = names.back();
    SegmentId segment_id = 0;
    std::from_chars(name.data(), name.data() + name.size(), segment_id);
    if (name == get_file_name(segment_id)) {
      tasks.push_back(open_segment(segment_id, 0));
    }
    if (tasks.size() == kMaxConcurrentOpenCount) {
      CO_RETURN_IF_ERROR(co_await run_all(std::exchange(tasks, {})));
    }
  }
  co_return co_await run_all(std::move(tasks));
}

Task<Result<>> SegmentPool::start_maintenance(Address head_address) {
  // A crash may have interrupted the preparation of an empty segment, so it is repeated.
  const SegmentId head_id = get_segment_id(head_address);
  segments_.erase(segments_.lower_bound(get_segment_offset(head_address) == 0 ? head_id : head_id + 1),
                  segments_.end());
  size_t step_count = 0;
  for (auto entry = segments_.begin(); entry != segments_.end() && entry->first < head_id; ++entry) {
    if (++step_count % kSegmentsPerStep == 0) {
      set_head_address(make_address(entry->first, 0));
      co_await sleep_for(0s);
    }
  }
  set_head_address(head_address);
  CO_RETURN_IF_ERROR(co_await get_or_open_file(get_segment_id(head_address)));
  CO_RETURN_IF_ERROR(co_await refresh_available_bytes());
  scope_.spawn(context_.supervise_task(run_maintenance()));
  co_return {};
}

const Segment* SegmentPool::find_segment(SegmentId segment_id) const {
  const auto entry = segments_.find(segment_id);
  return entry == segments_.end() ? nullptr : &entry->second;
}

Task<Result<>> SegmentPool::wait_for_segment(SegmentId segment_id, uint64_t size) {
  required_address_ = make_address(segment_id, size);
  const auto is_prepared = [=, this] {
    const Segment* segment = find_segment(segment_id);
    return segment != nullptr && segment->size >= size;
  };
  if (!is_prepared()) {
    request_maintenance();
  }
  return context_.wait_until(is_prepared);
}

void SegmentPool::set_head_address(Address head_address) {
  const Address previous_address = std::exchange(head_address_, head_address);
  for (auto entry = segments_.lower_bound(get_segment_id(previous_address));
       entry != segments_.end() && entry->first < get_segment_id(head_address); ++entry) {
    sealed_bytes_ += entry->second.size;
    if (entry->second.file) {
      add_open_segment(entry->first);
    }
    request_maintenance();
  }
  used_bytes_.set_value(static_cast<int64_t>(get_used_bytes()));
}

Task<Result<Buffer>> SegmentPool::read_blocks(Address address, uint64_t length) {
  const SegmentId segment_id = get_segment_id(address);
  const uint64_t offset = get_segment_offset(address);
  Buffer blocks;
  if (const Segment* segment = find_segment(segment_id); segment && offset + length <= segment->size) {
    CO_ASSIGN_OR_RETURN(const std::shared_ptr<File> file, co_await get_or_open_file(segment_id));
    if (file) {
      blocks = Buffer::allocate_aligned(length);
      CO_ASSIGN_OR_RETURN(const size_t read_size, co_await file->read_at(offset, blocks));
      blocks = blocks.slice(0, read_size);
    }
  }
  if (!segments_.contains(segment_id)) {
    co_return make_error(ErrorCode::kUnavailable, "segment has been reclaimed: path={}",
                         get_path(segment_id));
  }
  if (blocks.size() < length) {
    co_return make_error(ErrorCode::kCorruption, "segment is truncated: path={} offset={} length={}",
                         get_path(segment_id), offset, length);
  }
  co_return blocks;
}

Task<> SegmentPool::update_references(SegmentUsage live_byte_changes, SegmentId replay_segment_id) {
  should_release_index_reserve_ = false;
  size_t step_count = 0;
  while (!live_byte_changes.empty()) {
    const auto change = live_byte_changes.extract(live_byte_changes.begin());
    const SegmentId segment_id = change.key();
    const auto entry = segments_.find(segment_id);
    HANDOFF_CHECK(entry != segments_.end(), "a released segment is referenced: segment_id={}", segment_id);
    if (segment_id < replay_segment_id_) {
      remove_collectable_segment(segment_id);
    }
    entry->second.live_bytes += change.mapped();
    context_.statistics.live_bytes += change.mapped();
    if (segment_id < replay_segment_id_) {
      add_collectable_segment(segment_id);
    }
    if (++step_count % kSegmentsPerStep == 0) {
      co_await sleep_for(0s);
    }
  }
  while (replay_segment_id_ < replay_segment_id) {
    const auto entry = segments_.lower_bound(replay_segment_id_);
    if (entry == segments_.end() || entry->first >= replay_segment_id) {
      replay_segment_id_ = replay_segment_id;
      break;
    }
    replay_segment_id_ = entry->first + 1;
    add_collectable_segment(entry->first);
    if (++step_count % kSegmentsPerStep == 0) {
      co_await sleep_for(0s);
    }
  }
  request_maintenance();
}

// Releases the segment instead if it has no live data.
void SegmentPool::add_collectable_segment(SegmentId segment_id) {
  const Segment& segment = segments_.at(segment_id);
  if (segment.live_bytes > 0) {
    collectable_.emplace(segment.get_live_fraction(), segment_id);
    count_garbage(segment, 1);
    return;
  }
  free_files_.push_back({segment_id, segment.size, get_time()});
  free_file_bytes_ += segment.size;
  sealed_bytes_ -= segment.size;
  ++released_count_;
  segments_.erase(segment_id);
  used_bytes_.set_value(static_cast<int64_t>(get_used_bytes()));
}

void SegmentPool::remove_collectable_segment(SegmentId segment_id) {
  const Segment& segment = segments_.at(segment_id);
  collectable_.erase({segment.get_live_fraction(), segment_id});
  count_garbage(segment, -1);
}

void SegmentPool::count_garbage(const Segment& segment, int64_t sign) {
  // While an import is being merged, two maps can refer to the same bytes.
  const int64_t change =
      sign * static_cast<int64_t>(segment.size - std::min(segment.size, segment.live_bytes));
  garbage_bytes_ += change;
  if (segment.get_live_fraction() < kMaxLiveFractionOnLowSpace) {
    reclaimable_bytes_.set_value(reclaimable_bytes_.get_value() + change);
  }
}

void SegmentPool::release_index_reserve() {
  should_release_index_reserve_ = true;
  // The checkpoint that would find the garbage does not fit, so the device is full whatever it would find.
  mark_as_examined();
  request_maintenance();
}

uint64_t SegmentPool::get_capacity_bytes() const {
  const uint64_t configured_bytes = context_.options.capacity_bytes;
  const uint64_t physical_bytes = context_.get_device_space().physical_capacity_bytes;
  return configured_bytes == 0 ? physical_bytes : std::min(physical_bytes, configured_bytes);
}

uint64_t SegmentPool::get_free_bytes() const {
  const uint64_t used_bytes = context_.get_device_space().used_bytes;
  return std::max(get_capacity_bytes(), used_bytes) - used_bytes;
}

uint64_t SegmentPool::get_reserve_bytes() const {
  const uint64_t segment_size = std::max(get_new_segment_size(), min_reserved_segment_size_);
  const uint64_t reserve_bytes = std::max(2 * get_engine_count() * segment_size, get_capacity_bytes() / 50);
  const uint64_t configured_bytes = context_.options.capacity_bytes;
  return configured_bytes == 0 ? reserve_bytes : std::min(reserve_bytes, configured_bytes / 16 + 1);
}

uint64_t SegmentPool::get_new_segment_size() const {
  const uint64_t size = std::min(get_used_bytes() / 8, get_capacity_bytes() / get_engine_count() / 128);
  const uint64_t payload_size = std::max(align_down(size, kMiB), kInitialSegmentSize);
  // Without room for the batch headers, records of 1 MiB would leave almost 1 MiB of each segment unused.
  return std::min(payload_size + payload_size / 128, context_.options.max_segment_size);
}

bool SegmentPool::is_free_space_unknown() const {
  const uint64_t configured_bytes = context_.options.capacity_bytes;
  return context_.get_device_space().unexamined_count > 0 ||
         (get_maintenance_duration() > kMaxSpaceSampleDelay &&
          (configured_bytes == 0 || get_capacity_bytes() < configured_bytes));
}

bool SegmentPool::is_space_below(SpaceLevel level, int64_t pending_bytes) const {
  return static_cast<int64_t>(get_free_bytes()) - pending_bytes <
         static_cast<int64_t>(level) * static_cast<int64_t>(get_reserve_bytes());
}

std::string SegmentPool::get_path(SegmentId segment_id) const {
  return context_.options.directory + "/" + get_file_name(segment_id);
}

// With a nonzero allocated_size, durably creates or extends the file, and keeps it open.
Task<Result<>> SegmentPool::open_segment(SegmentId segment_id, uint64_t allocated_size) {
  const OpenOptions options{.create = allocated_size > 0, .direct = true};
  CO_ASSIGN_OR_RETURN(auto file, co_await context_.file_system.open_file(get_path(segment_id), options));
  if (allocated_size > 0) {
    CO_RETURN_IF_ERROR(co_await file->allocate(allocated_size));
    CO_RETURN_IF_ERROR(co_await file->sync_data());
    CO_RETURN_IF_ERROR(co_await context_.file_system.sync_directory(context_.options.directory));
  }
  CO_ASSIGN_OR_RETURN(const uint64_t size, co_await file->get_size());
  Segment& segment = segments_[segment_id];
  segment.file = allocated_size > 0 ? std::move(file) : nullptr;
  segment.size = align_down(size, kBlockSize);
  co_return {};
}

Task<Result<std::shared_ptr<File>>> SegmentPool::get_or_open_file(SegmentId segment_id) {
  auto entry = segments_.find(segment_id);
  while (entry != segments_.end() && !entry->second.file) {
    auto file = co_await context_.file_system.open_file(get_path(segment_id), {.direct = true});
    if (!file && file.error().code == ErrorCode::kLimitExceeded) {
      co_await sleep_for(kPollInterval);
    }
    entry = segments_.find(segment_id);
    if (entry == segments_.end() || entry->second.file) {
      break;
    }
    if (file) {
      entry->second.file = std::move(*file);
      add_open_segment(segment_id);
    } else if (file.error().code == ErrorCode::kNotFound) {
      co_return make_error(ErrorCode::kCorruption, "segment is missing: path={}", get_path(segment_id));
    } else if (file.error().code != ErrorCode::kLimitExceeded) {
      co_return Failure(file.error());
    }
  }
  co_return entry != segments_.end() ? entry->second.file : nullptr;
}

// Closes the file that has been open for the longest time. The writer's files are added again when sealed.
void SegmentPool::add_open_segment(SegmentId segment_id) {
  open_segment_ids_.push_back(segment_id);
  if (open_segment_ids_.size() > context_.options.max_open_segment_count) {
    const auto oldest = segments_.find(open_segment_ids_.front());
    open_segment_ids_.pop_front();
    if (oldest != segments_.end() && oldest->first < get_segment_id(head_address_) &&
        oldest->first != segment_id) {
      oldest->second.file.reset();
    }
  }
}

Task<Result<>> SegmentPool::run_maintenance() {
  while (context_.status) {
    is_maintenance_requested_ = false;
    maintenance_start_time_ = get_time();
    const Result<> prepared = co_await prepare_segments();
    CO_RETURN_IF_ERROR(ignore_exhaustion(prepared));
    CO_RETURN_IF_ERROR(ignore_exhaustion(co_await update_index_reserve()));
    const TimePoint removal_time = get_removal_time(!prepared || is_file_system_low());
    if (removal_time <= get_time()) {
      // One file at a time, so that the writer does not run out of prepared segments.
      const std::string path = get_path(free_files_.front().segment_id);
      free_file_bytes_ -= free_files_.front().size;
      free_files_.pop_front();
      CO_RETURN_IF_ERROR(co_await context_.file_system.remove_file(path));
    }
    CO_RETURN_IF_ERROR(co_await refresh_available_bytes());
    maintenance_start_time_.reset();
    context_.progress.notify_all();
    if (!is_maintenance_requested_ && removal_time > get_time()) {
      const bool should_poll =
          !prepared || is_space_below(SpaceLevel::kLow) || (get_engine_count() > 1 && !free_files_.empty());
      co_await maintenance_requested_.wait_until(
          std::min(removal_time, should_poll ? get_time() + kPollInterval : kNoDeadline));
    }
  }
  co_return {};
}

// Returns when the oldest released file is due for deletion.
TimePoint SegmentPool::get_removal_time(bool is_space_needed) const {
  if (free_files_.size() <= (is_space_needed ? 0 : std::min(kMaxIdleFileCount, segments_.size() / 4))) {
    return kNoDeadline;
  }
  return is_space_needed || free_files_.size() > segments_.size()
             ? TimePoint::min()
             : free_files_.front().release_time + kFreeFileTimeout;
}

Task<Result<>> SegmentPool::prepare_segments() {
  const SegmentId head_id = get_segment_id(head_address_);
  // Spare segments must not take the space that was released for a checkpoint.
  const SegmentId last_id =
      should_release_index_reserve_ ? get_segment_id(required_address_) : head_id + kSpareSegmentCount;
  for (SegmentId segment_id = head_id; segment_id <= last_id; ++segment_id) {
    const uint64_t min_size =
        segment_id == get_segment_id(required_address_) ? get_segment_offset(required_address_) : kBlockSize;
    const Segment* segment = find_segment(segment_id);
    if (make_address(segment_id, 0) >= head_address_ && (segment == nullptr || segment->size < min_size)) {
      CO_RETURN_IF_ERROR(co_await prepare_segment(segment_id, min_size));
      context_.progress.notify_all();
    }
  }
  co_return {};
}

// Prefers a recycled file, whose syncs are faster because they change no file system metadata.
Task<Result<>> SegmentPool::prepare_segment(SegmentId segment_id, uint64_t min_size) {
  if (!free_files_.empty()) {
    const std::string path = get_path(free_files_.back().segment_id);
    free_file_bytes_ -= free_files_.back().size;
    free_files_.pop_back();
    CO_RETURN_IF_ERROR(co_await context_.file_system.rename_path(path, get_path(segment_id)));
  }
  const Result<> opened = co_await open_segment(segment_id, std::max(min_size, get_new_segment_size()));
  if (opened || opened.error().code != ErrorCode::kNoSpace) {
    co_return opened;
  }

  co_return co_await open_segment(
      segment_id, std::max(min_size, std::min(kInitialSegmentSize, context_.options.max_segment_size)));
}

Task<Result<>> SegmentPool::update_index_reserve() {
  const std::string path = get_index_reserve_path(context_.options.directory);
  if (should_release_index_reserve_) {
    index_reserve_bytes_ = 0;
    co_return ignore_error(co_await context_.file_system.remove_file(path), ErrorCode::kNotFound);
  }
  if (const uint64_t size = get_new_segment_size() / 2;
      size > index_reserve_bytes_ && !is_file_system_low()) {
    CO_ASSIGN_OR_RETURN(const auto file, co_await context_.file_system.open_file(path, {.create = true}));
    CO_RETURN_IF_ERROR(co_await file->allocate(size));
    index_reserve_bytes_ = size;
  }
  co_return {};
}

void SegmentPool::publish_allocated_bytes() {
  uint64_t total_bytes = sealed_bytes_ + free_file_bytes_;
  for (auto entry = segments_.lower_bound(get_segment_id(head_address_)); entry != segments_.end(); ++entry) {
    total_bytes += entry->second.size;
  }
  allocated_bytes_.set_value(
      static_cast<int64_t>(total_bytes - (kSpareSegmentCount + 1) * get_new_segment_size()));
}

Task<Result<>> SegmentPool::refresh_available_bytes() {
  publish_allocated_bytes();
  CO_ASSIGN_OR_RETURN(const SpaceUsage usage,
                      co_await context_.file_system.get_space_usage(context_.options.directory));
  available_bytes_ = usage.available_bytes;
  context_.get_device_space().physical_capacity_bytes = std::max<int64_t>(
      0, static_cast<int64_t>(available_bytes_) + context_.get_device_space().allocated_bytes);
  co_return {};
}

bool SegmentPool::is_file_system_low() const {
  return available_bytes_ < static_cast<uint64_t>(SpaceLevel::kLow) * get_reserve_bytes();
}

void SegmentPool::request_maintenance() {
  is_maintenance_requested_ = true;
  maintenance_requested_.notify_all();
}

}  // namespace handoff::engine
