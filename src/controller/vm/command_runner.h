#pragma once

#include <deque>

#include "controller/context/context.h"
#include "controller/history/caller.h"

namespace handoff::controller {

// The parts of a group that a command can claim. A host's name stands for its incoming export.
inline constexpr char kOwnershipScope[] = "the ownership";
inline constexpr char kPowerButtonScope[] = "the power button";
inline constexpr char kExistenceScope[] = "the existence";
// Of a detachment that cancels a transfer. The owner that the transfer leaves decides its final scope.
inline constexpr char kTransferScope[] = "the transfer";
// Of the changes to one disk of an adopted domain.
inline std::string format_disk_scope(const std::string& disk_name) { return "the disk " + disk_name; }

// The result of an attempt whose command may take effect. `cause` says what it waits for.
inline Failure make_pending_error(const Error& cause) {
  return Failure(Error{ErrorCode::kPending, cause.message});
}

struct CommandRequest {
  // Has the method, the name, the request, and an ID or 0.
  stored::Command record;
  Caller caller;
  // For the audit event, if the method has one.
  std::string request_text;
};

class CommandRunner;

// A handler's view of its command, for one attempt.
class CommandAttempt {
 public:
  using ScopePredicate = std::function<bool(const std::string& scope)>;

  CommandAttempt(CommandRunner& runner, Command& command)
      : runner_(runner), command_(command), is_continuation_(command.record.has_claim()) {}

  const stored::Command& get_record() const { return command_.record; }
  // Whether an earlier attempt has claimed a group, and may thus have changed it.
  bool is_continuation() const { return is_continuation_; }
  const stored::CommandClaim& get_claim() const { return command_.record.claim(); }

  // Must precede the command's first change, or be in its batch. The other pending commands whose scope
  // satisfies is_overridden make no more attempts, and end when this one succeeds. So it must not succeed
  // while one of their requests can take effect.
  void claim_group(const Group& group, const std::string& scope, const ScopePredicate& is_overridden = {});
  void claim_migration(const Group& group, MigrationId migration_id);
  // Claims kTransferScope, which a later claim_group replaces. The attempt continues as a continuation.
  void claim_transfer(const Group& group);
  // Sets CommandClaim.volume_id. That excludes no other command.
  void claim_volume(VolumeId volume_id);
  // Stores Command.admission_epoch, unless an earlier attempt has.
  void record_admission(const Group& group);
  // For the batch that undoes the command's changes before its rejection: a new leader starts it anew.
  void record_rollback();
  // Fails with kPending if a later command has overridden this one, as during its wait for a lock.
  Result<> check_not_overridden() const;
  // Fails, naming it, if another pending command has claimed a scope that satisfies is_conflicting, or
  // without that any part of the group.
  Result<> check_unclaimed(const Group& group, const ScopePredicate& is_conflicting = {}) const;
  Result<> check_scope_is_unclaimed(const Group& group, const std::string& scope) const {
    return check_unclaimed(group, [&](const std::string& other) { return other == scope; });
  }

  // For an error before this attempt's first change: it is a rejection only if no attempt has made one.
  template <typename T>
  Result<T> reject_unless_continuation(Result<T> result) const {
    return result || !is_continuation_ ? std::move(result) : make_pending_error(result.error());
  }

 private:
  CommandRunner& runner_;
  Command& command_;
  bool is_continuation_;
};

// Stores each command, and repeats its handler until it has an outcome, also after a failover.
class CommandRunner {
 public:
  // Returns the serialized response. kPending asks for another attempt, and any other error is a rejection.
  using Handler = std::function<Task<Result<std::string>>(CommandAttempt&)>;

  explicit CommandRunner(const TermContext& context);

  // Returns an ID that no command has used. It stores nothing.
  uint64_t issue_id();
  // Continues the commands that an earlier leader left pending, in their order.
  void resume_commands(const std::function<Handler(const std::string& method)>& find_handler);

  // Starts the command unless its ID is known. Returns the durable outcome, or kPending once the command is
  // waiting for the end of a fault.
  Task<Result<std::string>> run_command(CommandRequest request, Handler handler);
  // Likewise, for a command whose only attempt needs its client, and thus runs in the caller's task.
  Task<Result<std::string>> run_stream(CommandRequest request, Task<Result<std::string>> attempt);
  // Returns the durable state at `deadline`, or earlier with an outcome. It rejects an ID that has no
  // command.
  Task<Result<v1::Command>> wait_for_command(uint64_t id, TimePoint deadline);
  // Like CommandAttempt::check_unclaimed. The claim of `ignored` does not count.
  Result<> check_unclaimed(const Group& group, const CommandAttempt::ScopePredicate& is_conflicting = {},
                           const Command* ignored = nullptr) const;

  // Whether a pending command has claimed a part of the group.
  bool is_claimed(GroupId group_id) const { return !list_claimants(group_id).empty(); }

 private:
  friend class CommandAttempt;

  struct ActiveCommand {
    // Unlike the record, it has the whole response or message.
    Future<Result<std::string>> outcome;
    TaskScope task;
  };

  Result<bool> add_command(CommandRequest& request);
  Task<Result<std::string>> wait_for_answer(uint64_t id);
  void save_new_command(Command& command, const CommandRequest& request);
  // `request` is absent for a command that an earlier leader has stored.
  void start_task(Command& command, Handler handler, std::optional<CommandRequest> request);
  Task<> run_attempts(Command& command, Handler handler, std::optional<CommandRequest> request);
  void finish_command(Command& command, v1::CommandState state, Result<std::string> outcome);
  void end_overrides(const Command& command, const Result<std::string>& outcome);
  void limit_outcome_count(uint64_t finished_id);
  std::vector<Command*> list_claimants(GroupId group_id) const;
  Result<> check_id_is_in_range(uint64_t id) const;
  Task<Result<>> wait_until_durable();

  const TermContext& context_;
  Inventory& inventory_;
  uint64_t last_id_ = 0;
  bool has_issued_id_ = false;
  // In the order of their ends.
  std::deque<uint64_t> finished_ids_;
  // The group ID and the command ID of each pending command that has a claim.
  std::set<std::pair<GroupId, uint64_t>> claims_;
  std::map<uint64_t, ActiveCommand> active_commands_;
};

}  // namespace handoff::controller
