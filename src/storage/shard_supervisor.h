#pragma once

#include "storage/identity/witness_table.h"
#include "storage/shard.h"

namespace handoff::storage {

// Keeps one shard open. After a fault it closes the shard, reports it as offline, and opens it again. It also
// answers the requests that concern the whole server. It must be used and destroyed on its event loop.
class ShardSupervisor {
 public:
  // Fails only if a new shard cannot be formatted, or with kFailedPrecondition. Any other error leaves the
  // shard offline, as does a wait for free space. `throttle` must outlive the result.
  static Task<Result<std::unique_ptr<ShardSupervisor>>> create(
      Runtime& runtime, engine::DeviceThrottle& throttle,
      std::shared_ptr<engine::DeviceActivity> device_activity, ServerOptions options, ShardLocation location,
      Incarnation incarnation);

  // Returns the bound address. Requests about logs wait for start_serving.
  Result<std::string> listen(const std::string& address);
  void start_serving();
  ShardReport make_report() const;

  // Quarantines the shard's replicas, now or when it is next opened, if a witness of it proves a rollback.
  void check_witnesses(const wire::Witnesses& witnesses);
  // Replaces the engine of an offline shard with an empty one, and keeps the old files.
  void request_reset();

 private:
  ShardSupervisor(Runtime& runtime, engine::DeviceThrottle& throttle,
                  std::shared_ptr<engine::DeviceActivity> device_activity, ServerOptions options,
                  ShardLocation location, Incarnation incarnation);

  Task<Result<>> check_data_directory();
  // Returns the first error of check_data_directory.
  Task<Error> watch_data_directory();
  // Returns kNoSpace once the file system has been full for some time.
  Task<Result<>> wait_for_lack_of_space();
  Task<Result<>> open_shard();
  // Returns `error` as kCorruption if successive attempts have failed with EIO on a working device.
  Task<Error> classify_repeated_error(Error error);
  Task<Result<>> reset_shard();
  Task<> supervise_shard();
  Task<Result<>> serve_until_failure();
  // Refuses requests about logs until `wait` returns.
  Task<> wait_while_offline(Task<> wait);
  void accept_requests(rpc::Server& server);
  void set_fault(const Result<>& status);

  Runtime& runtime_;
  engine::DeviceThrottle& throttle_;
  std::shared_ptr<engine::DeviceActivity> device_activity_;
  ServerOptions options_;
  ShardLocation location_;
  Incarnation incarnation_;
  std::shared_ptr<BootRecord> boot_record_;
  // What the controller, the peers and this process know of the shard.
  wire::Witnesses witnesses_;
  // The highest counter of state that is lost, until a new generation has recorded that.
  std::optional<uint64_t> lost_counter_;
  std::optional<Error> fault_;
  // The successive attempts to open the shard that have failed with EIO on a working device.
  int unreadable_open_count_ = 0;
  bool is_serving_ = false;
  Future<Result<>> first_open_;
  Future<bool> reset_request_;
  // Peers use only that of shard 0.
  WitnessTable peer_witnesses_{runtime_.get_file_system(), location_.directory + "/witnesses"};
  // It outlives each Shard, so that the address stays bound.
  std::shared_ptr<Listener> listener_;
  std::unique_ptr<Shard> shard_;
  TaskScope scope_;
};

}  // namespace handoff::storage
