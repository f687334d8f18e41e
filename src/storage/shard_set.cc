#include "storage/shard_set.h"

#include "io/combinators.h"
#include "io/cross_shard.h"
#include "storage/shard.h"

namespace handoff::storage {

ShardSet::ShardSet(const std::vector<Runtime*>& runtimes, const ServerOptions& options)
    : options_(options), throttle_(options.device_limits) {
  for (Runtime* runtime : runtimes) {
    slots_.push_back({runtime, nullptr, std::make_shared<TaskScope>()});
  }
}

ShardSet::~ShardSet() = default;

template <typename Function>
auto ShardSet::run_on_slot(size_t shard_index, Function function) {
  Slot& slot = slots_[shard_index];
  return run_on_shard(*slots_.front().runtime, *slot.runtime, slot.scope,
                      [&slot, function = std::move(function)] { return function(slot); });
}

template <typename Function>
auto ShardSet::run_on_open_shard(size_t shard_index, Function function) {
  return run_on_slot(
      shard_index,
      [shard_index, function = std::move(function)](Slot& slot) -> std::invoke_result_t<Function, Shard&> {
        if (!slot.shard) {
          co_return make_error(ErrorCode::kUnavailable, "shard is closed: shard_index={}", shard_index);
        }
        co_return co_await function(*slot.shard);
      });
}

Task<Result<>> ShardSet::open_shards(ServerIdentity identity, DataDirectory directory, bool is_new) {
  std::vector<Task<Result<>>> tasks;
  for (size_t index = 0; index < slots_.size(); ++index) {
    const ShardLocation location{identity, index, directory.get_shard_path(identity.server_id(), index),
                                 is_new};
    tasks.push_back(run_on_slot(index, [this, location](Slot& slot) -> Task<Result<>> {
      CO_ASSIGN_OR_RETURN(slot.shard, co_await Shard::open(*slot.runtime, throttle_, options_, location));
      co_return {};
    }));
  }
  return run_all(std::move(tasks));
}

Task<> ShardSet::close_shards() {
  for (size_t index = 0; index < slots_.size(); ++index) {
    std::ignore = co_await run_on_slot(index, [](Slot& slot) -> Task<Result<>> {
      slot.shard.reset();
      co_return {};
    });
  }
}

Task<> ShardSet::shut_down() {
  co_await close_shards();
  for (Slot& slot : slots_) {
    slot.runtime->post([scope = std::move(slot.scope)]() mutable { scope.reset(); });
  }
  // Posts run in order, so these calls return after the scopes have been destroyed.
  co_await close_shards();
}

Task<Result<std::string>> ShardSet::listen(std::string address) {
  for (size_t index = 0; index < slots_.size(); ++index) {
    const auto listen_on_shard = [address](Shard& shard) -> Task<Result<std::string>> {
      co_return shard.listen(address);
    };
    CO_ASSIGN_OR_RETURN(address, co_await run_on_open_shard(index, listen_on_shard));
  }
  co_return std::move(address);
}

Task<Result<>> ShardSet::start_serving() {
  const auto start_shard = [](Shard& shard) -> Task<Result<>> {
    shard.start_serving();
    co_return {};
  };
  for (size_t index = 0; index < slots_.size(); ++index) {
    CO_RETURN_IF_ERROR(co_await run_on_open_shard(index, start_shard));
  }
  co_return {};
}

Task<Result<std::vector<ShardReport>>> ShardSet::collect_reports() {
  const auto make_report = [](Shard& shard) -> Task<Result<ShardReport>> { co_return shard.make_report(); };
  std::vector<ShardReport> reports(slots_.size());
  for (size_t index = 0; index < slots_.size(); ++index) {
    CO_ASSIGN_OR_RETURN(reports[index], co_await run_on_open_shard(index, make_report));
  }
  co_return std::move(reports);
}

Task<Error> ShardSet::wait_for_failure(size_t shard_index) {
  const Result<> result = co_await run_on_open_shard(shard_index, [](Shard& shard) -> Task<Result<>> {
    co_return Failure(co_await shard.get_failure().wait());
  });
  co_return result.error();
}

}  // namespace handoff::storage
