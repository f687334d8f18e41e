#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <type_traits>
#include <vector>

#include "base/common/clock.h"
#include "base/common/result.h"
#include "base/io/runtime.h"
#include "base/security/tls_context.h"
#include "base/uring/turn_meter.h"

namespace handoff {

struct ShardGroupOptions {
  size_t shard_count = 1;
  // Without TLS, peer connections are restricted to loopback and Unix addresses.
  std::optional<security::TlsFiles> tls;
  // See uring::BusyPoller.
  Duration max_poll_duration = 0s;
};

// The production Runtime: one thread, io_uring instance and Executor per shard.
//
// An object that uses a shard (a Stream, Listener, File, Subprocess or TaskScope) must be created, used
// and destroyed on that shard, for example inside run_and_wait, before the group is destroyed.
class ShardGroup {
 public:
  // The threads inherit the caller's signal mask.
  static Result<std::unique_ptr<ShardGroup>> start(const ShardGroupOptions& options);

  // Waits for blocking functions and cancelled I/O to finish, and joins the threads.
  ~ShardGroup();

  size_t get_shard_count() const;
  Runtime& get_runtime(size_t shard_index);
  std::vector<Runtime*> get_runtimes();
  // Over all shards.
  uring::TurnStatistics get_turn_statistics() const;
  const std::optional<security::TlsContext>& get_tls_context() const;

  // Runs the coroutine `function()` on a shard, and blocks until it returns its result.
  // Precondition: the calling thread is not an event loop.
  template <typename Function>
  auto run_and_wait(size_t shard_index, Function function) {
    using Value = decltype(function().await_resume());
    if constexpr (std::is_void_v<Value>) {
      run_task(shard_index, std::ref(function));
    } else {
      std::optional<Value> value;
      run_task(shard_index, [&]() -> Task<> { value.emplace(co_await function()); });
      return std::move(*value);
    }
  }

 private:
  struct State;

  ShardGroup();
  void run_task(size_t shard_index, const std::function<Task<>()>& function);

  std::unique_ptr<State> state_;
};

}  // namespace handoff
