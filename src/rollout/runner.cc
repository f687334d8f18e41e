#include "rollout/runner.h"

#include <google/protobuf/util/message_differencer.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <thread>

#include "client/wall_time.h"
#include "cluster/private_directory.h"
#include "rollout/record.h"
#include "rollout/store.h"
#include "rollout/transitions.h"

namespace handoff::rollout {
namespace {

constexpr Duration kStepInterval = 200ms;
// Safety does not depend on the lease, so it is short: a successor waits this long after a crash.
constexpr Duration kLeaseDuration = 5s;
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
        // The start time distinguishes the rollouts of different clusters.
        output_directory_(
            fmt::format("{}/{}-{}", options.log_directory, rollout.name(), rollout.start_time_ns())),
        rollout_(rollout) {}

  Result<v1::Rollout> run_steps() {
    RETURN_IF_ERROR(cluster::create_private_directory(output_directory_));
    while (true) {
      const Result<bool> should_continue = run_step();
      if (!should_continue && !is_transient(should_continue.error()) &&
          should_continue.error().code != ErrorCode::kStaleEpoch) {
        return Failure(should_continue.error());
      }
      const bool is_delayed = !should_continue && is_transient(should_continue.error());
      const Result<> reported =
          options_.report_progress(rollout_, is_delayed ? should_continue.error().message : "");
      if (!should_continue.value_or(true)) {
        return rollout_;
      }
      if (!reported) {
        release_lease();
        return Failure(reported.error());
      }
      std::this_thread::sleep_for(kStepInterval);
    }
  }

 private:
  // Returns false if this runner has nothing more to do.
  Result<bool> run_step() {
    const v1::Rollout previous = rollout_;
    ASSIGN_OR_RETURN(rollout_, load_rollout(client_, previous.name()));
    if (rollout_.runner() != name_ && rollout_.lease_remaining_ns() > 0) {
      const bool was_renewed = rollout_.revision() != previous.revision() &&
                               rollout_.lease_remaining_ns() > previous.lease_remaining_ns();
      return !was_renewed;
    }
    v1::Rollout next = rollout_;
    if (rollout_.runner() == name_) {
      RETURN_IF_ERROR(advance_hosts(client_, output_directory_, next));
    }
    const bool should_continue = has_remaining_work(next);
    next.set_runner(should_continue ? name_ : "");
    if (!should_continue && next.end_time_ns() == 0) {
      next.set_end_time_ns(client::get_wall_time_ns());
    }
    if (!google::protobuf::util::MessageDifferencer::Equals(next, rollout_) ||
        Duration(rollout_.lease_remaining_ns()) < kLeaseDuration - kRenewalInterval) {
      ASSIGN_OR_RETURN(rollout_, save_rollout(client_, next, kLeaseDuration));
    }
    return should_continue;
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
};

}  // namespace

Result<v1::Rollout> run_rollout(const client::ApiClient& client, const v1::Rollout& rollout,
                                const RunnerOptions& options) {
  return Runner(client, rollout, options).run_steps();
}

}  // namespace handoff::rollout
