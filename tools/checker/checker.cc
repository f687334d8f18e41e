#include "tools/checker/checker.h"

#include <fmt/core.h>

#include "tools/checker/boot_replay.h"
#include "tools/checker/parallel.h"

namespace handoff::checker {
namespace {

constexpr uint64_t kMaxAuditSectorCount = 2048;

struct DiskUse {
  const RecordedBoot* boot = nullptr;
  size_t disk_index = 0;

  const CopyInfo& get_info() const { return boot->front().info; }
};

// Returns the boots of each volume in order. Different VMs may use one disk in turn.
std::vector<std::vector<DiskUse>> group_boots_by_volume(const History& history) {
  std::map<uint64_t, std::vector<DiskUse>> uses_by_volume;
  for (const auto& [boot_id, boot] : history.get_boots()) {
    const std::vector<DiskInfo>& disks = boot.front().info.disks;
    for (size_t disk_index = 0; disk_index < disks.size(); ++disk_index) {
      uses_by_volume[disks[disk_index].volume_id].push_back({&boot, disk_index});
    }
  }
  std::vector<std::vector<DiskUse>> volumes;
  for (auto& [volume_id, uses] : uses_by_volume) {
    std::ranges::sort(uses, {}, [](const DiskUse& use) {
      return std::pair(use.get_info().boot_epoch, use.get_info().start_time);
    });
    volumes.push_back(std::move(uses));
  }
  return volumes;
}

std::shared_ptr<DiskModel> create_model(const std::vector<DiskUse>& uses, const CheckOptions& options) {
  std::vector<const CopyInfo*> boots;
  std::ranges::transform(uses, std::back_inserter(boots), [](const DiskUse& use) { return &use.get_info(); });
  const DiskInfo& disk = boots.back()->disks[uses.back().disk_index];
  const auto fresh_disk = options.fresh_disks.find(disk.name);
  return std::make_shared<DiskModel>(
      disk, boots,
      fresh_disk == options.fresh_disks.end() ? std::nullopt : std::optional(fresh_disk->second));
}

// Detects a boot that was served a request which it submitted after a later boot had been served.
class BootOverlapDetector {
 public:
  BootOverlapDetector(std::string disk_name, std::chrono::nanoseconds clock_tolerance)
      : disk_name_(std::move(disk_name)), clock_tolerance_(clock_tolerance) {}

  // Call it for each boot in order.
  void check_boot(const BootTrace& trace, ViolationList& violations) {
    const std::optional<TracedRequest> old_request = last_served_request_;
    bool has_reported = false;
    for (const uint64_t counter : trace.completion_order) {
      const TracedRequest& request = trace.requests[counter];
      if (request.outcome != Outcome::kSucceeded) {
        continue;
      }
      if (old_request && old_request->submit_time - request.completion_time > clock_tolerance_.count() &&
          !std::exchange(has_reported, true)) {
        violations.add_violation(make_violation(*old_request, request));
      }
      if (!last_served_request_ || request.submit_time > last_served_request_->submit_time) {
        last_served_request_ = request;
      }
    }
  }

 private:
  Violation make_violation(const TracedRequest& old_request, const TracedRequest& new_request) const {
    return {.kind = ViolationKind::kTwoCopiesServed,
            .vm_name = new_request.copy->vm_name,
            .disk_name = disk_name_,
            .detail = fmt::format(
                "{} served boot {:016x} a request submitted {} ns after {} had served boot {:016x}",
                old_request.copy->host_name, old_request.copy->boot_id,
                old_request.submit_time - new_request.completion_time, new_request.copy->host_name,
                new_request.copy->boot_id)};
  }

  std::string disk_name_;
  std::chrono::nanoseconds clock_tolerance_;
  std::optional<TracedRequest> last_served_request_;
};

CheckReport check_volume(const std::vector<DiskUse>& uses, const CheckOptions& options) {
  CheckReport report;
  const std::shared_ptr<DiskModel> model = create_model(uses, options);
  BootOverlapDetector overlap_detector(model->get_disk().name, options.clock_tolerance);
  bool is_complete = true;
  for (size_t boot_index = 0; boot_index < uses.size(); ++boot_index) {
    const auto [boot, disk_index] = uses[boot_index];
    const BootTrace trace = decode_boot(*boot);
    overlap_detector.check_boot(trace, report.violations);
    if (is_complete) {
      replay_boot({trace, boot_index, disk_index, options, *model, report});
    }
    is_complete = is_complete && !trace.defect;
    // What concerns the whole boot is reported with its first disk.
    if (disk_index == 0) {
      report.request_count += trace.requests.size();
      if (trace.defect) {
        report.violations.add_violation(*trace.defect);
      }
    }
  }
  if (is_complete) {
    report.audits.emplace_back(model);
  }
  return report;
}

}  // namespace

const std::string& DiskAudit::get_vm_name() const { return model_->get_last_vm_name(); }

const DiskInfo& DiskAudit::get_disk() const { return model_->get_disk(); }

std::vector<AuditRange> DiskAudit::get_written_ranges() const {
  std::vector<AuditRange> ranges;
  for (const SectorRange& range : model_->get_written_ranges()) {
    for (uint64_t sector = range.first; sector < range.end; sector += kMaxAuditSectorCount) {
      ranges.push_back(
          {sector * kSectorBytes, std::min(kMaxAuditSectorCount, range.end - sector) * kSectorBytes});
    }
  }
  return ranges;
}

ViolationList DiskAudit::check_contents(uint64_t offset, std::span<const std::byte> data,
                                        AuditMode mode) const {
  const Observer observer{.boot_index = model_->get_boot_count() - (mode == AuditMode::kCleanStop ? 1 : 0)};
  ViolationList violations;
  uint64_t sector = offset / kSectorBytes;
  for (const SectorRun& run : decode_sectors(data, sector)) {
    model_->check_contents({sector, sector + run.sector_count}, run, observer, violations);
    sector += run.sector_count;
  }
  return violations;
}

CheckReport check_history(const History& history, const CheckOptions& options) {
  CheckReport report{.vm_count = history.get_vm_names().size(), .boot_count = history.get_boots().size()};
  for (const std::string& error : history.get_load_errors()) {
    report.violations.add_violation({.kind = ViolationKind::kIncompleteHistory, .detail = error});
  }
  if (history.get_boots().empty()) {
    report.violations.add_violation(
        {.kind = ViolationKind::kIncompleteHistory, .detail = "no guest was recorded"});
  }

  const std::vector<std::vector<DiskUse>> volumes = group_boots_by_volume(history);
  std::vector<CheckReport> volume_reports(volumes.size());
  run_in_parallel(volumes.size(),
                  [&](size_t index) { volume_reports[index] = check_volume(volumes[index], options); });
  for (CheckReport& volume_report : volume_reports) {
    report.violations.merge(volume_report.violations);
    report.request_count += volume_report.request_count;
    report.checked_read_count += volume_report.checked_read_count;
    std::ranges::move(volume_report.audits, std::back_inserter(report.audits));
  }
  return report;
}

}  // namespace handoff::checker
