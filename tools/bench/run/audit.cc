#include "tools/bench/run/audit.h"

#include "cli/client/volume_transfer.h"
#include "tools/bench/run/cold_audit.h"

namespace handoff::bench {
namespace {

constexpr size_t kAuditThreadCount = 16;
// Keeps a request far below the API's message size limit.
constexpr size_t kMaxRangesPerRequest = 65'536;

// Assembles an export stream, which omits zeros, into the requested ranges, and checks each of them.
class RangeChecker {
 public:
  RangeChecker(const checker::DiskAudit& audit, checker::AuditMode mode,
               std::span<const checker::AuditRange> ranges)
      : audit_(audit), mode_(mode), ranges_(ranges), data_(ranges.front().length) {}

  Result<> add_chunk(const v1::DataChunk& chunk) {
    uint64_t offset = chunk.offset();
    for (auto bytes = std::as_bytes(std::span(chunk.data())); !bytes.empty();) {
      check_ranges_before(offset);
      if (ranges_.empty() || offset < ranges_.front().offset) {
        return make_error(ErrorCode::kProtocolError, "the export has data that was not requested: offset={}",
                          offset);
      }
      const uint64_t offset_in_range = offset - ranges_.front().offset;
      const size_t length = std::min(bytes.size(), data_.size() - offset_in_range);
      std::ranges::copy(bytes.first(length), &data_[offset_in_range]);
      bytes = bytes.subspan(length);
      offset += length;
    }
    return {};
  }

  checker::ViolationList check_remaining_ranges() {
    check_ranges_before(UINT64_MAX);
    return violations_;
  }

 private:
  void check_ranges_before(uint64_t offset) {
    while (!ranges_.empty() && ranges_.front().offset + ranges_.front().length <= offset) {
      violations_.merge(audit_.check_contents(ranges_.front().offset, data_, mode_));
      ranges_ = ranges_.subspan(1);
      data_.assign(ranges_.empty() ? 0 : ranges_.front().length, std::byte{0});
    }
  }

  const checker::DiskAudit& audit_;
  const checker::AuditMode mode_;
  std::span<const checker::AuditRange> ranges_;
  // The contents of ranges_.front().
  std::vector<std::byte> data_;
  checker::ViolationList violations_;
};

Result<> audit_disk(RunContext& context, const checker::DiskAudit& audit,
                    Synchronized<AuditReport>& shared_report) {
  const std::vector<checker::AuditRange> all_ranges = audit.get_written_ranges();
  for (size_t first = 0; first < all_ranges.size(); first += kMaxRangesPerRequest) {
    const auto ranges =
        std::span(all_ranges).subspan(first, std::min(kMaxRangesPerRequest, all_ranges.size() - first));
    v1::ExportVolumeRequest request;
    request.set_disk(audit.get_disk().name);
    uint64_t total_length = 0;
    for (const checker::AuditRange& range : ranges) {
      v1::Range& entry = *request.add_ranges();
      entry.set_offset(range.offset);
      entry.set_length(range.length);
      total_length += range.length;
    }
    RangeChecker range_checker(audit, get_audit_mode(context, audit), ranges);
    RETURN_IF_ERROR(client::read_volume(context.client, request, [&](const v1::DataChunk& chunk) -> Result<> {
      RETURN_IF_ERROR(context.cancellation.check_cancelled());
      return range_checker.add_chunk(chunk);
    }));
    const checker::ViolationList violations = range_checker.check_remaining_ranges();
    const auto report = shared_report.lock();
    report->violations.merge(violations);
    report->audited_bytes += total_length;
  }
  ++shared_report.lock()->audited_disk_count;
  return {};
}

checker::CheckOptions make_check_options(const RunContext& context) {
  checker::CheckOptions options{.allow_io_errors = context.scenario.allows_io_errors};
  for (const PlannedVm& vm : context.plan.vms) {
    for (const std::string& disk_name : vm.disk_names) {
      const bool is_clone = vm.image_index && disk_name == vm.get_root_disk_name();
      options.fresh_disks[disk_name] = is_clone ? context.plan.images[*vm.image_index].image_id : 0;
    }
  }
  return options;
}

checker::ViolationList find_unrecorded_vms(const RunContext& context, const checker::History& history) {
  checker::ViolationList violations;
  const std::set<std::string> recorded_names = history.get_vm_names();
  for (const PlannedVm& vm : context.plan.vms) {
    if (!vm.is_qemu && !recorded_names.contains(vm.name)) {
      violations.add_violation({.kind = checker::ViolationKind::kIncompleteHistory,
                                .vm_name = vm.name,
                                .detail = "no history file has this VM"});
    }
  }
  return violations;
}

}  // namespace

// Every VM that is responsive was running when it was stopped, so its host has flushed it.
checker::AuditMode get_audit_mode(RunContext& context, const checker::DiskAudit& audit) {
  return context.record.lock()->unresponsive_vms().contains(audit.get_vm_name())
             ? checker::AuditMode::kCrash
             : checker::AuditMode::kCleanStop;
}

AuditReport audit_run(RunContext& context, const checker::History& history) {
  context.report_progress("checking the guests' history");
  const checker::CheckReport check = checker::check_history(history, make_check_options(context));
  Synchronized<AuditReport> report;
  *report.lock() = {check.violations, check.request_count, check.checked_read_count};
  if (!context.record.lock()->are_vms_stopped()) {
    report.lock()->error = {ErrorCode::kFailedPrecondition,
                            "the disks were not audited, because the run ended early"};
    return *report.lock();
  }
  report.lock()->violations.merge(find_unrecorded_vms(context, history));
  context.report_progress("auditing {} disks", check.audits.size());
  Result<> audited = run_concurrently(check.audits.size(), kAuditThreadCount, [&](size_t index) {
    const checker::DiskAudit& audit = check.audits[index];
    return add_error_context(audit_disk(context, audit, report), "audit disk " + audit.get_disk().name);
  });
  if (audited && context.scenario.has_cold_audit) {
    audited = run_cold_audit(context, check.audits, report);
  }
  if (!audited) {
    report.lock()->error = audited.error();
  }
  return *report.lock();
}

}  // namespace handoff::bench
