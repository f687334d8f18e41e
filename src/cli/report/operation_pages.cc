#include "cli/report/operation_pages.h"

#include <google/protobuf/util/time_util.h>

#include <thread>

#include "api/rollout_state.h"
#include "base/common/units.h"
#include "cli/client/drain_format.h"
#include "cli/client/wall_time.h"
#include "protocol/enum_names.h"
#include "protocol/limits.h"

namespace handoff::report {
namespace {

// Returns the seconds since origin_ns. A time_ns of 0 is an end that has not come, and stands for now.
double get_offset_seconds(int64_t origin_ns, int64_t time_ns) {
  return to_seconds(Duration((time_ns == 0 ? client::get_wall_time_ns() : time_ns) - origin_ns));
}

TimeRange make_range(int64_t origin_ns, int64_t start_time_ns, int64_t end_time_ns) {
  return {get_offset_seconds(origin_ns, start_time_ns), get_offset_seconds(origin_ns, end_time_ns)};
}

std::string format_time(int64_t time_ns) {
  using google::protobuf::util::TimeUtil;
  return TimeUtil::ToString(TimeUtil::SecondsToTimestamp(Duration(time_ns) / 1s));
}

bool is_part_of(const v1::Migration& migration, const v1::Drain& drain) {
  return migration.drain_id() == drain.id();
}

bool serves_soak(const v1::Migration& migration, const v1::Rollout& rollout) {
  const auto host = std::ranges::find(rollout.hosts(), migration.destination_host(), &v1::RolloutHost::name);
  return host != rollout.hosts().end() && host->soak_start_time_ns() != 0 &&
         migration.start_time_ns() >= host->soak_start_time_ns() &&
         (host->end_time_ns() == 0 || migration.start_time_ns() <= host->end_time_ns());
}

// The record has only each host's latest drain. Its earlier ones are recognized by their time.
bool is_part_of(const v1::Migration& migration, const v1::Rollout& rollout) {
  const auto host = std::ranges::find(rollout.hosts(), migration.source_host(), &v1::RolloutHost::name);
  if (migration.drain_id() == 0 || host == rollout.hosts().end()) {
    return migration.drain_id() == 0 && serves_soak(migration, rollout);
  }
  return migration.drain_id() == host->drain_id() ||
         (migration.drain_id() < host->drain_id() && migration.start_time_ns() >= rollout.start_time_ns());
}

// The nodes report an operation's last load after its end, so this waits for a sample from after that.
Result<v1::LoadHistory> fetch_load_history(const client::ApiClient& client, int64_t start_time_ns,
                                           int64_t end_time_ns) {
  constexpr int64_t kIntervalNs = Duration(wire::kReportInterval).count();
  constexpr int kMaxPollCount = 8;
  v1::LoadHistoryRequest request;
  request.set_start_time_ns(start_time_ns);
  request.set_end_time_ns(end_time_ns == 0 ? 0 : end_time_ns + (3 * kIntervalNs / 2));
  for (int poll_count = 1;; ++poll_count) {
    ASSIGN_OR_RETURN(v1::LoadHistory history, client.call(client::kGetLoadHistory, request));
    if (history.samples().empty() || poll_count == kMaxPollCount ||
        history.samples().rbegin()->sample_time_ns() >= end_time_ns + (kIntervalNs / 2)) {
      return history;
    }
    std::this_thread::sleep_for(Duration(wire::kReportInterval) / 4);
  }
}

LoadSample convert_sample(int64_t origin_ns, const v1::LoadSample& sample) {
  const auto to_double = [](uint64_t value) { return static_cast<double>(value); };
  return {get_offset_seconds(origin_ns, sample.sample_time_ns()),
          to_double(sample.dirty_bytes()),
          to_double(sample.writeback_bytes_per_second()),
          to_double(sample.storage_read_bytes_per_second()),
          to_double(sample.device_write_bytes_per_second()),
          to_double(sample.memory_remaining_bytes()),
          to_double(sample.memory_sent_bytes_per_second()),
          to_double(sample.memory_dirty_bytes_per_second()),
          to_double(sample.throttle_percentage())};
}

std::string format_origin(const auto& operation) {
  return fmt::format("Started {}{}{}", format_time(operation.start_time_ns()),
                     operation.requested_by().empty() ? "" : " by ", operation.requested_by());
}

// `operation` is a Drain or a Rollout.
Result<Activity> load_activity(const client::ApiClient& client, const auto& operation) {
  const int64_t origin_ns = operation.start_time_ns();
  Activity activity{
      .range = make_range(origin_ns, origin_ns, operation.end_time_ns()),
      .pause_note = "Upper bounds, measured by the source hosts. Aborted attempts are included."};
  ASSIGN_OR_RETURN(const v1::LoadHistory history,
                   fetch_load_history(client, origin_ns, operation.end_time_ns()));
  for (const v1::LoadSample& sample : history.samples()) {
    activity.samples.push_back(convert_sample(origin_ns, sample));
    activity.range.end_seconds = std::max(activity.range.end_seconds, activity.samples.back().seconds);
  }
  ASSIGN_OR_RETURN(const v1::MigrationList list, client.list_all(client::kListMigrations));
  for (const v1::Migration& migration : list.migrations()) {
    if (!is_part_of(migration, operation)) {
      continue;
    }
    const wire::MigrationStatus& status = migration.status();
    activity.migrations.push_back(
        {migration.id(), migration.vm(), migration.source_host(), migration.destination_host(),
         make_range(origin_ns, migration.start_time_ns(), migration.end_time_ns()),
         wire::get_enum_name(status.outcome()), status.reason(), to_seconds(Duration(status.pause_ns())),
         static_cast<double>(status.memory().sent_bytes()),
         static_cast<double>(status.memory().dirty_bytes_per_second()),
         static_cast<double>(status.memory().throttle_percentage()),
         to_seconds(Duration(status.brownout().cpu_throttle_ns())),
         to_seconds(Duration(status.brownout().write_throttle_ns())),
         to_seconds(Duration(status.brownout().mean_write_delay_ns()))});
    if (status.pause_ns() > 0) {
      activity.pauses_seconds.push_back(to_seconds(Duration(status.pause_ns())));
    }
  }
  return activity;
}

void add_host_spans(int64_t origin_ns, const v1::RolloutHost& host, std::vector<Span>& spans) {
  const bool is_blocked = host.state() == v1::ROLLOUT_HOST_STATE_BLOCKED;
  const std::array stages{
      std::tuple(is_blocked ? "blocked drain" : "drain", is_blocked ? Color::kAmber : Color::kBlue,
                 host.start_time_ns(), host.command_start_time_ns()),
      std::tuple("command", Color::kPurple, host.command_start_time_ns(), host.command_end_time_ns()),
      std::tuple("waiting for health", Color::kGreen, host.command_end_time_ns(), host.soak_start_time_ns()),
      std::tuple("soak", Color::kGray, host.soak_start_time_ns(), host.end_time_ns())};
  for (const auto& [name, color, start_time_ns, end_time_ns] : stages) {
    if (start_time_ns != 0) {
      const TimeRange range =
          make_range(origin_ns, start_time_ns, end_time_ns == 0 ? host.end_time_ns() : end_time_ns);
      spans.push_back(
          {host.name(), range, name, color,
           fmt::format("{}: {}, {}", host.name(), name,
                       format_quantity(range.end_seconds - range.start_seconds, Unit::kSeconds))});
    }
  }
  if (host.state() == v1::ROLLOUT_HOST_STATE_FAILED) {
    spans.push_back(
        {host.name(), make_range(origin_ns, host.end_time_ns(), 0), "failed", Color::kRed, host.reason()});
  }
}

}  // namespace

Result<Page> make_operation_page(const client::ApiClient& client, const v1::Drain& drain) {
  ASSIGN_OR_RETURN(const Activity activity, load_activity(client, drain));
  Page page(
      fmt::format("Drain {}", drain.id()),
      format_origin(drain) + (drain.cancelled_by().empty() ? "" : ", cancelled by " + drain.cancelled_by()),
      wire::get_enum_name(drain.state()), drain.state() == v1::DRAIN_STATE_COMPLETED);
  std::vector<std::vector<std::string>> rows;
  for (const v1::DrainHost& host : drain.hosts()) {
    if (!host.is_safe_to_reboot()) {
      rows.push_back(
          {host.name(), std::to_string(host.remaining_vm_count()), client::format_first_blocker(host)});
    }
  }
  page.add_metric("Hosts safe to reboot",
                  fmt::format("{} of {}", drain.hosts_size() - rows.size(), drain.hosts_size()));
  page.add_metric("VMs moved", fmt::format("{} of {}", drain.moved_vm_count(), drain.vm_count_at_start()));
  if (drain.crashed_vm_count() != 0) {
    page.add_metric("VMs crashed", std::to_string(drain.crashed_vm_count()));
  }
  page.add_metric("Drain time", format_duration(Duration(drain.elapsed_ns())));
  if (drain.has_estimated_remaining_ns()) {
    page.add_metric("Time left", format_duration(Duration(drain.estimated_remaining_ns())));
  }
  if (drain.floor_ns() != 0) {
    page.add_metric("Bandwidth floor", format_duration(Duration(drain.floor_ns())));
  }
  if (drain.memory_bytes_at_start() != 0) {
    page.add_metric("RAM at the start", format_size(drain.memory_bytes_at_start()));
    page.add_metric("RAM sent", format_size(drain.memory_sent_bytes()));
    page.add_metric("RAM remaining", format_size(drain.memory_remaining_bytes()));
  }
  page.add_metric("Dirty at the start", format_size(drain.dirty_bytes_at_start()));
  page.add_table("Hosts that are not safe to reboot", {"Host", "VMs", "First blocker"}, rows);
  add_activity(activity, page);
  return page;
}

Result<Page> make_operation_page(const client::ApiClient& client, const v1::Rollout& rollout) {
  std::vector<Span> spans;
  std::vector<std::vector<std::string>> rows;
  for (const v1::RolloutHost& host : rollout.hosts()) {
    add_host_spans(rollout.start_time_ns(), host, spans);
    if (host.state() != v1::ROLLOUT_HOST_STATE_DONE) {
      rows.push_back({host.name(), wire::get_enum_name(host.state()), host.reason()});
    }
  }
  ASSIGN_OR_RETURN(const Activity activity, load_activity(client, rollout));
  Page page(rollout.name(), fmt::format("{} with the command: {}", format_origin(rollout), rollout.command()),
            rollout::get_state_name(rollout), rollout::is_completed(rollout));
  page.add_metric("Hosts done",
                  fmt::format("{} of {}", rollout.hosts_size() - rows.size(), rollout.hosts_size()));
  page.add_metric(
      "Duration",
      format_quantity(get_offset_seconds(rollout.start_time_ns(), rollout.end_time_ns()), Unit::kSeconds));
  page.add_metric("Wave size", std::to_string(rollout.wave_size()));
  page.add_table("Hosts that are not done", {"Host", "State", "Reason"}, rows);
  page.add_section("Host timeline", "The latest attempt of each host.",
                   draw_timeline(std::move(spans), activity.range));
  add_activity(activity, page);
  return page;
}

}  // namespace handoff::report
