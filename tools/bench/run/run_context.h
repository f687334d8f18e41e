#pragma once

#include <set>

#include "bench/run/record.pb.h"
#include "tools/bench/run/guest_client.h"
#include "tools/bench/run/plan.h"
#include "tools/bench/run/testbed/testbed.h"

namespace handoff::bench {

// Concurrent API calls of one step.
inline constexpr size_t kApiThreadCount = 64;

// The operations that a move is waiting for.
struct MoveActivity {
  std::set<uint64_t> drain_ids;
  std::set<uint64_t> migration_ids;
  // Of the latest repetition.
  std::optional<TimePoint> start_time;
  size_t ended_repetition_count = 0;
};

// The state that the threads of one run share.
struct RunContext {
  const Scenario& scenario;
  const Plan& plan;
  const Testbed& testbed;
  // Thread-safe.
  const std::function<void(const std::string&)> print_line;
  Cancellation cancellation;
  const std::vector<std::string> host_names;

  const client::ApiClient& client = testbed.get_client();
  // Set before any VM is created.
  std::string qemu_guest_directory{};
  // Likewise. Null unless the Linux guests have a network.
  std::unique_ptr<GuestClient> guest_client{};
  Synchronized<RunRecord> record{};
  // By Move::name.
  Synchronized<std::map<std::string, MoveActivity>> activities{};

  template <typename... Args>
  void report_progress(fmt::format_string<Args...> format, Args&&... args) const {
    print_line(fmt::format(format, std::forward<Args>(args)...));
  }

  Result<> wait_until(const Step& attempt) const {
    return cancellation.wait_until(scenario.step_timeout, attempt);
  }

  // Repeats the call while faults make it fail with a transient error, so it must be idempotent.
  // A list has all of its pages.
  template <typename Request, typename Response>
  Result<Response> call_api(const client::Method<Request, Response>& method,
                            const std::type_identity_t<Request>& request = {}) const {
    Result<Response> response;
    RETURN_IF_ERROR(wait_until([&]() -> Result<> {
      if constexpr (requires { request.page_token(); }) {
        response = client.list_all(method, request);
      } else {
        response = client.call(method, request, std::min(method.timeout, scenario.step_timeout / 2));
      }
      return response || !is_transient(response.error()) ? Result<>() : Failure(response.error());
    }));
    return response;
  }
};

// Prefixes the error's message with `subject`, and discards the value.
template <typename T>
Result<> add_error_context(const Result<T>& result, std::string_view subject) {
  return result ? Result<>() : make_error(result.error().code, "{}: {}", subject, result.error().message);
}

}  // namespace handoff::bench
