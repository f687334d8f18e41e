#include "host/hypervisor/qemu/monitor/monitor_connection.h"

#include "base/common/units.h"
#include "base/io/combinators.h"
#include "base/io/race.h"
#include "base/uring/event_loop.h"

namespace handoff::qemu {
namespace {

constexpr Duration kStartTimeout = 30s;
constexpr Duration kConnectRetryInterval = 5ms;

Task<Result<uring::ConnectedSocket>> connect_until_exit(std::string address,
                                                        Task<std::string> exit_description) {
  CO_ASSIGN_OR_RETURN(const auto addresses, uring::parse_numeric_address(address));
  uring::Ring& ring = uring::EventLoop::get_current().get_ring();
  const Future<std::string> exit;
  TaskScope scope;
  scope.spawn([&]() -> Task<> { exit.set_value(co_await exit_description); });
  while (true) {
    if (auto socket = co_await uring::connect_socket(ring, addresses.front());
        socket || !is_transient(socket.error())) {
      co_return std::move(socket);
    }
    if (const auto description = co_await exit.wait_until(get_time() + kConnectRetryInterval)) {
      co_return make_error(ErrorCode::kFailedPrecondition, "{}", *description);
    }
  }
}

Task<Result<uring::ConnectedSocket>> fail_unless_stopped(
    std::shared_ptr<const hypervisor::RunDeadline> deadline) {
  for (TimePoint end_time = get_time() + kStartTimeout; get_time() < end_time;) {
    if (deadline->is_revoked()) {
      co_return make_error(ErrorCode::kCancelled, "the guest's run lease has ended for good");
    }
    if (get_time() >= deadline->get_time()) {
      end_time = get_time() + kStartTimeout;
    }
    co_await sleep_for(kConnectRetryInterval);
  }
  co_return make_error(ErrorCode::kTimeout, "QEMU's monitor accepted no connection within {}",
                       format_duration(kStartTimeout));
}

}  // namespace

Task<Result<uring::ConnectedSocket>> reconnect_to_monitor(
    std::string socket_path, Task<std::string> exit_description,
    std::shared_ptr<const hypervisor::RunDeadline> deadline) {
  return race_tasks(connect_until_exit("unix:" + socket_path, std::move(exit_description)),
                    fail_unless_stopped(std::move(deadline)));
}

Task<Result<uring::ConnectedSocket>> connect_to_monitor(std::string socket_path,
                                                        Task<std::string> exit_description) {
  return run_with_timeout(connect_until_exit("unix:" + socket_path, std::move(exit_description)),
                          kStartTimeout, "connecting to QEMU's monitor");
}

}  // namespace handoff::qemu
