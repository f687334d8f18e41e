#include "controller/restore/group_adopter.h"

#include "base/common/log.h"
#include "controller/state/group_record.h"

namespace handoff::controller {
namespace {

constexpr Duration kRetryInterval = 2s;

}  // namespace

void GroupAdopter::handle_unknown_group(const std::string& host_name, const wire::GroupStatus& status) {
  if (status.migration_id() == 0 && active_group_ids_.insert(GroupId(status.group_id())).second) {
    tasks_.spawn(process_unknown_group(host_name, status));
  }
}

Task<> GroupAdopter::process_unknown_group(std::string host_name, wire::GroupStatus status) {
  if (status.state() == wire::GROUP_STATE_INCOMING) {
    wire::CloseGroupRequest request;
    request.set_group_id(status.group_id());
    co_await inventory_.confirm_leadership();
    std::ignore = co_await host_client_.call(host_name, wire::kCloseGroup, request);
  } else if (status.state() == wire::GROUP_STATE_OWNED) {
    const Result<> adoption = co_await adopt_group(host_name, status);
    // kNotFound means that the report was older than the group's deletion.
    if (!adoption && adoption.error().code != ErrorCode::kNotFound) {
      log_warning("cannot adopt an unknown group: group_id={} host={} error={}", status.group_id(), host_name,
                  adoption.error().message);
      co_await sleep_for(kRetryInterval);
    }
  }
  active_group_ids_.erase(GroupId(status.group_id()));
}

Task<Result<>> GroupAdopter::adopt_group(std::string host_name, wire::GroupStatus status) {
  wire::DescribeGroupRequest request;
  request.set_group_id(status.group_id());
  CO_ASSIGN_OR_RETURN(const auto description,
                      co_await host_client_.call(host_name, wire::kDescribeGroup, request));
  CO_RETURN_IF_ERROR(wire::validate_layout(description.layout()));
  CO_RETURN_IF_ERROR(check_message_size(status));

  const auto add_servers = [this](const wire::LogLayout& log) {
    inventory_.add_absent_servers(log.membership());
  };
  // A host that was partitioned can still have a group that has been deleted.
  const wire::LogLayout& log = description.layout().ownership_log();
  add_servers(log);
  CO_RETURN_IF_ERROR(co_await rebuilder_.probe_log(log));

  stored::Group record;
  record.set_id(status.group_id());
  record.set_create_time_ns(context_.get_wall_time_ns());
  std::vector<MissingDisk> missing_disks;
  for (const wire::DiskLayout& disk : description.layout().disks()) {
    if (!rebuilder_.has_disk(disk.name(), VolumeId(disk.overlay().volume_id()))) {
      std::ranges::for_each(disk.overlay().logs(), add_servers);
      std::ranges::for_each(disk.base().logs(), add_servers);
      CO_ASSIGN_OR_RETURN(missing_disks.emplace_back(), describe_missing_disk(disk));
    }
    record.add_disks(disk.name());
  }
  if (description.has_vm()) {
    *record.mutable_vm() = description.vm();
    record.set_should_run(true);
  }
  record_owner(record, host_name, status);
  co_return co_await rebuilder_.add_group(std::move(record), log, std::move(missing_disks));
}

Task<Result<>> GroupAdopter::adopt_plugged_disks(Group& group) {
  wire::DescribeGroupRequest request;
  request.set_group_id(group.get_id());
  CO_ASSIGN_OR_RETURN(const auto description,
                      co_await host_client_.call(group.record.owner().host(), wire::kDescribeGroup, request));
  for (const wire::DiskLayout& disk : description.layout().disks()) {
    // LogAdopter rebuilds the record of a disk that is newer than the backup.
    if (!contains_value(group.record.disks(), disk.name()) &&
        rebuilder_.has_disk(disk.name(), VolumeId(disk.overlay().volume_id()))) {
      CO_RETURN_IF_ERROR(co_await rebuilder_.move_disk(disk.name(), group));
    }
  }
  co_return {};
}

Result<MissingDisk> GroupAdopter::describe_missing_disk(const wire::DiskLayout& layout) {
  stored::Disk record;
  record.set_name(layout.name());
  record.set_initial_size(layout.overlay().is_resized() ? layout.overlay().size() : 0);
  record.set_create_time_ns(context_.get_wall_time_ns());
  if (layout.has_base()) {
    if (!rebuilder_.find_image_name(VolumeId(layout.base().volume_id()))) {
      // Hosts do not know the names of images.
      stored::Image image;
      image.set_create_time_ns(context_.get_wall_time_ns());
      RETURN_IF_ERROR(rebuilder_.add_image(std::move(image), layout.base()));
    }
    ASSIGN_OR_RETURN(*record.mutable_base_image(),
                     rebuilder_.find_image_name(VolumeId(layout.base().volume_id())));
  }
  return MissingDisk{std::move(record), layout.overlay()};
}

}  // namespace handoff::controller
