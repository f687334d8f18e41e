#include "host/disk_change.h"

#include <set>

#include "base/common/guards.h"
#include "base/common/names.h"
#include "base/io/combinators.h"
#include "base/io/race.h"
#include "protocol/layers.h"

namespace handoff::host {
namespace {

// Of the writeback while requests are served, and of the flush while they wait.
constexpr Duration kWritebackTimeout = 1min;
constexpr Duration kQuiesceTimeout = 10s;

Task<Result<>> run_step(Task<Result<>> step, Duration timeout, std::string name, Future<Error> cancellation) {
  const auto fail_on_cancellation = [&]() -> Task<Result<>> {
    co_return Failure(co_await cancellation.wait());
  };
  co_return co_await race_tasks(run_with_timeout(std::move(step), timeout, name), fail_on_cancellation());
}

// The reacquisition relies on this owner's knowledge of where the logs of those disks end.
Result<> check_owns_sealing_layers(const wire::GroupLayout& current, const wire::GroupLayout& next) {
  for (const wire::DiskLayout& disk : next.disks()) {
    const auto is_same_disk = [&](const wire::DiskLayout& owned) {
      return wire::has_overlay_of(disk, owned);
    };
    if (wire::find_sealing_layer(disk) != nullptr && std::ranges::none_of(current.disks(), is_same_disk)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the host does not own the volume that it is to seal: disk={} volume_id={:x}",
                        quote_text(disk.name()), disk.layers(0).volume_id());
    }
  }
  return {};
}

// The convergence slows the guest's writes, so it starts only when flushes no longer halve the dirty data.
Task<Result<>> write_back_disks(attachment::DiskSet& disks) {
  for (uint64_t previous_bytes = UINT64_MAX; !disks.get_writeback_status().is_converged;) {
    const uint64_t dirty_bytes = disks.get_writeback_status().dirty_bytes;
    if (dirty_bytes > std::exchange(previous_bytes, dirty_bytes) / 2) {
      break;
    }
    CO_RETURN_IF_ERROR(co_await disks.flush());
  }
  co_return co_await disks.converge_writeback();
}

// A read in flight would keep the replaced ownership group alive, which would compete with its successor.
Task<Result<>> quiesce_and_flush(attachment::Attachment& attachment) {
  co_await attachment.get_access().quiesce_requests();
  co_await attachment.get_access().wait_for_reads();
  if (is_guard_enabled("seal_flush")) {
    CO_RETURN_IF_ERROR(co_await attachment.get_disks().flush());
  }
  // The committed positions become the ends of the removed logs.
  CO_RETURN_IF_ERROR(co_await attachment.get_ownership().wait_for_commits());
  co_return co_await attachment.get_ownership().wait_until_serving();
}

}  // namespace

bool has_same_disks(const wire::GroupLayout& left, const wire::GroupLayout& right) {
  const auto get_key = [](const wire::DiskLayout& disk) {
    return std::pair(disk.overlay().volume_id(), disk.overlay().size());
  };
  return std::ranges::equal(left.disks(), right.disks(), {}, get_key, get_key);
}

Task<Result<PreparedDisks>> prepare_disk_change(attachment::Attachment& attachment, DiskChange change) {
  CO_RETURN_IF_ERROR(check_owns_sealing_layers(attachment.get_ownership().get_layout(), change.layout));
  PreparedDisks prepared{
      .disks = std::make_shared<attachment::DiskSet>(attachment.get_environment(), change.layout)};
  CO_ASSIGN_OR_RETURN(prepared.promised_epoch, co_await prepared.disks->get_ownership().probe_promised_epoch(
                                                   attachment.get_ownership().list_checkpoints()));
  CO_RETURN_IF_ERROR(co_await run_step(write_back_disks(attachment.get_disks()), kWritebackTimeout,
                                       "the writeback", change.cancellation));
  CO_RETURN_IF_ERROR(change.check_request());
  const auto hold_requests = [&]() -> Task<Result<>> {
    CO_RETURN_IF_ERROR(co_await run_step(quiesce_and_flush(attachment), kQuiesceTimeout, "the final flush",
                                         change.cancellation));
    CO_RETURN_IF_ERROR(change.check_request());
    co_return attachment.check_removed_disks_are_unused(change.layout);
  };
  if (const Result<> held = co_await hold_requests(); !held) {
    attachment.get_access().set_mode(attachment::AccessMode::kOwner);
    co_return Failure(held.error());
  }
  co_return prepared;
}

ownership::FinalPositions list_removed_log_ends(const ownership::OwnershipGroup& ownership,
                                                const wire::GroupLayout& layout) {
  std::set<uint64_t> remaining_log_ids{layout.ownership_log().log_id()};
  for (const wire::DiskLayout& disk : layout.disks()) {
    for (const wire::LogLayout& log : disk.overlay().logs()) {
      remaining_log_ids.insert(log.log_id());
    }
    if (const wire::VolumeLayout* layer = wire::find_sealing_layer(disk)) {
      for (const wire::LogLayout& log : layer->logs()) {
        remaining_log_ids.insert(log.log_id());
      }
    }
  }
  ownership::FinalPositions ends;
  for (const wire::FinalPosition& end : ownership.list_committed_positions()) {
    if (!remaining_log_ids.contains(end.log_id())) {
      *ends.Add() = end;
    }
  }
  return ends;
}

}  // namespace handoff::host
