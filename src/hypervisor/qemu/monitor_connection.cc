#include "hypervisor/qemu/monitor_connection.h"

#include "io/combinators.h"

namespace handoff::qemu {
namespace {

constexpr Duration kStartTimeout = 30s;
constexpr Duration kConnectRetryInterval = 5ms;

Task<Result<std::unique_ptr<Stream>>> connect_until_exit(Network& network, std::string address,
                                                         Task<std::string> exit_description) {
  const Future<std::string> exit;
  TaskScope scope;
  scope.spawn([&]() -> Task<> { exit.set_value(co_await exit_description); });
  while (true) {
    if (auto stream = co_await network.connect(address); stream || !is_transient(stream.error())) {
      co_return std::move(stream);
    }
    if (const auto description = co_await exit.wait_until(get_time() + kConnectRetryInterval)) {
      co_return make_error(ErrorCode::kFailedPrecondition, "{}", *description);
    }
  }
}

}  // namespace

Task<Result<std::unique_ptr<Stream>>> connect_to_monitor(Network& network, std::string socket_path,
                                                         Task<std::string> exit_description) {
  return run_with_timeout(connect_until_exit(network, "unix:" + socket_path, std::move(exit_description)),
                          kStartTimeout, "connecting to QEMU's monitor");
}

}  // namespace handoff::qemu
