#pragma once

#include "storage/data_directory.h"
#include "storage/server_options.h"
#include "storage/shard_report.h"

namespace handoff::storage {

class Shard;

// Operates on all shards of a server from the first runtime.
class ShardSet {
 public:
  // `options` must outlive this object.
  ShardSet(const std::vector<Runtime*>& runtimes, const ServerOptions& options);
  // Precondition: shut_down has completed, unless all runtimes share one thread.
  ~ShardSet();

  size_t get_shard_count() const { return slots_.size(); }

  Task<Result<>> open_shards(ServerIdentity identity, DataDirectory directory, bool is_new);
  Task<> close_shards();
  // Closes the shards. Later operations fail with kCancelled.
  Task<> shut_down();

  // The remaining operations fail with kUnavailable while the shards are closed.
  // Returns the bound address.
  Task<Result<std::string>> listen(std::string address);
  Task<Result<>> start_serving();
  Task<Result<std::vector<ShardReport>>> collect_reports();
  // Returns the value of Shard::get_failure.
  Task<Error> wait_for_failure(size_t shard_index);

 private:
  struct Slot {
    Runtime* runtime;
    // Used only on `runtime`.
    std::unique_ptr<Shard> shard;
    std::shared_ptr<TaskScope> scope;
  };

  // Runs the coroutine function(Slot&) on the slot's runtime.
  template <typename Function>
  auto run_on_slot(size_t shard_index, Function function);
  // Runs the coroutine function(Shard&).
  template <typename Function>
  auto run_on_open_shard(size_t shard_index, Function function);

  const ServerOptions& options_;
  engine::DeviceThrottle throttle_;
  std::vector<Slot> slots_;
};

}  // namespace handoff::storage
