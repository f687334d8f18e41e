#include "api/rollout_state.h"
#include "base/common/names.h"
#include "controller/handlers/handler_support.h"
#include "controller/history/audit_log.h"
#include "controller/state/cordons.h"
#include "protocol/enum_names.h"

namespace handoff::controller {
namespace {

constexpr Duration kMaxLeaseDuration = 1h;
constexpr size_t kMaxRolloutCount = 1000;
// Only a new rollout can exceed this. No limit applies to the sum of its hosts' records, which grow.
constexpr size_t kMaxHostCount = 10'000;
constexpr size_t kMaxHostRecordSize = 256 * kKiB;

uint64_t get_lease_remaining_ns(const Rollout& rollout) {
  return std::max<Duration>(0s, rollout.lease_expiry_time - get_time()).count();
}

v1::Rollout describe_rollout(const Rollout& rollout) {
  v1::Rollout description = rollout.record;
  description.set_lease_remaining_ns(get_lease_remaining_ns(rollout));
  return description;
}

Result<> check_lease_has_expired(const Rollout& rollout) {
  if (rollout.has_runner()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "rollout {} is being run by {}, whose lease ends in {:.1f} s", rollout.record.name(),
                      quote_text(rollout.record.runner()),
                      to_seconds(rollout.lease_expiry_time - get_time()));
  }
  return {};
}

Result<> check_record_sizes(const v1::Rollout& update) {
  RETURN_IF_ERROR(check_limit("host_count", update.hosts_size(), kMaxHostCount, ErrorCode::kLimitExceeded));
  size_t size = update.ByteSizeLong();
  for (const v1::RolloutHost& host : update.hosts()) {
    RETURN_IF_ERROR(check_message_size(host, kMaxHostRecordSize));
    size -= host.ByteSizeLong();
  }
  return check_limit("the size of the rollout without its hosts", size, kMiB, ErrorCode::kLimitExceeded);
}

Result<> check_update(const Rollout& current, const v1::Rollout& update) {
  if (update.revision() != current.record.revision()) {
    return make_error(ErrorCode::kStaleEpoch, "rollout {} has changed: revision={} expected_revision={}",
                      update.name(), current.record.revision(), update.revision());
  }
  if (current.record.is_cancelled() && !update.is_cancelled()) {
    return make_error(ErrorCode::kFailedPrecondition, "rollout {} is cancelled", update.name());
  }
  if (current.record.revision() != 0 && update.hosts_size() != current.record.hosts_size()) {
    return make_error(ErrorCode::kInvalidArgument, "rollout {} cannot change its host_count from {} to {}",
                      update.name(), current.record.hosts_size(), update.hosts_size());
  }
  const bool has_new_runner = !update.runner().empty() && update.runner() != current.record.runner();
  return has_new_runner ? check_lease_has_expired(current) : Result<>();
}

// Returns what an operator, rather than the runner, changes with `update`, or an empty string.
std::string describe_operator_change(const v1::Rollout& current, const v1::Rollout& update) {
  if (current.revision() == 0) {
    return fmt::format("start on {} hosts: {}", update.hosts_size(), update.command());
  }
  std::string text = update.is_cancelled() && !current.is_cancelled() ? "cancel " : "";
  if (update.is_paused() != current.is_paused()) {
    text += update.is_paused() ? "pause " : "resume ";
  }
  if (update.uses_service() != current.uses_service()) {
    text += update.uses_service() ? "run in the service " : "run locally ";
  }
  for (int index = 0; index < std::min(current.hosts_size(), update.hosts_size()); ++index) {
    const v1::RolloutHost& host = update.hosts(index);
    const bool is_skipped = host.state() == v1::ROLLOUT_HOST_STATE_SKIPPED;
    const bool is_retried = host.state() == v1::ROLLOUT_HOST_STATE_DRAINING && host.is_retry();
    if (host.state() != current.hosts(index).state() && (is_skipped || is_retried)) {
      text += fmt::format("{} {} ", is_skipped ? "skip" : "retry", host.name());
    }
  }
  return text.substr(0, text.rfind(' '));
}

Result<v1::Rollout> put_rollout(LeadershipTerm& term, const v1::PutRolloutRequest& request,
                                const Caller& caller) {
  const v1::Rollout& update = request.rollout();
  RETURN_IF_ERROR(validate_name("rollout", update.name()));
  if (update.name() == kOperatorOwner) {
    return make_error(ErrorCode::kInvalidArgument, "the rollout name {} is reserved", kOperatorOwner);
  }
  RETURN_IF_ERROR(check_record_sizes(update));
  RETURN_IF_ERROR(check_limit("lease_duration_ns", request.lease_duration_ns(), kMaxLeaseDuration.count()));
  auto& rollouts = term.inventory.rollouts;
  const bool is_new = !rollouts.contains(update.name());
  RETURN_IF_ERROR(check_limit("rollout_count", rollouts.size() + (is_new ? 1 : 0), kMaxRolloutCount,
                              ErrorCode::kLimitExceeded));
  if (is_new && update.start_time_ns() != 0 &&
      std::ranges::count(term.inventory.cluster.deleted_rollout_start_times_ns(), update.start_time_ns()) >
          0) {
    return make_error(ErrorCode::kNotFound, "rollout {} was deleted", update.name());
  }
  const Rollout absent{.lease_expiry_time = get_time()};
  const Rollout& current = is_new ? absent : rollouts.at(update.name());
  RETURN_IF_ERROR(check_update(current, update));
  if (const std::string change = describe_operator_change(current.record, update); !change.empty()) {
    record_call_end(term.context,
                    record_call_start(term.context, caller, "PutRollout", update.name() + ": " + change),
                    nullptr);
  }
  const std::string requested_by = is_new ? caller.format_name() : current.record.requested_by();

  Rollout& rollout = rollouts[update.name()];
  if (update.runner().empty()) {
    rollout.lease_expiry_time = get_time();
  } else if (request.lease_duration_ns() != 0) {
    rollout.lease_expiry_time = get_time() + Duration(request.lease_duration_ns());
  }
  // A failover after any prefix of these writes leaves a state that restore_cordon_owners completes.
  release_rollout_cordons(term.inventory, rollout.record, update);
  v1::Rollout next = update;
  next.set_requested_by(requested_by);
  next.set_revision(update.revision() + 1);
  next.set_lease_remaining_ns(get_lease_remaining_ns(rollout));
  term.inventory.store_rollout(std::move(next));
  add_rollout_cordons(term.inventory, rollout.record);
  return rollout.record;
}

Result<v1::RolloutList> list_rollouts(LeadershipTerm& term, const v1::ListRequest& request) {
  v1::RolloutList list;
  fill_page(term.inventory.rollouts, request.page_token(), list, [&](const Rollout& rollout) {
    const bool is_match = !request.only_unfinished() || !rollout::is_closed(rollout.record);
    return is_match ? &(*list.add_rollouts() = describe_rollout(rollout)) : nullptr;
  });
  return list;
}

Result<v1::Rollout> get_rollout(LeadershipTerm& term, const v1::NameRequest& request) {
  ASSIGN_OR_RETURN(const Rollout* const rollout, term.inventory.find_rollout(request.name()));
  return describe_rollout(*rollout);
}

Result<wire::Empty> delete_rollout(LeadershipTerm& term, const v1::NameRequest& request) {
  ASSIGN_OR_RETURN(const Rollout* const rollout, term.inventory.find_rollout(request.name()));
  RETURN_IF_ERROR(check_lease_has_expired(*rollout));
  const auto& hosts = rollout->record.hosts();
  if (const auto host = std::ranges::find_if(hosts, rollout::is_out_of_service); host != hosts.end()) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "host {0} of {1} is {2}: see 'handoff rollout resume {1}' and 'handoff rollout cancel {1}'",
        host->name(), request.name(), wire::get_enum_name(host->state()));
  }
  v1::Rollout cancelled = rollout->record;
  cancelled.set_is_cancelled(true);
  release_rollout_cordons(term.inventory, rollout->record, cancelled);
  {
    const auto cluster = term.inventory.edit_cluster();
    auto& start_times = *cluster->mutable_deleted_rollout_start_times_ns();
    if (std::cmp_greater_equal(start_times.size(), kMaxRolloutCount)) {
      start_times.erase(start_times.begin());
    }
    start_times.Add(rollout->record.start_time_ns());
  }
  term.inventory.erase_rollout(request.name());
  return wire::Empty();
}

}  // namespace

void add_rollout_methods(ApiRouter& router) {
  router.add_method("PutRollout", put_rollout);
  router.add_method("ListRollouts", list_rollouts);
  router.add_method("GetRollout", get_rollout);
  router.add_method("DeleteRollout", delete_rollout);
}

}  // namespace handoff::controller
