#pragma once

#include "base/rpc/server.h"
#include "storage/catch_up/catch_up_service.h"
#include "storage/catch_up/export_service.h"
#include "storage/catch_up/partial_copy_service.h"
#include "storage/catch_up/sector_recovery_service.h"
#include "storage/server_options.h"
#include "storage/services/consensus_service.h"
#include "storage/services/forwarding_service.h"
#include "storage/services/membership_service.h"
#include "storage/services/read_service.h"
#include "storage/shard_report.h"

namespace handoff::storage {

struct ShardLocation {
  ServerIdentity identity;
  size_t shard_index = 0;
  std::string directory;
  // The directory is being formatted. Otherwise it must hold this shard's engine.
  bool is_new = false;
};

// Only a controller may act under a name that is not in its certificate.
Result<> check_sender_name(const std::string& name, const std::optional<PeerIdentity>& peer);

// One event loop's part of a storage server: its engine, its replicas and the checks common to all requests.
// It must be used and destroyed on that event loop.
class Shard {
 public:
  // Returns kCorruption if the shard's state is damaged, and kNotFound if it is missing. `throttle` and
  // boot_record must outlive the shard. ShardHistory::add_start describes lost_counter.
  static Task<Result<std::unique_ptr<Shard>>> open(Runtime& runtime, engine::DeviceThrottle& throttle,
                                                   std::shared_ptr<engine::DeviceActivity> device_activity,
                                                   ServerOptions options, ShardLocation location,
                                                   BootRecord& boot_record,
                                                   std::optional<uint64_t> lost_counter);

  // The requests that the shard has registered wait for start_serving.
  rpc::Server& get_server() { return server_; }
  void start_serving();
  // Returns the engine fault or witnessed rollback after which the shard refuses every request.
  Task<Error> wait_for_failure() const { return failure_.wait(); }
  // Fails the shard if `witness` has seen state that it lacks.
  Result<> check_counter(const wire::ServerWitness& witness);
  // The highest counter of such witnesses.
  std::optional<uint64_t> get_lost_counter() const { return lost_counter_; }
  wire::ServerWitness get_witness() const;
  ShardReport make_report() const;

 private:
  Shard(Runtime& runtime, ShardLocation location, std::unique_ptr<FileSystem> file_system,
        std::unique_ptr<engine::Engine> engine, ShardHistory history, wire::Platform platform);

  void register_handlers();
  template <typename Request, typename Response, typename Service, typename Handler>
  void add_handler(const rpc::Method<Request, Response>& method, Service& service, Handler handler);
  template <typename Request>
  Result<> check_call(const rpc::Call<Request>& call);
  Task<Result<wire::TestWriteResponse>> handle_test_write(const wire::TestWriteRequest& request);
  Result<> check_log_id(LogId log_id) const;
  Result<> check_witness(const wire::ServerWitness& witness);
  Result<> check_failure() const;

  ShardLocation location_;
  std::unique_ptr<FileSystem> file_system_;
  std::unique_ptr<engine::Engine> engine_;
  ShardHistory history_;
  wire::Platform platform_;
  std::optional<uint64_t> lost_counter_;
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
  SectorRecoveryService sector_recovery_{context_, replicas_, scrubber_};
  ExportService exports_{context_, replicas_, scrubber_};
  CatchUpService catch_up_{context_, replicas_, verifier_};
  PartialCopyService partial_copies_{context_, replicas_};
  rpc::Server server_{context_.runtime};
  TaskScope scope_;
};

}  // namespace handoff::storage
