#pragma once

#include <compare>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/common/result.h"

namespace handoff::sim {

// What a name means: nothing, or the object of one creation.
struct NameState {
  // Unique to the creation. 0 if the name is unused.
  uint64_t version = 0;
  // A VM should run, or a host is cordoned.
  bool is_enabled = false;

  auto operator<=>(const NameState&) const = default;
};

struct NameCommand {
  enum class Kind { kCreate, kDelete, kEnable, kDisable };

  // Returns nullopt if the controller must reject the command in `state`.
  std::optional<NameState> apply(NameState state) const;

  Kind kind = Kind::kCreate;
  // kCreate only.
  NameState created{};
};

// Judges the commands and queries of one name, which one client sends in sequence. A successful command has
// taken effect, and a rejected one never does. A pending one may, until a later command succeeds.
// Only a deletion outlasts a later stop.
class CommandOracle {
 public:
  CommandOracle(std::string subject, NameState state) : subject_(std::move(subject)), states_{state} {}

  static bool is_pending(const Error& error);
  void record_command(const NameCommand& command, const Result<>& result);
  void record_query(NameState observed);

  // The states that the name may have, now or after a pending command.
  const std::set<NameState>& get_states() const { return states_; }
  const Result<>& get_verdict() const { return verdict_; }

 private:
  void add_pending_effects();
  void report_violation(const std::string& description);

  std::string subject_;
  std::set<NameState> states_;
  std::vector<NameCommand> pending_commands_;
  Result<> verdict_;
};

}  // namespace handoff::sim
