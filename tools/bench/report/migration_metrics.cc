#include "protocol/enum_names.h"
#include "tools/bench/report/sections.h"

namespace handoff::bench {
namespace {

constexpr std::array kPhases{wire::MIGRATION_PHASE_PREPARE, wire::MIGRATION_PHASE_CONVERGE,
                             wire::MIGRATION_PHASE_ADMIT,   wire::MIGRATION_PHASE_RELEASE,
                             wire::MIGRATION_PHASE_ACQUIRE, wire::MIGRATION_PHASE_COMMIT};

// Returns 0 if the migration did not reach the phase.
Duration get_phase_duration(const wire::MigrationStatus& status, wire::MigrationPhase phase) {
  return Duration(phase < status.phase_durations_ns_size() ? status.phase_durations_ns(phase) : 0);
}

// By their names without the unit.
std::vector<std::pair<std::string, const google::protobuf::FieldDescriptor*>> list_pause_parts() {
  std::vector<std::pair<std::string, const google::protobuf::FieldDescriptor*>> parts;
  for (int index = 0; index < wire::PauseBreakdown::descriptor()->field_count(); ++index) {
    const auto* field = wire::PauseBreakdown::descriptor()->field(index);
    parts.emplace_back(field->name().substr(0, field->name().rfind('_')), field);
  }
  return parts;
}

Duration get_pause_part(const wire::MigrationStatus& status, const google::protobuf::FieldDescriptor* field) {
  return Duration(wire::PauseBreakdown::GetReflection()->GetUInt64(status.pause_breakdown(), field));
}

// Omits durations of 0.
Json summarize_statuses(const RunRecord& record,
                        const std::function<Duration(const wire::MigrationStatus&)>& get_duration) {
  std::vector<Duration> durations;
  for (const auto& [id, migration] : record.migrations()) {
    durations.push_back(get_duration(migration.status()));
  }
  std::erase(durations, 0s);
  return summarize_durations(std::move(durations));
}

Json describe_migration(const RunRecord& record, const v1::Migration& migration) {
  const wire::MigrationStatus& status = migration.status();
  const auto format_ms = [](Duration duration) {
    return make_metric(duration > 0s, to_milliseconds(duration));
  };
  Json phases;
  for (const wire::MigrationPhase phase : kPhases) {
    phases[wire::get_enum_name(phase)] = format_ms(get_phase_duration(status, phase));
  }
  Json pause_parts;
  for (const auto& [name, field] : list_pause_parts()) {
    pause_parts[name] =
        make_metric(status.has_pause_breakdown(), to_milliseconds(get_pause_part(status, field)));
  }
  return {{"id", migration.id()},
          {"vm", migration.vm()},
          {"source_host", migration.source_host()},
          {"destination_host", migration.destination_host()},
          {"drain_id", make_metric(migration.drain_id() != 0, migration.drain_id())},
          {"attempt", migration.attempt()},
          {"start_seconds", get_scenario_time(record, migration.start_time_ns())},
          {"end_seconds", get_scenario_time(record, migration.end_time_ns())},
          {"outcome", wire::get_enum_name(status.outcome())},
          {"reason", status.reason()},
          {"dirty_bytes_at_start", status.dirty_bytes_at_start()},
          {"memory_sent_bytes", status.memory().sent_bytes()},
          {"memory_dirty_bytes_per_second", status.memory().dirty_bytes_per_second()},
          {"throttle_percentage", status.memory().throttle_percentage()},
          {"brownout", client::encode_message(status.brownout())},
          {"host_pause_ms", format_ms(Duration(status.pause_ns()))},
          {"phase_ms", std::move(phases)},
          {"pause_breakdown_ms", std::move(pause_parts)}};
}

}  // namespace

void add_migration_metrics(const RunRecord& record, Json& result) {
  std::array<uint64_t, wire::MigrationOutcome_ARRAYSIZE> outcome_counts{};
  uint64_t first_attempt_count = 0;
  uint32_t max_attempt = 0;
  Json list = Json::array();
  for (const auto& [id, migration] : std::map(record.migrations().begin(), record.migrations().end())) {
    ++outcome_counts.at(migration.status().outcome());
    first_attempt_count += migration.attempt() == 1 ? 1 : 0;
    max_attempt = std::max(max_attempt, migration.attempt());
    list.push_back(describe_migration(record, migration));
  }
  for (int outcome = wire::MIGRATION_OUTCOME_COMPLETED; outcome <= wire::MigrationOutcome_MAX; ++outcome) {
    result["migrations"][wire::get_enum_name(static_cast<wire::MigrationOutcome>(outcome))] =
        outcome_counts[outcome];
  }
  const double hours =
      get_seconds({record.moves_start_time_ns(), record.moves_end_time_ns()}) / to_seconds(1h);
  result["migrations_per_hour"] = divide_metrics(outcome_counts[wire::MIGRATION_OUTCOME_COMPLETED], hours);
  result["attempts_per_vm"] = {{"mean", divide_metrics(list.size(), first_attempt_count)},
                               {"max", make_metric(!list.empty(), max_attempt)}};
  result["host_pause_ms"] =
      summarize_statuses(record, [](const auto& status) { return Duration(status.pause_ns()); });
  result["cpu_throttle_ms"] = summarize_statuses(
      record, [](const auto& status) { return Duration(status.brownout().cpu_throttle_ns()); });
  result["write_throttle_ms"] = summarize_statuses(
      record, [](const auto& status) { return Duration(status.brownout().write_throttle_ns()); });
  for (const wire::MigrationPhase phase : kPhases) {
    result["phase_ms"][wire::get_enum_name(phase)] =
        summarize_statuses(record, [&](const auto& status) { return get_phase_duration(status, phase); });
  }
  for (const auto& [name, field] : list_pause_parts()) {
    std::vector<Duration> durations;
    for (const auto& [id, migration] : record.migrations()) {
      if (migration.status().has_pause_breakdown()) {
        durations.push_back(get_pause_part(migration.status(), field));
      }
    }
    result["pause_breakdown_ms"][name] = summarize_durations(std::move(durations));
  }
  result["migration_list"] = std::move(list);
}

}  // namespace handoff::bench
