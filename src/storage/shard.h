#pragma once

#include "rpc/server.h"
#include "storage/catch_up_service.h"
#include "storage/consensus_service.h"
#include "storage/export_service.h"
#include "storage/forwarding_service.h"
#include "storage/membership_service.h"
#include "storage/read_service.h"
#include "storage/server_options.h"
#include "storage/shard_report.h"
#include "storage/witness_table.h"

namespace handoff::storage {

struct ShardLocation {
  ServerIdentity identity;
  size_t shard_index = 0;
  std::string directory;
  // The directory is being formatted. Otherwise it must hold this shard's engine.
  bool is_new = false;
};

// One event loop's part of a storage server: its engine, its replicas and the checks common to all requests.
// It must be used and destroyed on that event loop.
class Shard {
 public:
  // Returns kCorruption if the shard's state is damaged or missing. `throttle` must outlive the shard.
  static Task<Result<std::unique_ptr<Shard>>> open(Runtime& runtime, engine::DeviceThrottle& throttle,
                                                   std::shared_ptr<engine::DeviceActivity> device_activity,
                                                   ServerOptions options, ShardLocation location);

  // Returns the bound address. Requests other than RecordCounters wait for serve_until_failure.
  Result<std::string> listen(const std::string& address) { return server_.listen(address); }
  // Returns only an error: the engine fault or witnessed rollback after which it refuses every request.
  Task<Result<>> serve_until_failure();
  ShardReport make_report() const;

 private:
  Shard(Runtime& runtime, ShardLocation location, std::unique_ptr<FileSystem> file_system,
        std::unique_ptr<engine::Engine> engine);

  void register_handlers();
  template <typename Request, typename Response, typename Service, typename Handler>
  void add_handler(const rpc::Method<Request, Response>& method, Service& service, Handler handler);
  template <typename Request>
  Result<> check_call(const rpc::Call<Request>& call);
  Result<> check_log_id(uint64_t log_id) const;
  Result<> check_witness(const wire::ServerWitness& witness);
  Result<> check_quarantine() const;

  ShardLocation location_;
  std::unique_ptr<FileSystem> file_system_;
  std::unique_ptr<engine::Engine> engine_;
  uint64_t start_id_;
  uint64_t recovered_counter_;
  Future<bool> serving_;
  Future<Error> failure_;

  ShardContext context_;
  ReplicaTable replicas_{context_};
  Scrubber scrubber_{context_, replicas_};
  CopyVerifier verifier_{context_, replicas_, scrubber_};
  ConsensusService consensus_{context_, replicas_};
  ForwardingService forwarding_{context_, replicas_};
  MembershipService membership_{context_, replicas_};
  ReadService reads_{context_, replicas_, scrubber_, verifier_};
  ExportService exports_{context_, replicas_, scrubber_};
  CatchUpService catch_up_{context_, replicas_, verifier_};
  // Peers use only that of shard 0.
  WitnessTable witnesses_{context_.runtime.get_file_system(), location_.directory + "/witnesses"};
  rpc::Server server_{context_.runtime};
  TaskScope scope_;
};

}  // namespace handoff::storage
