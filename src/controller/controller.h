#pragma once

#include "base/metrics/metrics.h"
#include "base/rpc/server.h"
#include "controller/catalog/catalog.h"
#include "controller/context/options.h"
#include "controller/handlers/api_router.h"
#include "controller/metadata/controller_directory.h"
#include "controller/term/record_follower.h"
#include "protocol/external_migration.pb.h"

namespace handoff::controller {

// One controller process: a standby, or the leader. It runs on one event loop.
class Controller {
 public:
  // Without lease_runner, that event loop also renews the lease.
  Controller(Runtime& runtime, MetadataStore& store, ControllerOptions options,
             LeaseRunner lease_runner = nullptr);

  // Accepts the reports of hosts and storage servers, and returns the bound address.
  // Precondition: a task of normal priority is running.
  Result<std::string> listen(const std::string& address);
  // Starts to campaign for the leadership. Nodes learn advertised_address, and clients api_address.
  void start(std::string advertised_address, const std::string& api_address = "");
  // Ends the term and lets a standby take over at once.
  Task<> stop();

  // Runs one API call. Fails with kUnavailable unless this controller is the leader until the call ends.
  Task<Result<>> handle_api_call(std::string method_name, std::shared_ptr<ApiStream> stream);

  bool is_serving() const { return is_serving_ && election_->is_lease_valid(); }
  bool is_catalog_writable() const { return writer_ != nullptr && writer_->check_writable(); }
  MetricsSnapshot collect_metrics() const;

 private:
  template <typename Function>
  std::invoke_result_t<Function&, LeadershipTerm&> run_in_term(Function function);
  template <typename Status, typename Response>
  Task<Result<rpc::Reply<Response>>> serve_report(Task<Result<Response>> (*handle_report)(LeadershipTerm&,
                                                                                          Status),
                                                  Status status);
  Failure make_standby_error() const;
  Task<> campaign_forever(std::string advertised_address, Entry registration);
  Task<Result<>> lead_until_deposed(std::unique_ptr<RecordFollower> follower);
  Task<Result<>> run_term(Catalog& catalog, std::unique_ptr<UnusedInventory>& preloaded,
                          TimePoint load_start_time);
  Task<Result<>> check_access(LeadershipTerm& term, Access access) const;
  Task<Result<wire::MigrationStatus>> handle_external_migration(LeadershipTerm& term,
                                                                wire::ExternalMigrationRequest request) const;
  Task<> serve_after_first_reports();

  Runtime& runtime_;
  MetadataStore& store_;
  ControllerOptions options_;
  const LeaseRunner lease_runner_;
  const ApiRouter router_;
  ControllerDirectory directory_{store_};
  std::optional<LeaderElection> election_;
  bool is_leader_ = false;
  // Not null while this controller is the leader and has loaded its records.
  LeadershipTerm* term_ = nullptr;
  Condition term_started_;
  const MetadataWriter* writer_ = nullptr;
  bool is_serving_ = false;
  uint64_t term_count_ = 0;
  TimePoint term_start_time_;
  TimePoint first_report_deadline_;
  TaskScope campaign_;
  rpc::ClientPool probe_clients_{runtime_};
  rpc::Server server_;
};

}  // namespace handoff::controller
