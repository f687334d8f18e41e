#include "cli/rollout/runner.h"

#include <google/protobuf/util/message_differencer.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <thread>

#include "cli/client/private_directory.h"
#include "cli/client/wall_time.h"
#include "cli/rollout/record.h"
#include "cli/rollout/soak.h"
#include "cli/rollout/store.h"
#include "cli/rollout/transitions.h"

namespace handoff::rollout {
namespace {

using Clock = std::chrono::steady_clock;

// Each step reads all hosts and the whole record.
constexpr Duration kStepIntervalPerHost = 500us;
constexpr Duration kMinStepInterval = 200ms;
constexpr Duration kMaxStepInterval = 2s;
// Safety does not depend on the lease, so it is short: a successor waits this long after a crash.
constexpr Duration kLeaseDuration = 5s;
constexpr Duration kMaxLeaseDuration = 10min;
constexpr Duration kRenewalInterval = 1s;

std::string make_runner_name() {
  utsname system{};
  uname(&system);
  return fmt::format("{}:{}", system.nodename, getpid());
}

class Runner {
 public:
  Runner(const client::ApiClient& client, const v1::Rollout& rollout, const RunnerOptions& options)
      : client_(client),
        options_(options),
        output_directory_(get_output_directory(options.log_directory, rollout)),
        rollout_(rollout) {}

  Result<v1::Rollout> run_steps() {
    while (true) {
      const Result<bool> should_continue = run_step();
      if (!should_continue && !client::is_undecided(should_continue.error()) &&
          should_continue.error().code != ErrorCode::kStaleEpoch) {
        return Failure(should_continue.error());
      }
      const bool is_delayed = !should_continue && client::is_undecided(should_continue.error());
      const Result<> reported =
          options_.report_progress(rollout_, is_delayed ? should_continue.error().message : "");
      if (!should_continue.value_or(true)) {
        return rollout_;
      }
      if (!reported) {
        release_lease();
        return Failure(reported.error());
      }
      std::this_thread::sleep_for(get_step_interval(rollout_));
    }
  }

 private:
  // Returns false if this runner has nothing more to do.
  Result<bool> run_step() {
    const v1::Rollout previous = rollout_;
    ASSIGN_OR_RETURN(rollout_, load_record());
    if (options_.role != (rollout_.uses_service() ? RunnerRole::kService : RunnerRole::kLocal)) {
      return follow_step();
    }
    if (rollout_.runner() != name_ && rollout_.lease_remaining_ns() > 0) {
      const bool was_renewed = rollout_.revision() != previous.revision() &&
                               rollout_.lease_remaining_ns() > previous.lease_remaining_ns();
      return !was_renewed || options_.waits_for_other_runner;
    }
    const bool has_lease = rollout_.runner() == name_;
    v1::Rollout next = rollout_;
    if (has_lease) {
      RETURN_IF_ERROR(advance_record(next));
    } else {
      RETURN_IF_ERROR(cluster::create_private_directory(output_directory_));
      observations_ = {};
    }
    const bool should_continue = has_remaining_work(next);
    next.set_runner(should_continue ? name_ : "");
    if (!should_continue && next.end_time_ns() == 0) {
      next.set_end_time_ns(client::get_wall_time_ns());
    }
    if (!google::protobuf::util::MessageDifferencer::Equals(next, rollout_) ||
        (should_continue && Duration(rollout_.lease_remaining_ns()) < lease_duration_ - kRenewalInterval)) {
      ASSIGN_OR_RETURN(rollout_, save_rollout(client_, next, lease_duration_));
    }
    return should_continue || has_lease ? should_continue : follow_step();
  }

  Result<bool> follow_step() {
    if (has_remaining_work(rollout_)) {
      return options_.role != RunnerRole::kService;
    }
    if (!rollout_.is_cancelled()) {
      // The rollout had ended earlier. This changes only the result, because a completed one stays closed.
      RETURN_IF_ERROR(confirm_done_hosts(client_, rollout_, v1::ROLLOUT_HOST_STATE_FAILED));
    }
    return false;
  }

  Result<v1::Rollout> load_record() {
    Result<v1::Rollout> loaded = load_rollout(client_, rollout_.name());
    // A recovery of the catalog can lose the rollout. The controller refuses to store a deleted one.
    if (!loaded && loaded.error().code != ErrorCode::kNotFound) {
      return loaded;
    }
    v1::Rollout stored = loaded.value_or(v1::Rollout());
    if (loaded && stored.start_time_ns() != rollout_.start_time_ns()) {
      return make_error(ErrorCode::kNotFound, "another rollout has replaced {}", rollout_.name());
    }
    if (stored.revision() >= rollout_.revision()) {
      return stored;
    }
    // Only such a recovery lowers the revision. The older record lacks commands that have started.
    v1::Rollout latest = rollout_;
    latest.set_revision(stored.revision());
    latest.set_is_cancelled(latest.is_cancelled() || stored.is_cancelled());
    latest.clear_runner();
    // The restored counter may be lower, so that a crash during the recovery would not exceed this one. The
    // stored record has the right one if it knows the host's incarnation.
    for (v1::RolloutHost& host : *latest.mutable_hosts()) {
      const auto restored = std::ranges::find(stored.hosts(), host.name(), &v1::RolloutHost::name);
      const bool is_current = restored != stored.hosts().end() &&
                              restored->incarnation_after_command() == host.incarnation_after_command();
      host.set_crash_count_after_command(is_current ? restored->crash_count_after_command() : 0);
    }
    return save_rollout(client_, latest);
  }

  Result<> advance_record(v1::Rollout& next) {
    const Clock::time_point start_time = Clock::now();
    if (const int64_t time_ns = next.start_deadline_time_ns(); time_ns != 0) {
      if (time_ns != start_deadline_.first) {
        start_deadline_ = {time_ns, start_time + Duration(time_ns - client::get_wall_time_ns())};
      }
      next.set_is_expired(next.is_expired() || start_time >= start_deadline_.second);
    }
    // A long interval is an outage or a suspension, during which no host was observed.
    const Duration interval = start_time - std::exchange(last_advance_time_, start_time);
    RolloutStep step{client_, output_directory_, next, observations_, std::min(interval, kLeaseDuration)};
    RETURN_IF_ERROR(advance_hosts(step));
    lease_duration_ = std::clamp<Duration>(3 * (Clock::now() - start_time + get_step_interval(next)),
                                           kLeaseDuration, kMaxLeaseDuration);
    return {};
  }

  // If this fails, the lease expires.
  void release_lease() {
    if (rollout_.runner() == name_) {
      rollout_.clear_runner();
      std::ignore = save_rollout(client_, rollout_);
    }
  }

  const client::ApiClient& client_;
  const RunnerOptions& options_;
  const std::string name_ = make_runner_name();
  const std::string output_directory_;
  // The latest stored record.
  v1::Rollout rollout_;
  Observations observations_;
  Clock::time_point last_advance_time_ = Clock::now();
  // Covers the last step. Otherwise two runners could keep taking the lease from each other.
  Duration lease_duration_ = kLeaseDuration;
  // Rollout.start_deadline_time_ns, and that time on the monotonic clock when this runner first saw it.
  std::pair<int64_t, Clock::time_point> start_deadline_;
};

}  // namespace

Duration get_step_interval(const v1::Rollout& rollout) {
  return std::clamp(rollout.hosts_size() * kStepIntervalPerHost, kMinStepInterval, kMaxStepInterval);
}

// The start time distinguishes the rollouts of different clusters.
std::string get_output_directory(const std::string& log_directory, const v1::Rollout& rollout) {
  return fmt::format("{}/{}-{}", log_directory, rollout.name(), rollout.start_time_ns());
}

Result<v1::Rollout> run_rollout(const client::ApiClient& client, const v1::Rollout& rollout,
                                const RunnerOptions& options) {
  return Runner(client, rollout, options).run_steps();
}

}  // namespace handoff::rollout
