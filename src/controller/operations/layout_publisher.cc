#include "controller/operations/layout_publisher.h"

#include "controller/state/layouts.h"
#include "io/combinators.h"

namespace handoff::controller {
namespace {

constexpr size_t kMaxConcurrentUpdateCount = 256;

}  // namespace

LayoutPublisher::LayoutPublisher(const Context& context, HostClient& host_client)
    : inventory_(context.inventory),
      host_client_(host_client),
      updates_("layout update", kMaxConcurrentUpdateCount, 5s,
               std::bind_front(&LayoutPublisher::send_layout, this)) {
  for (const auto& [group_id, group] : inventory_.groups) {
    if (group->record.is_layout_stale()) {
      updates_.enqueue(group_id);
    }
  }
}

void LayoutPublisher::publish_log(const stored::Log& log) {
  if (log.has_group_id()) {
    mark_stale(log.group_id());
  } else if (const auto disk = inventory_.find_disk(log.disk())) {
    mark_stale((*disk)->group_id);
  } else if (const auto image = inventory_.find_image(log.image())) {
    for (const std::string& clone_name : (*image)->clone_names) {
      mark_stale(inventory_.disks.at(clone_name).group_id);
    }
  }
}

void LayoutPublisher::mark_stale(uint64_t group_id) {
  const auto group = inventory_.find_group(group_id).value_or(nullptr);
  if (!group || group->hosts.empty()) {
    return;
  }
  if (!group->record.is_layout_stale()) {
    group->record.set_is_layout_stale(true);
    inventory_.save_record(group->record);
  }
  updates_.enqueue(group_id);
}

// It does not take the group's lock, because the holder may be waiting for a server that has moved.
Task<Result<>> LayoutPublisher::send_layout(uint64_t group_id) {
  const auto group = inventory_.find_group(group_id).value_or(nullptr);
  if (!group) {
    co_return {};
  }
  const bool was_busy = group->is_busy();
  wire::UpdateLayoutRequest request;
  *request.mutable_layout() = build_group_layout(inventory_, group->record);
  co_await inventory_.sync();
  std::vector<Task<Result<wire::Empty>>> calls;
  for (const std::string& host_name : group->hosts) {
    calls.push_back(host_client_.call(host_name, wire::kUpdateLayout, request));
  }
  for (const auto& result : co_await collect_results(std::move(calls))) {
    if (!result && is_transient(result.error())) {
      co_return Failure(result.error());
    }
  }
  if (was_busy) {
    co_return make_error(ErrorCode::kUnavailable, "a command with the previous layout may be in flight");
  }
  if (!group->is_erased && build_group_layout(inventory_, group->record).SerializeAsString() ==
                               request.layout().SerializeAsString()) {
    group->record.set_is_layout_stale(false);
    inventory_.save_record(group->record);
  }
  co_return {};
}

}  // namespace handoff::controller
