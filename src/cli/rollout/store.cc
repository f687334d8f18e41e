#include "cli/rollout/store.h"

#include <fmt/ranges.h>

#include <charconv>

#include "cli/client/wall_time.h"
#include "cli/rollout/record.h"

namespace handoff::rollout {
namespace {

constexpr std::string_view kNamePrefix = "rollout-";
constexpr int kMaxUpdateAttemptCount = 100;

// Returns 0 for a name that another API client has chosen.
uint64_t parse_sequence_number(std::string_view name) {
  uint64_t number = 0;
  if (name.starts_with(kNamePrefix)) {
    std::from_chars(name.begin() + kNamePrefix.size(), name.end(), number);
  }
  return number;
}

std::set<std::string> list_host_names(const v1::Rollout& rollout) {
  std::set<std::string> names;
  for (const v1::RolloutHost& host : rollout.hosts()) {
    names.insert(host.name());
  }
  return names;
}

}  // namespace

Result<v1::Rollout> load_rollout(const client::ApiClient& client, const std::string& name) {
  return client.call(client::kGetRollout, client::make_name_request(name));
}

Result<v1::RolloutList> list_unfinished_rollouts(const client::ApiClient& client) {
  v1::ListRequest request;
  request.set_only_unfinished(true);
  return client.list_all(client::kListRollouts, request);
}

Result<std::string> find_default_rollout(const client::ApiClient& client) {
  ASSIGN_OR_RETURN(const v1::RolloutList list, client.list_all(client::kListRollouts));
  if (list.rollouts().empty()) {
    return make_error(ErrorCode::kNotFound, "the cluster has no rollout");
  }
  std::vector<std::string> open_names;
  for (const v1::Rollout& rollout : list.rollouts()) {
    if (!is_closed(rollout)) {
      open_names.push_back(rollout.name());
    }
  }
  if (open_names.size() > 1) {
    return make_error(ErrorCode::kFailedPrecondition, "several rollouts are unfinished; name one of {}",
                      fmt::join(open_names, ", "));
  }
  const auto get_number = [](const v1::Rollout& rollout) { return parse_sequence_number(rollout.name()); };
  return open_names.empty() ? std::ranges::max_element(list.rollouts(), {}, get_number)->name()
                            : open_names[0];
}

Result<v1::Rollout> save_rollout(const client::ApiClient& client, const v1::Rollout& rollout,
                                 Duration lease_duration) {
  v1::PutRolloutRequest request;
  *request.mutable_rollout() = rollout;
  request.set_lease_duration_ns(lease_duration.count());
  return client.call(client::kPutRollout, request);
}

Result<v1::Rollout> update_rollout(const client::ApiClient& client, const std::string& name,
                                   const std::function<Result<>(v1::Rollout&)>& modify) {
  for (int attempt = 1;; ++attempt) {
    ASSIGN_OR_RETURN(v1::Rollout rollout, load_rollout(client, name));
    RETURN_IF_ERROR(modify(rollout));
    Result<v1::Rollout> saved = save_rollout(client, rollout);
    if (saved || saved.error().code != ErrorCode::kStaleEpoch || attempt == kMaxUpdateAttemptCount) {
      return saved;
    }
  }
}

Result<v1::Rollout> find_or_create_rollout(const client::ApiClient& client, v1::Rollout rollout) {
  ASSIGN_OR_RETURN(const v1::RolloutList list, client.list_all(client::kListRollouts));
  const std::set<std::string> host_names = list_host_names(rollout);
  uint64_t last_number = 0;
  for (const v1::Rollout& other : list.rollouts()) {
    last_number = std::max(last_number, parse_sequence_number(other.name()));
    const auto shared_host = std::ranges::find_if(
        other.hosts(), [&](const v1::RolloutHost& host) { return host_names.contains(host.name()); });
    if (is_closed(other) || shared_host == other.hosts().end()) {
      continue;
    }
    if (other.command() == rollout.command() && list_host_names(other) == host_names) {
      return other;
    }
    return make_error(ErrorCode::kFailedPrecondition,
                      "host {0} is part of {1}, which is {2}: see 'handoff rollout resume {1}' and "
                      "'handoff rollout cancel {1}'",
                      shared_host->name(), other.name(), get_state_name(other));
  }
  // Concurrent callers choose the same name, so only one of them succeeds.
  rollout.set_name(fmt::format("{}{}", kNamePrefix, last_number + 1));
  rollout.set_start_time_ns(client::get_wall_time_ns());
  return save_rollout(client, rollout);
}

}  // namespace handoff::rollout
