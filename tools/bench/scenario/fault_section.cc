#include "base/common/names.h"
#include "base/common/units.h"
#include "tools/bench/scenario/sections.h"

namespace handoff::bench {
namespace {

using cluster::NodeRole;
using Kind = NodeSelector::Kind;

// Returns an empty list if `text` is invalid.
std::vector<NodeSelector> parse_selector(const std::string& text, const Fleet& fleet) {
  if (text == "source" || text == "destination") {
    return {{text == "source" ? Kind::kSource : Kind::kDestination, NodeRole::kHost}};
  }
  std::vector<NodeSelector> selectors;
  for (const NodeRole role : cluster::kNodeRoles) {
    const std::vector<std::string> names = fleet.list_node_names(role);
    for (size_t index = 0; fleet.zone_count > 0 && index < names.size(); ++index) {
      if (text == cluster::get_zone_name(index, fleet.zone_count)) {
        selectors.push_back({Kind::kNamed, role, names[index]});
      }
    }
    if (text == get_role_name(role)) {
      selectors.push_back({Kind::kOneOfRole, role});
    } else if (text == "*" || text == fmt::format("{}-*", get_role_name(role))) {
      selectors.push_back({Kind::kAllOfRole, role});
    } else if (text == "zone" && fleet.zone_count > 0) {
      selectors.push_back({Kind::kLeaderZone, role});
    } else if (std::ranges::count(names, text) > 0) {
      selectors.push_back({Kind::kNamed, role, text});
    }
  }
  return selectors;
}

// The value is a string or a list of strings.
std::vector<NodeSelector> parse_selectors(const config::Table& table, std::string_view key,
                                          std::optional<std::string> default_text, const Fleet& fleet) {
  const bool is_list = table.contains(key) && !table.is_string(key);
  std::vector<NodeSelector> selectors;
  for (const std::string& text :
       is_list ? table.get_strings(key) : std::vector{table.get_string(key, default_text)}) {
    const std::vector<NodeSelector> parsed = parse_selector(text, fleet);
    if (parsed.empty()) {
      table.reject_key(
          key, fmt::format("{} is not a node of the fleet, a zone, a role, ROLE-*, *, source or destination",
                           quote_text(text)));
    } else if ((parsed[0].kind == Kind::kSource || parsed[0].kind == Kind::kDestination) &&
               !table.contains("phase")) {
      table.reject_key(key, fmt::format("{} requires the key phase", text));
    }
    selectors.insert(selectors.end(), parsed.begin(), parsed.end());
  }
  if (selectors.empty()) {
    table.reject_key(key, "selects no node");
  }
  return selectors;
}

PhaseTrigger parse_trigger(const config::Table& table, Scenario& scenario) {
  PhaseTrigger trigger{
      .phase = table.get_enum<wire::MigrationPhase>("phase", {{"prepare", wire::MIGRATION_PHASE_PREPARE},
                                                              {"converge", wire::MIGRATION_PHASE_CONVERGE},
                                                              {"admit", wire::MIGRATION_PHASE_ADMIT},
                                                              {"release", wire::MIGRATION_PHASE_RELEASE},
                                                              {"acquire", wire::MIGRATION_PHASE_ACQUIRE},
                                                              {"commit", wire::MIGRATION_PHASE_COMMIT}}),
      .hold_duration = table.get_duration("hold", 1s, {100ms, 1min})};
  if (!table.contains("move")) {
    return trigger;
  }
  const std::string name = table.get_string("move");
  trigger.move_index = find_index_by_name(scenario.moves, name);
  if (!trigger.move_index) {
    table.reject_key("move", fmt::format("no [[move]] is named {}", quote_text(name)));
    return trigger;
  }
  wire::MigrationOptions& options = *scenario.moves[*trigger.move_index].request.mutable_options();
  if (options.hold_duration_ns() > 0 && (options.hold_phase() != trigger.phase ||
                                         Duration(options.hold_duration_ns()) != trigger.hold_duration)) {
    table.reject_key("phase", fmt::format("all faults of move {} must have the same phase and hold", name));
  }
  options.set_hold_phase(trigger.phase);
  options.set_hold_duration_ns(trigger.hold_duration.count());
  return trigger;
}

bool have_role(const std::vector<NodeSelector>& selectors, NodeRole role) {
  return std::ranges::count(selectors, role, &NodeSelector::role) == std::ssize(selectors);
}

void parse_network_keys(const config::Table& table, const Fleet& fleet, Fault& fault) {
  if (fault.kind == FaultKind::kPowerLoss) {
    fault.peers = parse_selector("*", fleet);
    return;
  }
  const bool is_delayed = fault.kind == FaultKind::kDelayedDelivery;
  fault.peers = parse_selectors(table, "peers", "*", fleet);
  fault.direction = table.get_enum<Direction>(
      "direction",
      {{"both", Direction::kBoth}, {"outbound", Direction::kOutbound}, {"inbound", Direction::kInbound}},
      is_delayed ? Direction::kOutbound : Direction::kBoth);
  if (fault.kind == FaultKind::kSlow) {
    fault.bandwidth = table.get_bandwidth("bandwidth", 0);
    fault.latency = table.get_duration("latency", fault.bandwidth == 0 ? 50ms : 0ms, {0s, 1min});
  }
  fault.should_restart_peers = is_delayed && table.get_bool("restart_peers", false);
  if (fault.should_restart_peers && (fleet.use_tls || !have_role(fault.peers, NodeRole::kStorage))) {
    table.reject_key(
        "restart_peers",
        "requires storage servers as peers, and fleet.tls = false, because TLS records cannot be replayed");
  }
}

Duration parse_clock_offset(const config::Table& table) {
  const std::string text = table.get_string("offset");
  const bool has_sign = text.starts_with('-') || text.starts_with('+');
  const Result<Duration> magnitude = config::check_range<Duration>(
      parse_duration(text.substr(has_sign ? 1 : 0)), {.min = 1ms}, format_duration);
  if (!magnitude) {
    table.reject_key("offset", magnitude.error().message);
    return 0s;
  }
  return text.starts_with('-') ? -*magnitude : *magnitude;
}

}  // namespace

Fault parse_fault(const config::Table& table, Scenario& scenario) {
  Fault fault{.kind = table.get_enum<FaultKind>("kind", {kFaultKinds.begin(), kFaultKinds.end()}),
              .timing = parse_timing(table)};
  if (table.contains("phase")) {
    fault.trigger = parse_trigger(table, scenario);
  }
  if (fault.kind == FaultKind::kCancel) {
    return fault;
  }
  fault.targets = parse_selectors(table, "target", config::kRequired, scenario.fleet);
  if (fault.kind == FaultKind::kDaemonCrash) {
    if (!have_role(fault.targets, NodeRole::kHost)) {
      table.reject_key("target", "only a host has a daemon that is restarted without its machine");
    }
    return fault;
  }
  fault.should_restart = !fault.kills_targets() || table.get_bool("restart", true);
  if (fault.should_restart) {
    fault.duration = table.get_duration("duration", 5s, kDurationRange);
    fault.waits_for_takeover = table.get_bool("wait_for_takeover", false);
  }
  if (fault.waits_for_takeover &&
      std::ranges::count(fault.targets, NodeRole::kHost, &NodeSelector::role) == 0) {
    table.reject_key("wait_for_takeover", "requires that a target is a host");
  }
  if (fault.kind == FaultKind::kWipe &&
      std::ranges::count(fault.targets, NodeRole::kEtcd, &NodeSelector::role) > 0) {
    table.reject_key("target", "an etcd member cannot rejoin with an empty data directory");
  }
  if (fault.affects_network()) {
    parse_network_keys(table, scenario.fleet, fault);
  }
  if (fault.kind == FaultKind::kClockStep) {
    fault.clock_offset = parse_clock_offset(table);
    if (std::ranges::count(fault.targets, NodeRole::kEtcd, &NodeSelector::role) > 0) {
      table.reject_key("target", "etcd does not read its clock through libc, so its clock cannot be stepped");
    }
  }
  return fault;
}

}  // namespace handoff::bench
