#include "tools/bench/report/sections.h"

namespace handoff::bench {
namespace {

constexpr size_t kMaxExampleCount = checker::ViolationList::kMaxExamplesPerKind;

struct Violations {
  std::map<std::string, uint64_t> counts;
  std::vector<std::string> examples;
  uint64_t total_count = 0;

  void add_violations(const std::string& kind, uint64_t count, const std::vector<std::string>& details = {}) {
    if (count == 0) {
      return;
    }
    counts[kind] += count;
    total_count += count;
    for (size_t index = 0; index < std::min(details.size(), kMaxExampleCount); ++index) {
      examples.push_back(fmt::format("{}: {}", kind, details[index]));
    }
  }
};

Violations collect_violations(const RunData& run_data) {
  Violations violations;
  if (run_data.audit) {
    for (const auto& [kind, count] : run_data.audit->violations.get_counts()) {
      violations.add_violations(std::string(get_violation_name(kind)), count);
    }
    for (const checker::Violation& violation : run_data.audit->violations.get_examples()) {
      violations.examples.push_back(format_violation(violation));
    }
  }
  const RunRecord& record = run_data.record;
  std::vector<std::string> unresponsive_vms;
  for (const auto& [name, cause] : record.unresponsive_vms()) {
    unresponsive_vms.push_back(fmt::format("vm={} {}", name, cause));
  }
  const auto& hosts = record.hosts_with_duplicate_vms();
  const auto& problems = record.replicas().problems();
  violations.add_violations("stuck_vm", unresponsive_vms.size(), unresponsive_vms);
  violations.add_violations("duplicate_vm", hosts.size(), {hosts.begin(), hosts.end()});
  violations.add_violations("replica_mismatch", record.replicas().mismatched_log_count(),
                            {problems.begin(), problems.end()});
  const auto& guest_errors = record.qemu().guest_errors();
  const auto& file_system_errors = record.qemu().file_system_errors();
  violations.add_violations("guest_error", record.qemu().guest_error_count(),
                            {guest_errors.begin(), guest_errors.end()});
  violations.add_violations("file_system_error", file_system_errors.size(),
                            {file_system_errors.begin(), file_system_errors.end()});
  return violations;
}

Json describe_checks(const RunData& run_data) {
  const bool is_audited = run_data.audit.has_value();
  const AuditReport audit = run_data.audit.value_or(AuditReport());
  const RunRecord& record = run_data.record;
  return {{"request_count", make_metric(is_audited, audit.request_count)},
          {"checked_read_count",
           make_metric(is_audited, audit.checked_read_count + record.qemu().checked_read_count())},
          {"audited_disk_count", make_metric(is_audited, audit.audited_disk_count)},
          {"audited_bytes", make_metric(is_audited, audit.audited_bytes)},
          {"cold_read_count", make_metric(is_audited, audit.cold_read_count)},
          {"cold_read_bytes", make_metric(is_audited, audit.cold_read_bytes)},
          {"file_system_count", record.qemu().checked_file_system_count()},
          {"compared_log_count", make_metric(record.has_replicas(), record.replicas().log_count())}};
}

// A metric that is null fails its expectation, unless `bench check` has yet to compute it.
void check_expectations(const RunData& run_data, const Json& result, std::vector<std::string>& errors) {
  for (const Expectation& expectation : run_data.scenario.expectations) {
    const Json& value = *report::find_field(result, expectation.path);
    if (value.is_null() && run_data.audit) {
      errors.push_back(fmt::format("expectation failed: {} was not measured", expectation.path));
    } else if (value.is_number() && expectation.min && value < *expectation.min) {
      errors.push_back(fmt::format("expectation failed: {}={} is below min={}", expectation.path,
                                   value.dump(), *expectation.min));
    } else if (value.is_number() && expectation.max && value > *expectation.max) {
      errors.push_back(fmt::format("expectation failed: {}={} is above max={}", expectation.path,
                                   value.dump(), *expectation.max));
    }
  }
}

}  // namespace

void add_verdict(const RunData& run_data, Json& result) {
  const RunRecord& record = run_data.record;
  Violations violations = collect_violations(run_data);
  const bool is_checked = run_data.audit && !run_data.audit->error && record.has_replicas();
  result["violation_count"] = make_metric(is_checked || violations.total_count > 0, violations.total_count);
  result["violation_counts"] = violations.counts;
  result["violations"] = violations.examples;
  result["vms_stuck"] = make_metric(record.are_vms_stopped() || !record.unresponsive_vms().empty(),
                                    record.unresponsive_vms().size());
  const std::string two_copies(get_violation_name(checker::ViolationKind::kTwoCopiesServed));
  result["vms_running_twice"] =
      make_metric(is_checked, violations.counts[two_copies] + violations.counts["duplicate_vm"]);
  result["vm_restart_count"] = make_metric(record.are_vms_stopped(), record.vm_restart_count());
  result["checks"] = describe_checks(run_data);

  std::vector<std::string> errors(record.errors().begin(), record.errors().end());
  if (run_data.audit && run_data.audit->error) {
    errors.push_back(run_data.audit->error->message);
  }
  if (record.are_vms_stopped()) {
    check_expectations(run_data, result, errors);
  }
  result["errors"] = errors;
  const bool has_failed = violations.total_count > 0 || !errors.empty();
  result["verdict"] = has_failed ? "failed" : (is_checked ? "passed" : "unchecked");
}

}  // namespace handoff::bench
