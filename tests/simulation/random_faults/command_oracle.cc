#include "tests/simulation/random_faults/command_oracle.h"

#include <algorithm>

#include "base/common/log.h"

namespace handoff::sim {
namespace {

using Kind = NameCommand::Kind;

std::string format_state(NameState state) {
  return fmt::format("{{version={} is_enabled={}}}", state.version, state.is_enabled);
}

}  // namespace

std::optional<NameState> NameCommand::apply(NameState state) const {
  if ((kind == Kind::kCreate) != (state.version == 0)) {
    return std::nullopt;
  }
  if (kind == Kind::kCreate || kind == Kind::kDelete) {
    return created;
  }
  return NameState{state.version, kind == Kind::kEnable};
}

bool CommandOracle::is_pending(const Error& error) {
  return error.code == ErrorCode::kPending || is_transient(error);
}

void CommandOracle::record_command(const NameCommand& command, const Result<>& result) {
  if (result) {
    std::set<NameState> next_states;
    for (const NameState state : states_) {
      if (const std::optional<NameState> next_state = command.apply(state)) {
        next_states.insert(*next_state);
      }
    }
    if (next_states.empty()) {
      return report_violation(command.kind == Kind::kCreate ? "a creation succeeded under a used name"
                                                            : "a command succeeded on an unused name");
    }
    states_ = std::move(next_states);
    std::erase_if(pending_commands_, [&](const NameCommand& pending) {
      return pending.kind != Kind::kDelete || command.kind != Kind::kDisable;
    });
    add_pending_effects();
  } else if (is_pending(result.error())) {
    pending_commands_.push_back(command);
    // The deletion of a VM stops it first.
    if (command.kind == Kind::kDelete) {
      pending_commands_.push_back({Kind::kDisable});
    }
    add_pending_effects();
  } else if (result.error().code ==
                 (command.kind == Kind::kCreate ? ErrorCode::kAlreadyExists : ErrorCode::kNotFound) &&
             std::ranges::all_of(states_,
                                 [&](NameState state) { return command.apply(state).has_value(); })) {
    report_violation("a command was wrongly rejected: " + result.error().message);
  }
}

void CommandOracle::record_query(NameState observed) {
  if (!states_.contains(observed)) {
    report_violation("a query returned " + format_state(observed));
  }
}

void CommandOracle::add_pending_effects() {
  for (size_t state_count = 0; std::exchange(state_count, states_.size()) != states_.size();) {
    for (const NameState state : std::set(states_)) {
      for (const NameCommand& command : pending_commands_) {
        states_.insert(command.apply(state).value_or(state));
      }
    }
  }
}

void CommandOracle::report_violation(const std::string& description) {
  if (verdict_) {
    std::string expected;
    for (const NameState state : states_) {
      expected += " " + format_state(state);
    }
    verdict_ = make_error(ErrorCode::kCorruption, "violation: {}: {}, but the commands so far allow only{}",
                          subject_, description, expected);
    log_error("{}", verdict_.error().message);
  }
}

}  // namespace handoff::sim
