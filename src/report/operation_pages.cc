#include "report/operation_pages.h"

#include <google/protobuf/util/time_util.h>

#include "api/rollout_state.h"
#include "client/drain_format.h"
#include "client/wall_time.h"
#include "common/units.h"
#include "protocol/enum_names.h"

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

// `operation` is a Drain or a Rollout.
Result<Activity> load_activity(const client::ApiClient& client, const auto& operation,
                               const std::vector<LoadSample>& samples) {
  const int64_t origin_ns = operation.start_time_ns();
  Activity activity{
      .range = make_range(origin_ns, origin_ns, operation.end_time_ns()),
      .pause_note = "Upper bounds, measured by the source hosts. Aborted attempts are included.",
      .samples = samples};
  for (LoadSample& sample : activity.samples) {
    sample.seconds -= to_seconds(Duration(origin_ns));
    activity.range.end_seconds = std::max(activity.range.end_seconds, sample.seconds);
  }
  ASSIGN_OR_RETURN(const v1::MigrationList list, client.list_all(client::kListMigrations));
  for (const v1::Migration& migration : list.migrations()) {
    if (!is_part_of(migration, operation)) {
      continue;
    }
    const wire::MigrationStatus& status = migration.status();
    activity.migrations.push_back({migration.id(), migration.vm(), migration.source_host(),
                                   migration.destination_host(),
                                   make_range(origin_ns, migration.start_time_ns(), migration.end_time_ns()),
                                   wire::get_enum_name(status.outcome()), status.reason()});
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

Result<Page> make_operation_page(const client::ApiClient& client, const v1::Drain& drain,
                                 const std::vector<LoadSample>& samples) {
  ASSIGN_OR_RETURN(const Activity activity, load_activity(client, drain, samples));
  Page page(fmt::format("Drain {}", drain.id()), "Started " + format_time(drain.start_time_ns()),
            wire::get_enum_name(drain.state()), drain.state() == v1::DRAIN_STATE_COMPLETED);
  std::vector<std::vector<std::string>> rows;
  for (const v1::DrainHost& host : drain.hosts()) {
    if (!host.is_safe_to_reboot()) {
      rows.push_back(
          {host.name(), std::to_string(host.remaining_vm_count()), client::format_first_blocker(host)});
    }
  }
  page.add_figure("Hosts safe to reboot",
                  fmt::format("{} of {}", drain.hosts_size() - rows.size(), drain.hosts_size()));
  page.add_figure("Drain time", format_duration(Duration(drain.elapsed_ns())));
  page.add_figure("Dirty at the start", format_size(drain.dirty_bytes_at_start()));
  page.add_table("Hosts that are not safe to reboot", {"Host", "VMs", "First blocker"}, rows);
  add_activity(activity, page);
  return page;
}

Result<Page> make_operation_page(const client::ApiClient& client, const v1::Rollout& rollout,
                                 const std::vector<LoadSample>& samples) {
  std::vector<Span> spans;
  std::vector<std::vector<std::string>> rows;
  for (const v1::RolloutHost& host : rollout.hosts()) {
    add_host_spans(rollout.start_time_ns(), host, spans);
    if (host.state() != v1::ROLLOUT_HOST_STATE_DONE) {
      rows.push_back({host.name(), wire::get_enum_name(host.state()), host.reason()});
    }
  }
  ASSIGN_OR_RETURN(const Activity activity, load_activity(client, rollout, samples));
  Page page(
      rollout.name(),
      fmt::format("Started {} with the command: {}", format_time(rollout.start_time_ns()), rollout.command()),
      rollout::get_state_name(rollout), rollout::is_completed(rollout));
  page.add_figure("Hosts done",
                  fmt::format("{} of {}", rollout.hosts_size() - rows.size(), rollout.hosts_size()));
  page.add_figure(
      "Duration",
      format_quantity(get_offset_seconds(rollout.start_time_ns(), rollout.end_time_ns()), Unit::kSeconds));
  page.add_figure("Wave size", std::to_string(rollout.wave_size()));
  page.add_table("Hosts that are not done", {"Host", "State", "Reason"}, rows);
  page.add_section("Host timeline", "The latest attempt of each host.",
                   draw_timeline(std::move(spans), activity.range));
  add_activity(activity, page);
  return page;
}

}  // namespace handoff::report
