#include "tests/simulation/random_faults/checked_snapshot.h"

#include "base/common/log.h"
#include "tests/simulation/random_faults/command_oracle.h"
#include "tests/support/fleet/guest.h"

namespace handoff::sim {

Task<Result<>> CheckedSnapshot::create_snapshot() {
  boot_count_ = vm_.get_boot_count();
  bounds_.earliest = DiskOracle::generate_instant();
  for (size_t disk_index = 0; disk_index < vm_.disks.size(); ++disk_index) {
    for (const ByteRange range : vm_.list_regions(disk_index)) {
      regions_.push_back({disk_index, vm_.disks[disk_index].begin_snapshot(range)});
    }
  }
  v1::CreateSnapshotRequest request;
  request.set_name(name_);
  request.set_vm(vm_.name);
  const auto response = co_await fleet_.call_api("CreateSnapshot", request);
  log_info("snapshot {} returned: {}", name_, response ? "success" : response.error().message);
  if (!response) {
    outcome_ = CommandOracle::is_pending(response.error()) ? Outcome::kPending : Outcome::kRejected;
    co_return Failure(response.error());
  }
  outcome_ = Outcome::kSucceeded;
  bounds_.latest = DiskOracle::generate_instant();
  co_return {};
}

Task<Result<std::string>> CheckedSnapshot::export_region(const Region& region) {
  const ByteRange range = region.request.range;
  v1::ExportVolumeRequest request;
  request.set_snapshot(get_reference(region.disk_index));
  auto& requested = *request.add_ranges();
  requested.set_offset(range.offset);
  requested.set_length(range.length);
  CO_ASSIGN_OR_RETURN(
      const auto responses,
      co_await run_with_timeout(fleet_.controllers.call_leader("ExportVolume", {request.SerializeAsString()}),
                                1min, "the export"));
  std::string contents(range.length, '\0');
  for (const std::string& response : responses) {
    v1::DataChunk chunk;
    if (chunk.ParseFromString(response) && !chunk.data().empty()) {
      contents.replace(chunk.offset() - range.offset, chunk.data().size(), chunk.data());
    }
  }
  co_return contents;
}

Task<Result<>> CheckedSnapshot::check_contents() {
  std::vector<std::string> contents;
  for (const Region& region : regions_) {
    Result<std::string> exported = co_await export_region(region);
    if (!exported && exported.error().code == ErrorCode::kNotFound && outcome_ == Outcome::kSucceeded &&
        fleet_.controllers.is_catalog_writable()) {
      vm_.report_violation(fmt::format("snapshot {} is lost: {}", name_, exported.error().message));
    }
    CO_ASSIGN_OR_RETURN(contents.emplace_back(), std::move(exported));
  }
  if (std::exchange(outcome_, Outcome::kSucceeded) == Outcome::kRejected) {
    vm_.report_violation(fmt::format("snapshot {} exists although its command was rejected", name_));
  }
  if (regions_.front().contents.empty()) {
    check_first_export(contents);
  } else if (!std::ranges::equal(regions_, contents, {}, &Region::contents)) {
    vm_.report_violation(fmt::format("snapshot {} has changed", name_));
  }
  co_return vm_.get_verdict();
}

std::string CheckedSnapshot::get_reference(size_t disk_index) const {
  return name_ + "/" + Fleet::get_disk_name(vm_, disk_index);
}

void CheckedSnapshot::record_restore(size_t disk_index, VmOracle& target) const {
  DiskOracle& disk = target.disks.at(disk_index);
  disk.record_replacement();
  for (const Region& region : regions_) {
    if (region.disk_index == disk_index) {
      disk.record_restored_data(region.request.range.offset, region.contents);
      target.used_sizes[disk_index] = region.request.range.end();
    }
  }
}

void CheckedSnapshot::check_first_export(const std::vector<std::string>& contents) {
  DiskOracle::InstantBounds common = bounds_;
  for (size_t index = 0; index < regions_.size(); ++index) {
    Region& region = regions_[index];
    region.contents = contents[index];
    DiskOracle::InstantBounds bounds = bounds_;
    if (const Result<> checked = vm_.disks[region.disk_index].complete_snapshot(
            region.request, Buffer::copy_from(region.contents), bounds);
        !checked) {
      vm_.report_violation(fmt::format("{} snapshot={}", checked.error().message, name_));
    }
    common = {std::max(common.earliest, bounds.earliest), std::min(common.latest, bounds.latest)};
  }
  // Otherwise the disks may have lost their unflushed writes before the snapshot began.
  has_checked_instant_ |=
      vm_.get_boot_count() == boot_count_ && std::ranges::any_of(vm_.guests, &Guest::is_executing);
  if (has_checked_instant_ && common.earliest > common.latest) {
    vm_.report_violation(
        fmt::format("snapshot {} lacks a write that was acknowledged before its command or before another of "
                    "its writes began",
                    name_));
  }
}

}  // namespace handoff::sim
