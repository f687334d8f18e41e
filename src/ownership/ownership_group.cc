#include "ownership/ownership_group.h"

#include "base/common/guards.h"
#include "ownership/holder.h"

namespace handoff::ownership {

OwnershipGroup::OwnershipGroup(replication::StoragePool& pool, wire::GroupLayout layout)
    : holder_(std::make_unique<Holder>(pool, std::move(layout))),
      source_(*holder_),
      destination_(*holder_),
      commit_probe_(*holder_) {}

OwnershipGroup::~OwnershipGroup() = default;

replication::VolumeStore& OwnershipGroup::get_disk(size_t disk_index) {
  return holder_->get_logs().get_disk(disk_index);
}

wire::GroupLayout OwnershipGroup::get_layout() const { return holder_->get_logs().get_layout(); }

void OwnershipGroup::update_layout(const wire::GroupLayout& layout) {
  holder_->get_logs().update_layout(layout);
}

Epoch OwnershipGroup::get_epoch() const { return holder_->get_machine().get_epoch(); }

std::vector<wire::Position> OwnershipGroup::get_committed_positions(size_t disk_index) const {
  return holder_->get_logs().get_disk(disk_index).get_committed_positions();
}

Task<Result<>> OwnershipGroup::connect_logs() { return holder_->connect_logs(); }

void OwnershipGroup::set_pinned(bool is_pinned) {
  if (const auto record = holder_->get_machine().set_pinned(is_pinned)) {
    std::ignore = holder_->get_logs().get_ownership_log().append_metadata(record->SerializeAsString());
  }
}

bool OwnershipGroup::is_pinned() const { return holder_->get_machine().is_pinned(); }

bool OwnershipGroup::can_serve() const {
  return holder_->get_machine().is_in<Owned>() &&
         (holder_->get_logs().get_ownership_log().find_leader()->has_lease() ||
          !is_guard_enabled("lease_check"));
}

void OwnershipGroup::set_lease_observer(std::function<void(TimePoint)> observer) {
  holder_->set_lease_observer(std::move(observer));
}

Task<Result<>> OwnershipGroup::wait_until_serving() {
  while (!can_serve()) {
    if (holder_->get_machine().is_in<Ended>()) {
      co_return Failure(holder_->get_machine().make_end_error());
    }
    co_await holder_->wait_for_change();
  }
  co_return {};
}

Task<Error> OwnershipGroup::wait_until_lost() { return holder_->wait_until_lost(); }

IoStall OwnershipGroup::describe_io_stall() const {
  IoStall stall = holder_->get_logs().describe_missing_quorum();
  if (stall.reason.empty() && holder_->get_machine().is_in<Owned>() && !can_serve()) {
    stall.reason = "its host has no storage lease";
  }
  return stall;
}

}  // namespace handoff::ownership
