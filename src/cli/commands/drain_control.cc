#include "cli/commands/drain_control.h"

#include <fmt/format.h>

#include "base/common/units.h"
#include "cli/client/drain_format.h"
#include "cli/client/operation_watch.h"
#include "cli/commands/migration_control.h"
#include "cli/framework/interrupt.h"
#include "cli/framework/progress_display.h"
#include "cli/framework/report_option.h"
#include "protocol/enum_names.h"

namespace handoff::cli {
namespace {

using DrainHosts = google::protobuf::RepeatedPtrField<v1::DrainHost>;

std::string format_summary(const v1::Drain& drain) {
  return fmt::format("drain {}: {}/{} VMs moved{}, {} migrating, {} dirty, pause p99 {}, {}s{}", drain.id(),
                     drain.moved_vm_count(), drain.vm_count_at_start(), client::format_crashed_vms(drain),
                     drain.migrations().active(), format_size(drain.dirty_bytes()),
                     format_duration(Duration(drain.pause().p99_ns())), Duration(drain.elapsed_ns()) / 1s,
                     client::format_drain_progress(drain));
}

class DrainProgress {
 public:
  void show_drain(const v1::Drain& drain) {
    std::vector<std::vector<std::string>> rows;
    for (const v1::DrainHost& host : drain.hosts()) {
      if (!host.is_finished()) {
        verdicts_.erase(host.name());
        rows.push_back({host.name(), format_progress_bar(host.moved_vm_count(), host.vm_count_at_start()),
                        fmt::format("{}/{}", host.moved_vm_count(), host.vm_count_at_start()),
                        format_size(host.dirty_bytes()) + " dirty" + client::format_drain_progress(host),
                        client::format_first_blocker(host)});
      } else if (std::exchange(verdicts_[host.name()], host.is_safe_to_reboot()) !=
                 host.is_safe_to_reboot()) {
        display_.print_event(host.name() +
                             (host.is_safe_to_reboot()
                                  ? " is safe to reboot"
                                  : " is NOT safe to reboot: " + client::format_first_blocker(host)) +
                             client::format_crashed_vms(host));
      }
    }
    std::string summary = format_summary(drain);
    if (!rows.empty() && !rows.front().back().empty()) {
      summary += fmt::format("; {}: {}", rows.front().front(), rows.front().back());
    }
    display_.update_status(summary, align_rows(rows));
  }

 private:
  ProgressDisplay display_;
  // The is_safe_to_reboot that was last printed for each finished host. An uncordon withdraws it.
  std::map<std::string, std::optional<bool>> verdicts_;
};

// Adds the array "blockers", unless it would be empty.
void add_blockers(const DrainHosts& hosts, Output& output) {
  for (const v1::DrainHost& host : hosts) {
    for (const v1::Blocker& blocker : host.blockers()) {
      output.append_row("blockers", Output(blocker).set_field("host", host.name()));
    }
  }
  output.set_columns("blockers",
                     {{"HOST", "host"}, {"BLOCKER", "kind"}, {"NAME", "name"}, {"REASON", "reason"}});
}

// Adds the array "brownouts", unless it would be empty.
void add_brownouts(const DrainHosts& hosts, Output& output) {
  for (const v1::DrainHost& host : hosts) {
    for (const v1::VmBrownout& entry : host.brownouts()) {
      output.append_row("brownouts",
                        Output(entry.brownout()).set_field("vm", entry.vm()).set_field("host", host.name()));
    }
  }
  output.set_columns("brownouts", {{"HOST", "host"},
                                   {"THROTTLED-VM", "vm"},
                                   {"CPU-TIME", "cpu_throttle_ms"},
                                   {"CPU-THROTTLE", "cpu_throttle_percentage"},
                                   {"WRITE-TIME", "write_throttle_ms"},
                                   {"DELAYED-WRITES", "delayed_write_count"},
                                   {"MEAN-DELAY", "mean_write_delay_ms"}});
}

}  // namespace

Parameters make_drain_parameters() {
  const ValueType limit_type = make_integer_type(1, UINT16_MAX);
  const ValueType selector_type{"KEY=VALUE", kAssignmentType.validate, /*is_comma_separated=*/true};
  return concatenate_parameters(
      {{"HOST", kNameType, "Hosts to drain", Arity::kZeroOrMore},
       {"--selector", selector_type, "Also drain each host that has all of these labels", Arity::kZeroOrMore},
       {"--to", kNameType, "Move VMs only to these hosts", Arity::kZeroOrMore},
       {"--prefer", kNameType, "Move VMs to these hosts while they have capacity", Arity::kZeroOrMore},
       {"--timeout", kDurationType, "Cancel the remaining migrations after this time (default: none)"},
       {"--max-per-source", limit_type, "Concurrent migrations from one host (default: 8 with data to send)"},
       {"--max-per-destination", limit_type,
        "Concurrent migrations to one host (default: 8 with data to send)"},
       {"--max-attempts", limit_type, "Attempts before a VM is left behind (default: 8)"}},
      make_migration_parameters(
          "Limit of each source's RAM, warming and writeback together (default: none)"));
}

Result<v1::DrainRequest> make_drain_request(Invocation& invocation) {
  v1::DrainRequest request;
  const auto copy_names = [&invocation](std::string_view parameter, auto* field) {
    field->Assign(invocation.get_strings(parameter).begin(), invocation.get_strings(parameter).end());
  };
  copy_names("HOST", request.mutable_hosts());
  copy_names("--to", request.mutable_allowed_destinations());
  copy_names("--prefer", request.mutable_preferred_destinations());
  const auto labels = invocation.get_assignments("--selector");
  if (labels.size() < invocation.get_strings("--selector").size()) {
    return invocation.make_usage_error("--selector repeats a key, but a host must have all of the labels");
  }
  request.mutable_selector()->insert(labels.begin(), labels.end());
  request.set_timeout_ns(invocation.get_duration("--timeout").value_or(0s).count());
  request.set_max_per_source(invocation.get_integer("--max-per-source").value_or(0));
  request.set_max_per_destination(invocation.get_integer("--max-per-destination").value_or(0));
  request.set_max_attempts(invocation.get_integer("--max-attempts").value_or(0));
  *request.mutable_options() = make_migration_options(invocation);
  request.set_max_bytes_per_second(request.options().max_bytes_per_second());
  request.mutable_options()->clear_max_bytes_per_second();
  return request;
}

Result<v1::Drain> follow_drain(Invocation& invocation, DrainId drain_id) {
  ASSIGN_OR_RETURN(const client::ApiClient* const client, invocation.get_client());
  catch_interrupts();
  DrainProgress progress;
  const auto report_progress = [&progress](const v1::Drain& drain) {
    progress.show_drain(drain);
    return drain.state() == v1::DRAIN_STATE_RUNNING ? check_interrupt() : Result<>();
  };
  Result<v1::Drain> drain = client::watch_drain(*client, drain_id, {report_progress});
  if (!drain && drain.error().code != ErrorCode::kNotFound) {
    return make_error(
        ErrorCode::kPending,
        "{0}; this does not end the drain: see 'handoff drain wait {1}' and 'handoff drain cancel {1}'",
        drain.error().message, drain_id);
  }
  return drain;
}

Result<Output> wait_for_drain(Invocation& invocation, DrainId drain_id) {
  ASSIGN_OR_RETURN(const v1::Drain drain, follow_drain(invocation, drain_id));
  Output output = make_drain_output(drain);
  std::vector<std::string> unsafe_hosts;
  for (const v1::DrainHost& host : drain.hosts()) {
    if (!host.is_safe_to_reboot()) {
      unsafe_hosts.push_back(host.name());
    }
  }
  if (drain.state() != v1::DRAIN_STATE_COMPLETED || !unsafe_hosts.empty()) {
    output.set_error({ErrorCode::kFailedPrecondition,
                      fmt::format("drain {} ended in the state {}; not safe to reboot: {}", drain_id,
                                  wire::get_enum_name(drain.state()), fmt::join(unsafe_hosts, ", "))});
  }
  write_operation_report(invocation, drain, output);
  return output;
}

Output make_drain_output(const v1::Drain& drain) {
  Output output(drain);
  output.hide_in_text({"request",
                       drain.state() == v1::DRAIN_STATE_RUNNING ? "vms_left_behind" : "remaining_vm_count",
                       "pause_count", "dirty_bytes", "end_time"});
  output.set_columns("hosts", {{"HOST", "name"},
                               {"VMS", "vm_count_at_start"},
                               {"MOVED", "moved_vm_count"},
                               {"CRASHED", "crashed_vm_count"},
                               {"REMAINING", "remaining_vm_count"},
                               {"DIRTY", "dirty_bytes"},
                               {"RAM-SENT", "memory_sent_bytes"},
                               {"RAM-LEFT", "memory_remaining_bytes"},
                               {"RAM-DIRTY-RATE", "memory_dirty_bytes_per_second"},
                               {"THROTTLE", "throttle_percentage"},
                               {"TIME-LEFT", "estimated_remaining_ms"},
                               {"SAFE-TO-REBOOT", "is_safe_to_reboot"}});
  add_brownouts(drain.hosts(), output);
  add_blockers(drain.hosts(), output);
  return output;
}

Output make_plan_output(const v1::DrainPlan& plan) {
  Output output(plan);
  output.set_columns("hosts", {{"HOST", "name"},
                               {"VMS", "vm_count_at_start"},
                               {"RAM", "memory_bytes_at_start"},
                               {"DIRTY", "dirty_bytes_at_start"}});
  output.set_columns("moves", {{"VM", "vm"},
                               {"FROM", "source_host"},
                               {"TO", "destination_host"},
                               {"RAM", "memory_bytes"},
                               {"RAM-DIRTY-RATE", "memory_dirty_bytes_per_second"}});
  add_blockers(plan.hosts(), output);
  if (!plan.is_feasible()) {
    output.set_error({ErrorCode::kFailedPrecondition, "the drain would not empty every host"});
  }
  return output;
}

}  // namespace handoff::cli
