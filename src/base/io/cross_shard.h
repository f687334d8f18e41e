#pragma once

#include <memory>
#include <optional>
#include <type_traits>

#include "base/common/result.h"
#include "base/common/scope_exit.h"
#include "base/io/runtime.h"
#include "base/io/sync.h"

namespace handoff {
namespace detail {

// The state of one run_on_shard call. Runtime::post orders the two shards' accesses.
template <typename Function>
struct ShardCall {
  using Value = decltype(std::declval<Function&>()().await_resume());

  // Posts the reply on destruction, so that a task that is cancelled or never starts also replies.
  struct Reply {
    Runtime& caller;
    std::shared_ptr<ShardCall> call;

    ~Reply() {
      caller.post([call = call] { call->replied.notify_all(); });
    }
  };

  static Task<> run_function(std::unique_ptr<Reply> reply, Function function) {
    ShardCall& call = *reply->call;
    if (call.is_cancelled) {
      co_return;
    }
    TaskScope scope;
    scope.spawn([&call, owned = std::move(function)]() mutable -> Task<> {
      call.result.emplace(co_await owned());
      call.ended.notify_all();
    });
    co_await call.ended.wait();
  }

  // Used by the target shard until it replies.
  std::optional<Function> function;
  std::optional<Value> result;
  // Used only by the target shard.
  bool is_cancelled = false;
  Condition ended;
  // Used only by the calling shard.
  Condition replied;
};

}  // namespace detail

// Runs the coroutine `function()`, which returns Task<Result<T>>, on `target` and returns its result.
//
// `target_scope` owns the task: it belongs to the target shard, and is declared after the objects that
// `function` uses there. If it is destroyed or cancelled first, the result is kCancelled.
// Cancelling the caller cancels the task asynchronously, so `function` must capture the caller's data by
// value. The result may be destroyed on either shard. Both runtimes must outlive the call and the scope.
template <typename Function>
std::invoke_result_t<Function&> run_on_shard(Runtime& caller, Runtime& target,
                                             std::weak_ptr<TaskScope> target_scope, Function function) {
  using Call = detail::ShardCall<Function>;
  const auto call = std::make_shared<Call>();
  call->function.emplace(std::move(function));
  target.post([&caller, call, target_scope] {
    auto reply = std::make_unique<typename Call::Reply>(caller, call);
    if (const auto scope = target_scope.lock()) {
      scope->spawn(Call::run_function(std::move(reply), std::move(*call->function)));
    }
    call->function.reset();
  });

  bool has_reply = false;
  const ScopeExit forward_cancellation([&] {
    if (!has_reply) {
      target.post([call] {
        call->is_cancelled = true;
        call->ended.notify_all();
      });
    }
  });
  co_await call->replied.wait();
  has_reply = true;
  if (!call->result) {
    co_return make_error(ErrorCode::kCancelled, "the target shard cancelled the call");
  }
  co_return std::move(*call->result);
}

}  // namespace handoff
