#pragma once

#include "base/io/sharded.h"
#include "host/directory/clean_stop_file.h"
#include "host/directory/host_directory.h"
#include "host/directory/incarnation_history.h"
#include "host/directory/revocation_list.h"
#include "host/host_shard.h"
#include "host/hypervisor/memory/copy_scheduler.h"
#include "host/requests/hook_server.h"
#include "host/requests/storage_check.h"
#include "protocol/catalog_witness.h"
#include "protocol/host_reporter.h"
#include "protocol/witnesses.h"

namespace handoff::host {

// One incarnation of handoff-host. Its methods run on shard 0.
class Host {
 public:
  Host(const std::vector<Runtime*>& runtimes, HostOptions options);

  // Reopens the groups of `clean_stop` and removes its file, starts serving, and reports to the controllers.
  // It can fail only before it calls before_adoption, and has then destroyed nothing that it has inherited.
  Task<Result<>> start(CleanStop clean_stop, std::function<void()> before_adoption);
  // Flushes and detaches every group, and records a clean stop. It does not return while data is dirty, a
  // guest lacks its lease for the restart, or the record cannot be written.
  Task<Result<>> suspend_groups();
  // Ends the handoffs, and completes the records from which the next daemon reopens the groups. It does not
  // flush. The process must then exit at once, without destroying this object. After a failure it serves on.
  Task<Result<>> prepare_reload();
  // With real threads, this must precede destruction, also if start failed.
  Task<Result<>> stop_shards();

  Task<MetricsSnapshot> collect_metrics();

 private:
  // `reopened` gets the result of reopen_groups, because a failure would destroy the shard.
  Task<Result<std::unique_ptr<HostShard>>> create_shard(size_t shard_index, const CleanStop& clean_stop,
                                                        Result<>& reopened);
  Result<> reopen_groups(HostShard& shard, size_t shard_index, const CleanStop& clean_stop) const;
  Task<Result<>> accept_requests(HostShard& shard, size_t shard_index);
  void register_control_requests(rpc::Server& server, Runtime& runtime);
  size_t get_shard_index(GroupId group_id) const;
  Task<Result<wire::HostStatus>> collect_status();
  Task<Result<wire::HostStatus>> fence_commands();
  Task<uint64_t> sum_over_shards(uint64_t (GroupTable::*get_value)() const);
  // `writer` is null for a reload.
  Task<> prepare_suspension(CleanStopWriter* writer);
  // Also revokes a preparation, except for its announcement.
  Task<> flush_while_serving(StopKind kind);
  // Returns a CleanStop without groups.
  CleanStop make_host_record(bool is_stopping) const;
  Result<> save_host_record(bool is_stopping) const;
  Task<Result<>> refresh_group_records();
  Task<> reserve_clean_stop(CleanStopWriter& writer);
  // Each attempt to hold the requests doubles next_hold_timeout.
  Task<Result<>> announce_and_hold(StopKind kind, Duration& next_hold_timeout);
  Task<Result<>> wait_for_restart_leases(TimePoint deadline);
  // `timeout` applies to each controller.
  Task<Result<>> send_report(Duration timeout);
  Task<> send_periodic_reports();
  // Adds the shards' witnesses to directory_.
  Task<> collect_witnesses();
  Task<> save_witnesses_periodically();

  std::vector<Runtime*> runtimes_;
  HostOptions options_;
  // The fields that do not come from the shards.
  wire::HostStatus identity_;
  cache::CachePool cache_pool_;
  std::shared_ptr<BandwidthLimiter> migration_limiter_ = std::make_shared<BandwidthLimiter>();
  hypervisor::CopySchedulers copy_schedulers_{options_.link_bytes_per_second, migration_limiter_};
  wire::ControllerClient controller_;
  wire::HostReporter host_reporter_{controller_};
  StorageCheck storage_check_;
  IncarnationHistory incarnations_{runtimes_[0]->get_file_system(), options_};
  RevocationList revocations_{options_.record_store.get()};
  HostDirectory directory_{runtimes_[0]->get_file_system(), options_};
  wire::CatalogWitnessFile catalog_witness_{runtimes_[0]->get_file_system(), options_.data_directory,
                                            wire::kWitnessSaveInterval};
  // Both follow from the last answered report that had witnesses.
  uint64_t reported_removed_group_count_ = 0;
  TimePoint next_witness_report_time_ = TimePoint::min();
  TimePoint run_lease_end_time_ = TimePoint::min();
  Sharded<HostShard> shards_;
  std::optional<HookServer> hook_server_;
  TaskScope reporter_;
};

}  // namespace handoff::host
