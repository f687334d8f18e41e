#include "controller/storage/automatic_recovery.h"

#include <fmt/ranges.h>

#include "controller/state/layer_chain.h"
#include "controller/state/layouts.h"
#include "controller/storage/log_recovery.h"
#include "controller/storage/quorum_evidence.h"
#include "protocol/witnesses.h"

namespace handoff::controller {
namespace {

constexpr size_t kMaxConcurrentRecoveryCount = 64;
constexpr Duration kMaxProbeInterval = 3s;
// By then a running owner has confirmed a rebooted member, and the hosts' witnesses have reached it.
constexpr Duration kEvidenceDelay = wire::kWitnessSaveInterval + 2 * wire::kReportInterval;
constexpr Duration kRecoveryWarningDuration = 1h;
constexpr size_t kMaxListedSubjectCount = 10;

// An image that waits has no write that a client saw acknowledged, or else its recovery is blocked.
bool may_recover_without(const StorageServer& absent, const stored::Log& log) {
  return log.has_image() ? is_declared_lost(absent, log) : is_loss_accepted(absent, log);
}

std::string describe_subject(const Inventory& inventory, const stored::Log& log) {
  if (const Disk* const disk = find_owning_disk(inventory, log)) {
    return "disk " + disk->record.name();
  }
  if (const auto group = inventory.find_group(GroupId(log.group_id()))) {
    return fmt::format("{} {}", (*group)->get_kind(), (*group)->get_name());
  }
  if (log.has_layer_id()) {
    return describe_reader(inventory, LayerId(log.layer_id()));
  }
  return log.has_image() ? "image " + log.image() : "disk " + log.disk();
}

std::string format_subjects(const std::set<std::string>& subjects) {
  const size_t listed_count = std::min(subjects.size(), kMaxListedSubjectCount);
  return fmt::format(
      "{}{}", fmt::join(subjects.begin(), std::next(subjects.begin(), listed_count), ", "),
      listed_count < subjects.size() ? fmt::format(" and {} more", subjects.size() - listed_count) : "");
}

}  // namespace

AutomaticRecovery::AutomaticRecovery(const TermContext& context, LogManager& logs, StorageRepair& repair,
                                     ImageManager& images)
    : context_(context),
      inventory_(context.inventory),
      logs_(logs),
      repair_(repair),
      images_(images),
      queue_("automatic recovery", kMaxConcurrentRecoveryCount, kMaxProbeInterval,
             std::bind_front(&AutomaticRecovery::end_wait, this)) {}

Task<bool> AutomaticRecovery::check_wait(LogId log_id) {
  const bool is_waiting = co_await update_wait(log_id);
  if (is_waiting && !queue_.contains(log_id)) {
    queue_.enqueue(log_id);
  }
  co_return is_waiting;
}

// The server's own declaration ends when it reports no offline shard, which its reset causes at once.
bool AutomaticRecovery::declare_replicas_lost(const StorageServer& server, bool accepts_data_loss) {
  bool has_declared = false;
  // An edit of a log reinserts its ID into server.log_ids.
  for (const LogId log_id : std::set(server.log_ids)) {
    const auto wait = waits_.find(log_id);
    if (server.state != v1::NODE_STATE_DOWN &&
        (!is_shard_online(server, log_id) ||
         (wait != waits_.end() && wait->second.absent_server_id == server.get_id()))) {
      const auto record = inventory_.edit_record(inventory_.logs.at(log_id));
      record->set_lost_member_id(server.get_id());
      record->set_is_loss_accepted(accepts_data_loss);
      has_declared = true;
    }
  }
  for (auto& [server_id, other] : inventory_.servers) {
    if (other.get_name() == server.get_name() && other.record.is_superseded() && !other.log_ids.empty()) {
      const auto record = inventory_.edit_record(other);
      record->set_is_declared_lost(true);
      record->set_is_loss_accepted(accepts_data_loss);
      has_declared = true;
    }
  }
  queue_.retry_all();
  return has_declared;
}

std::string AutomaticRecovery::describe_waits(const std::string& server_name) const {
  uint64_t log_count = 0;
  std::set<std::string> subjects;
  for (const auto& [log_id, wait] : waits_) {
    const auto log = logs_.find_live_log(log_id);
    const StorageServer& absent = inventory_.servers.at(wait.absent_server_id);
    if (log && absent.get_name() == server_name && !may_recover_without(absent, (*log)->record)) {
      ++log_count;
      subjects.insert(describe_subject(inventory_, (*log)->record));
    }
  }
  if (log_count == 0) {
    return "";
  }
  return fmt::format(
      "{0} logs wait for their replicas on {1}, which may have the only copy of flushed writes, because "
      "another member has rebooted or is virtual: {2}; if that data will not return, run 'handoff storage "
      "declare-lost {1} --accept-data-loss'",
      log_count, server_name, format_subjects(subjects));
}

std::vector<std::string> AutomaticRecovery::list_warnings() const {
  std::set<std::string> absent_names;
  uint64_t blocked_count = 0;
  std::string_view first_blocking_reason;
  for (const auto& [log_id, wait] : waits_) {
    const auto log = logs_.find_live_log(log_id);
    if (!log || get_time() < wait.start_time + kEvidenceDelay) {
      continue;
    }
    const StorageServer& absent = inventory_.servers.at(wait.absent_server_id);
    if (!may_recover_without(absent, (*log)->record)) {
      absent_names.insert(absent.get_name());
    } else if (!wait.blocking_reason.empty() && blocked_count++ == 0) {
      first_blocking_reason = wait.blocking_reason;
    }
  }
  std::vector<std::string> warnings;
  warnings.reserve(absent_names.size());
  for (const std::string& name : absent_names) {
    warnings.push_back(describe_waits(name));
  }
  if (blocked_count > 0) {
    warnings.push_back(
        fmt::format("{} logs may have lost writes, and wait for 'handoff storage recover'; for example, {}",
                    blocked_count, first_blocking_reason));
  }
  for (const auto& [server_id, recoveries] : recoveries_) {
    if (get_time() < recoveries.end_time + kRecoveryWarningDuration) {
      warnings.push_back(fmt::format(
          "{} logs were recovered without {}, and lack any writes that only it had: {}", recoveries.log_count,
          inventory_.servers.at(server_id).get_name(), format_subjects(recoveries.subjects)));
    }
  }
  return warnings;
}

Task<bool> AutomaticRecovery::update_wait(LogId log_id) {
  // The catalog has its own recovery.
  if (const auto log = logs_.find_live_log(log_id); !log || (*log)->record.is_catalog()) {
    waits_.erase(log_id);
    co_return false;
  }
  const wire::LogLayout current_layout = build_log_layout(inventory_, log_id);
  wire::LogLayout layout = current_layout;
  // Every quorum of a joint membership includes a majority of the old members.
  layout.mutable_membership()->clear_next_members();
  const auto survey =
      co_await repair::survey_replicas(context_.clients, layout, list_offline_ids(inventory_, layout));
  Wait wait{.start_time = get_time()};
  bool has_unconfirmed_vote = false;
  for (const repair::ReplicaReply& reply : survey.value_or(repair::Survey()).replies) {
    if (reply.is_ok()) {
      wait.start_ids.emplace_back(reply.response->stamp().start_id());
      has_unconfirmed_vote |= reply.get_contribution() < wire::Contribution::kVirtualVote;
    } else {
      wait.absent_server_id = ServerId(reply.server.server_id());
    }
  }
  bool is_waiting = survey && survey->has_quorum(layout.membership()) &&
                    !repair::has_trusted_quorum(layout, survey->replies);
  // Virtual votes suffice while an owner runs, unless a failed takeover has fenced one of them.
  if (is_waiting && !has_unconfirmed_vote) {
    co_await inventory_.sync();
    const wire::QuorumEvidence evidence = co_await read_quorum_evidence(context_, current_layout);
    is_waiting = evidence.end_source != wire::KnownEnd::kFromOwner ||
                 repair::get_max_promised_epoch(survey->replies) > evidence.max_promised_epoch;
  }
  if (!is_waiting) {
    if (waits_.erase(log_id) > 0) {
      repair_.request_repair(log_id);
    }
    co_return false;
  }
  Wait& known = waits_[log_id];
  if (known.absent_server_id != wait.absent_server_id || known.start_ids != wait.start_ids) {
    known = std::move(wait);
  }
  co_return true;
}

Task<Result<>> AutomaticRecovery::end_wait(LogId log_id) {
  if (!co_await update_wait(log_id)) {
    co_return {};
  }
  const Wait wait = waits_.at(log_id);
  const StorageServer& absent = inventory_.servers.at(wait.absent_server_id);
  CO_ASSIGN_OR_RETURN(const Log* const log, logs_.find_live_log(log_id));
  if (!may_recover_without(absent, log->record) || get_time() < wait.start_time + kEvidenceDelay) {
    co_return make_error(ErrorCode::kUnavailable, "the log waits for its replica on {}", absent.get_name());
  }
  LogRecovery recovery(context_, logs_, repair_, images_, log_id, RecoveryTrigger::kDeclaredLoss);
  if (!co_await recovery.plan_recovery()) {
    repair_.request_repair(log_id);
    co_return make_error(ErrorCode::kUnavailable, "a repair can restore the log's quorum");
  }
  if (recovery.get_report().state() == v1::RECOVERY_STATE_PLANNED) {
    co_await recovery.run_recovery();
  }
  const v1::LogRecovery& report = recovery.get_report();
  if (report.state() == v1::RECOVERY_STATE_RECOVERED) {
    waits_.erase(log_id);
    // The log of an interrupted import is deleted instead.
    if (const auto recovered = logs_.find_live_log(log_id)) {
      Recoveries& recoveries = recoveries_[absent.get_id()];
      ++recoveries.log_count;
      recoveries.subjects.insert(describe_subject(inventory_, (*recovered)->record));
      recoveries.end_time = get_time();
    }
    co_return {};
  }
  if (const auto entry = waits_.find(log_id);
      entry != waits_.end() && report.state() == v1::RECOVERY_STATE_BLOCKED) {
    entry->second.blocking_reason = fmt::format("{}: {}", report.subject(), report.reason());
  }
  co_return make_error(ErrorCode::kUnavailable, "{}", report.reason());
}

}  // namespace handoff::controller
