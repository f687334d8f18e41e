#include "controller/restore/log_adopter.h"

#include <fmt/format.h>

#include "base/common/log.h"
#include "protocol/size_record.h"

namespace handoff::controller {
namespace {

constexpr size_t kMaxConcurrentCallCount = 16;

// Returns the disk whose first log is log_id, if it is smaller than `size`.
Disk* find_smaller_disk(Inventory& inventory, LogId log_id, uint64_t size) {
  const auto log = inventory.logs.find(log_id);
  const auto disk = inventory.disks.find(log == inventory.logs.end() ? "" : log->second.record.disk());
  if (disk == inventory.disks.end()) {
    return nullptr;
  }
  const stored::Volume& volume = disk->second.record.volume();
  return volume.log_ids(0) == log_id && volume.size() < size ? &disk->second : nullptr;
}

}  // namespace

LogAdopter::LogAdopter(const TermContext& context, LogManager& logs, RecordRebuilder& rebuilder)
    : context_(context),
      logs_(logs),
      rebuilder_(rebuilder),
      adoptions_("log adoption", 1, 30s, [this](LogId /*id*/) { return adopt_logs(); }) {
  adoptions_.enqueue(LogId());
}

Task<Result<>> LogAdopter::complete_inventory() {
  const Result<> adoption = co_await adopt_logs();
  if (!adoption) {
    co_return make_error(
        ErrorCode::kFailedPrecondition,
        "storage may have data that the controller has no record of, as after an etcd restore: {}",
        adoption.error().message);
  }
  co_return {};
}

Task<Result<>> LogAdopter::adopt_logs() {
  const Semaphore::Permit lock = co_await mutex_.acquire();
  const ScopeExit clear_logs([this] {
    unknown_logs_.clear();
    unclaimed_disks_.clear();
  });
  LogSearch search = co_await search_unknown_logs(context_);
  CO_RETURN_IF_ERROR(search.completeness);
  unknown_logs_ = std::move(search.logs);
  for (const auto& [log_id, log] : unknown_logs_) {
    if (log.label.has_disk()) {
      unclaimed_disks_[VolumeId(log.label.disk().volume().id())] = log.label;
    }
  }
  Result<> result;
  // A disk needs its base image, and is adopted by itself only if no group has claimed it.
  for (const auto kind : {stored::LogLabel::kImage, stored::LogLabel::kGroup, stored::LogLabel::kDisk}) {
    std::vector<LogId> log_ids;
    for (const auto& [log_id, log] : unknown_logs_) {
      if (log.label.parent_case() == kind) {
        log_ids.push_back(log_id);
      }
    }
    co_await run_for_each(std::move(log_ids), kMaxConcurrentCallCount, [&](LogId log_id) -> Task<> {
      const Result<> adoption = co_await adopt_log(unknown_logs_.at(log_id));
      if (!adoption && adoption.error().code != ErrorCode::kNotFound &&
          !context_.inventory.logs.contains(log_id)) {
        log_warning("cannot adopt an unknown log: log_id={} error={}", log_id, adoption.error().message);
        result = result ? adoption : result;
      }
    });
  }
  for (const auto& [log_id, size] : search.disk_sizes) {
    if (find_smaller_disk(context_.inventory, log_id, size) != nullptr) {
      const Result<> adoption = co_await adopt_disk_size(log_id);
      result = result ? adoption : result;
    }
  }
  context_.inventory.is_complete = result.has_value();
  co_return result;
}

Task<Result<wire::SizeRecord>> LogAdopter::read_unrecorded_size(LogId first_log_id) const {
  CO_ASSIGN_OR_RETURN(const auto replies, co_await logs_.probe_log(first_log_id));
  const auto latest = std::ranges::max_element(replies, {}, &repair::ReplicaReply::get_last_position);
  const wire::SizeRecord record = wire::decode_size_record(latest->response->state().metadata());
  co_return find_smaller_disk(context_.inventory, first_log_id, record.size()) != nullptr
      ? record
      : wire::SizeRecord();
}

Task<Result<>> LogAdopter::adopt_disk_size(LogId first_log_id) {
  CO_ASSIGN_OR_RETURN(const wire::SizeRecord record, co_await read_unrecorded_size(first_log_id));
  Disk* disk = find_smaller_disk(context_.inventory, first_log_id, record.size());
  co_return disk == nullptr ? Result<>() : rebuilder_.grow_disk(*disk, record, unknown_logs_);
}

Task<Result<>> LogAdopter::refresh_disk_size(std::string disk_name) {
  CO_ASSIGN_OR_RETURN(const Disk* const disk, context_.inventory.find_disk(disk_name));
  const LogId log_id(disk->record.volume().log_ids(0));
  CO_RETURN_IF_ERROR(co_await logs_.create_logs({log_id}));
  CO_ASSIGN_OR_RETURN(wire::SizeRecord record, co_await read_unrecorded_size(log_id));
  if (record.size() == 0) {
    co_return {};
  }
  // The adoption of another log may fail.
  const Result<> adoption = co_await complete_inventory();
  CO_ASSIGN_OR_RETURN(record, co_await read_unrecorded_size(log_id));
  if (record.size() == 0) {
    co_return {};
  }
  CO_RETURN_IF_ERROR(adoption);
  co_return make_error(ErrorCode::kUnavailable,
                       "disk {} was resized after the etcd backup was made: stored_size={}", disk_name,
                       record.size());
}

// Returns kNotFound if the deletion of the log's volume was interrupted.
Task<Failure> LogAdopter::explain_missing_log(LogId log_id) const {
  const repair::ReplicaCaller caller(context_.clients, log_id);
  for (const auto& [server_id, server] : context_.inventory.servers) {
    if (server.is_up()) {
      const auto response = co_await caller.call(server.get_descriptor(), wire::kProbe);
      if (response && response->status() == wire::LOG_STATUS_DELETED) {
        co_return make_error(ErrorCode::kNotFound, "log {} was deleted", log_id);
      }
    }
  }
  co_return make_error(ErrorCode::kFailedPrecondition, "no server has log {} of a volume", log_id);
}

Task<Result<wire::VolumeLayout>> LogAdopter::probe_volume(const stored::Volume& volume,
                                                          bool is_sealed) const {
  wire::VolumeLayout layout;
  layout.set_volume_id(volume.id());
  layout.set_size(volume.size());
  layout.set_segment_size(volume.segment_size());
  for (const LogId log_id : decode_ids<LogId>(volume.log_ids())) {
    const auto log = unknown_logs_.find(log_id);
    if (log == unknown_logs_.end()) {
      co_return co_await explain_missing_log(log_id);
    }
    CO_ASSIGN_OR_RETURN(const auto replies, co_await rebuilder_.probe_log(log->second.layout));
    *layout.add_logs() = log->second.layout;
    if (is_sealed) {
      // Every record of a finished import is committed.
      *layout.add_sealed_positions() = wire::encode_position(repair::get_most_advanced_position(replies));
    }
  }
  co_return layout;
}

Task<Result<>> LogAdopter::adopt_log(const UnknownLog& log) {
  if (log.label.has_image()) {
    return adopt_image(log.label.image());
  }
  return log.label.has_disk() ? adopt_disk(log.label) : adopt_group(log);
}

Task<Result<>> LogAdopter::adopt_image(const stored::Image& image) {
  if (unknown_logs_.contains(LogId(image.import_log_id()))) {
    co_return make_error(ErrorCode::kNotFound, "the import of image {} did not finish", image.name());
  }
  CO_ASSIGN_OR_RETURN(const auto layout, co_await probe_volume(image.volume(), /*is_sealed=*/true));
  co_return rebuilder_.add_image(image, layout);
}

Task<Result<MissingDisk>> LogAdopter::probe_disk(const stored::LogLabel& label) const {
  MissingDisk disk{.record = label.disk()};
  CO_ASSIGN_OR_RETURN(disk.layout, co_await probe_volume(disk.record.volume(), /*is_sealed=*/false));
  disk.record.clear_base_image();
  if (!label.volume_ids().empty()) {
    CO_ASSIGN_OR_RETURN(*disk.record.mutable_base_image(),
                        rebuilder_.find_image_name(VolumeId(label.volume_ids(0))));
  }
  co_return std::move(disk);
}

Task<Result<>> LogAdopter::adopt_disk(const stored::LogLabel& label) {
  if (!unclaimed_disks_.contains(VolumeId(label.disk().volume().id()))) {
    co_return {};
  }
  auto disk = co_await probe_disk(label);
  if (!disk && disk.error().code == ErrorCode::kFailedPrecondition) {
    // The creation of a disk that has never had an owner may have been interrupted. It has no data.
    const auto replies =
        co_await rebuilder_.probe_log(unknown_logs_.at(LogId(label.disk().volume().log_ids(0))).layout);
    if (replies && repair::get_max_promised_epoch(*replies) == 0) {
      co_return {};
    }
  }
  CO_RETURN_IF_ERROR(disk);
  co_return rebuilder_.add_disk(std::move(*disk));
}

Task<Result<>> LogAdopter::adopt_group(const UnknownLog& log) {
  const auto replies = co_await rebuilder_.probe_log(log.layout);
  if (!replies && replies.error().code == ErrorCode::kNotFound) {
    co_return {};
  }
  // Unless the log is known to be deleted, its disks must not be adopted without it.
  std::map<VolumeId, stored::LogLabel> claimed_disks;
  for (const VolumeId volume_id : decode_ids<VolumeId>(log.label.volume_ids())) {
    claimed_disks.insert(unclaimed_disks_.extract(volume_id));
  }
  CO_RETURN_IF_ERROR(replies);
  const auto is_available = [&](const std::string& name, VolumeId volume_id) {
    return claimed_disks.contains(volume_id) || rebuilder_.has_disk(name, volume_id);
  };
  if (!std::ranges::equal(log.label.group().disks(), decode_ids<VolumeId>(log.label.volume_ids()),
                          is_available)) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "a disk of the group has no record or label: disks={}",
                         fmt::join(log.label.group().disks(), ","));
  }
  std::vector<MissingDisk> missing_disks;
  for (const auto& [volume_id, label] : claimed_disks) {
    CO_ASSIGN_OR_RETURN(missing_disks.emplace_back(), co_await probe_disk(label));
  }
  co_return co_await rebuilder_.add_group(log.label.group(), log.layout, std::move(missing_disks));
}

}  // namespace handoff::controller
