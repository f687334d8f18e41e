#pragma once

#include "api/recovery.pb.h"
#include "controller/storage/image_manager.h"
#include "controller/storage/storage_repair.h"
#include "replication/repair/forced_recovery.h"

namespace handoff::controller {

enum class RecoveryTrigger {
  kCommand,
  // The recovery is blocked unless only a member that was declared lost is absent, and no loss is detected.
  // That member stays until the repair replaces it, so that the log does not wait for a copy.
  kDeclaredLoss,
};

enum class RecoveryCondition {
  kNoQuorum,
  // For a log whose contents are unusable, although it may have a quorum.
  kAlways,
};

// Plans and performs the recovery of one log that has lost its quorum.
class LogRecovery {
 public:
  LogRecovery(const TermContext& context, LogManager& logs, StorageRepair& repair, ImageManager& images,
              LogId log_id, RecoveryTrigger trigger = RecoveryTrigger::kCommand)
      : context_(context),
        logs_(logs),
        repair_(repair),
        images_(images),
        log_id_(log_id),
        trigger_(trigger) {}

  // Asks the members and changes no replica. Returns false if the log was deleted, or does not meet
  // `condition`.
  Task<bool> plan_recovery(RecoveryCondition condition = RecoveryCondition::kNoQuorum);
  // Precondition: the report's state is PLANNED.
  Task<> run_recovery();

  const v1::LogRecovery& get_report() const { return report_; }

 private:
  bool needs_recovery(const repair::Survey& survey) const;
  void block_recovery(const Error& cause);
  // Adds the learners that have data and can replace an absent member, or all of them if no member has a
  // replica, and any other nonmember, such as a former member, that is ahead of those and of the members.
  Task<> add_learners(repair::Survey& survey) const;
  Result<> check_absent_members(const Log& log, const repair::Survey& survey) const;
  Result<> check_no_loss_is_detected(const Log& log, const repair::Survey& survey) const;
  Result<> select_members(const Log& log, const repair::Survey& survey);
  Result<> assess_layer_loss(const Log& log, const repair::ReplicaReply* source);
  void truncate_layer(const stored::Log& log);
  Result<> assess_loss(const Log& log, const repair::ReplicaReply* source);
  Task<Result<>> assess_image_damage(const repair::Survey& survey);
  // Returns the highest epoch of a record on the data logs of the group whose ownership log this is, or 0.
  Task<Epoch> find_last_data_epoch(GroupId group_id);
  Task<> sync_records() const;
  Task<Result<>> force_recovery();
  Task<Result<>> store_membership(wire::Membership membership);

  const TermContext& context_;
  LogManager& logs_;
  StorageRepair& repair_;
  ImageManager& images_;
  LogId log_id_;
  RecoveryTrigger trigger_;
  // The image whose interrupted import the log belongs to, or empty.
  std::string interrupted_image_;
  wire::LogLayout layout_;
  repair::ForcedRecovery recovery_;
  // For kDeclaredLoss: the members that may return with more.
  std::vector<ServerId> absent_ids_;
  v1::LogRecovery report_;
};

}  // namespace handoff::controller
