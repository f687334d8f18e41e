#include "host/host.h"

#include "base/common/log.h"
#include "base/common/version.h"
#include "base/io/combinators.h"
#include "host/host_metrics.h"
#include "host/requests/control_requests.h"
#include "host/requests/drain_requests.h"
#include "host/requests/handoff_requests.h"
#include "host/requests/traffic_requests.h"
#include "protocol/limits.h"
#include "protocol/methods/host_methods.h"
#include "protocol/run_lease.h"

namespace handoff::host {
namespace {

constexpr Duration kReportTimeout = 1s;
// It covers a failover to a controller that has to load its records first.
constexpr Duration kAnnouncementTimeout = 15s;
// The answer to an announcement waits for the catalog.
constexpr Duration kMaxAnnouncementReportTimeout = 4s;
constexpr Duration kInitialHoldTimeout = 5s;
constexpr Duration kMaxHoldTimeout = 10min;
constexpr Duration kCleanStopRetryInterval = 500ms;
// A recorded run deadline is then at most this much too early.
constexpr Duration kRecordUpdateInterval = 1s;
constexpr Duration kMaxRunLease = 24h;
constexpr int kMaxStoppedIncarnationCount = 16;

template <typename Request>
GroupId get_group_id(const Request& request) {
  if constexpr (requires { request.layout(); }) {
    return GroupId(request.layout().group_id());
  } else {
    return GroupId(request.group_id());
  }
}

// A process knows only the generations that it has seen itself.
template <typename Request>
Result<> check_incarnation(const Request& request, uint64_t incarnation) {
  if constexpr (requires { request.generation(); }) {
    if (request.has_generation() && request.generation().incarnation() != incarnation) {
      return make_error(ErrorCode::kStaleEpoch, "the request is for another process of this host");
    }
  }
  return {};
}

template <typename Response>
Task<Result<rpc::Reply<Response>>> wrap_in_reply(Task<Result<Response>> task) {
  CO_ASSIGN_OR_RETURN(Response response, co_await task);
  co_return rpc::Reply<Response>{std::move(response)};
}

ControllerLease make_controller_lease(const wire::HostStatus& status,
                                      const wire::HostReportResponse& response) {
  const Duration duration(std::min<uint64_t>(response.run_lease_ns(), kMaxRunLease.count()));
  const TimePoint report_time{Duration(status.time_ns())};
  ControllerLease lease{
      .end_time = report_time + wire::subtract_drift_margin(duration),
      .report_time = report_time,
      .confirmed_group_ids = {response.confirmed_group_ids().begin(), response.confirmed_group_ids().end()}};
  for (const wire::GroupStatus& group : status.groups()) {
    lease.group_epochs[GroupId(group.group_id())] = Epoch(group.epoch());
  }
  for (const GroupId group_id : decode_ids<GroupId>(response.excluded_group_ids())) {
    lease.group_epochs.erase(group_id);
  }
  // A shortened lease does not last for the restart. One of any other duration is host_restart_timeout.
  lease.is_for_restart = status.is_restarting() && duration > 0s && duration != wire::kMaxUnrecordedRunLease;
  return lease;
}

}  // namespace

Host::Host(const std::vector<Runtime*>& runtimes, HostOptions options)
    : runtimes_(runtimes),
      options_(std::move(options)),
      cache_pool_(options_.cache, runtimes),
      controller_(*runtimes[0], options_.controller_addresses),
      storage_check_(*runtimes[0]),
      shards_(runtimes) {
  identity_.set_name(options_.name);
  identity_.set_boot_id(options_.boot_id);
  identity_.set_incarnation(runtimes[0]->generate_random());
  identity_.set_checks_generations(true);
  identity_.set_software_version(get_software_version());
  // None, until start has read them.
  identity_.mutable_predecessors();
  identity_.mutable_labels()->insert(options_.labels.begin(), options_.labels.end());
  identity_.set_zone(options_.zone);
  identity_.set_vm_memory_capacity_bytes(options_.vm_memory_capacity_bytes);
  identity_.set_link_bytes_per_second(options_.link_bytes_per_second);
  identity_.set_max_vm_count(options_.max_vm_count);
  identity_.set_crash_cause(options_.crash_cause);
}

Task<Result<>> Host::start(CleanStop clean_stop, std::function<void()> before_adoption) {
  co_await directory_.load_files();
  co_await catalog_witness_.load_witness();
  *identity_.mutable_stopped_incarnations() = clean_stop.stopped_incarnations();
  std::ignore = save_host_record(/*is_stopping=*/false);
  revocations_.load_tokens(clean_stop);
  clean_stop.mutable_groups()->MergeFrom(clean_stop.incoming_groups());
  std::vector<Result<>> reopened(shards_.size());
  CO_RETURN_IF_ERROR(co_await shards_.start(
      [&](size_t shard_index) { return create_shard(shard_index, clean_stop, reopened[shard_index]); }));
  for (const Result<>& result : reopened) {
    CO_RETURN_IF_ERROR(result);
  }
  for (size_t index = 0; index < shards_.size(); ++index) {
    CO_RETURN_IF_ERROR(co_await shards_.call(
        *runtimes_[0], index, [this, index](HostShard& shard) { return accept_requests(shard, index); }));
  }
  const auto discard_unclaimed = [](HostShard& shard) -> Task<Result<>> {
    shard.cache_shard.discard_unclaimed_groups();
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await shards_.call(*runtimes_[0], 0, discard_unclaimed));
  // No VM is adopted before this, so a start that fails leaves the guests and the record to the next one.
  before_adoption();
  const auto resume_groups = [](HostShard& shard) -> Task<Result<>> {
    shard.groups.resume_suspended_groups();
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await run_all(shards_.call_all(*runtimes_[0], resume_groups)));
  log_info("host started: name={} address={} incarnation={:x} suspended_group_count={}", options_.name,
           identity_.address(), identity_.incarnation(), clean_stop.groups_size());
  co_await incarnations_.record_start(identity_,
                                      directory_.get_cluster_id() != 0 || !clean_stop.groups().empty());
  reporter_.spawn(save_witnesses_periodically());
  if (options_.record_store) {
    reporter_.spawn([this]() -> Task<> {
      while (true) {
        co_await sleep_for(kRecordUpdateInterval);
        if (const Result<> saved = co_await refresh_group_records(); !saved) {
          log_warning("cannot refresh the groups' records: error={}", saved.error().message);
        }
      }
    });
  }
  if (!options_.controller_addresses.empty()) {
    reporter_.spawn(send_periodic_reports());
  }
  if (const Result<> removed =
          co_await remove_clean_stop(runtimes_[0]->get_file_system(), options_.data_directory);
      !removed) {
    log_warning("cannot remove the clean-stop record: error={}", removed.error().message);
  }
  co_return {};
}

Task<uint64_t> Host::sum_over_shards(uint64_t (GroupTable::*get_value)() const) {
  const auto get_shard_value = [get_value](HostShard& shard) -> Task<Result<uint64_t>> {
    co_return (shard.groups.*get_value)();
  };
  uint64_t sum = 0;
  for (const auto& value : co_await collect_results(shards_.call_all(*runtimes_[0], get_shard_value))) {
    sum += value.value_or(0);
  }
  co_return sum;
}

// Until the announcement, an operator can still migrate or close whatever needs the space.
Task<> Host::reserve_clean_stop(CleanStopWriter& writer) {
  for (bool has_failed = false;; co_await sleep_for(kCleanStopRetryInterval)) {
    CleanStop tokens;
    revocations_.copy_tokens(tokens);
    const uint64_t group_size = co_await sum_over_shards(&GroupTable::get_max_suspended_size);
    // A stop without groups does not wait for the file.
    const uint64_t size = group_size == 0 ? 0 : group_size + tokens.ByteSizeLong();
    const Result<> reserved = co_await writer.reserve_space(size);
    if (reserved) {
      co_return;
    }
    if (!std::exchange(has_failed, true)) {
      log_error("the stop waits until the clean-stop record can be written: size={} error={}", size,
                reserved.error().message);
    }
  }
}

// Fails if a guest has no lease for the restart at `deadline`.
Task<Result<>> Host::wait_for_restart_leases(TimePoint deadline) {
  for (Duration timeout = kReportTimeout;; timeout = std::min(2 * timeout, kMaxAnnouncementReportTimeout)) {
    const uint64_t missing_count = co_await sum_over_shards(&GroupTable::count_missing_restart_leases);
    if (missing_count == 0 || options_.controller_addresses.empty()) {
      co_return {};
    }
    if (get_time() >= deadline) {
      co_return make_error(ErrorCode::kTimeout,
                           "no controller with a writable catalog has granted the run lease for a restart; a "
                           "second signal kills the guests and exits: guest_count={}",
                           missing_count);
    }
    co_await sleep_for(wire::kReportRetryInterval);
    std::ignore = co_await run_with_timeout(send_report(timeout), deadline - get_time(), "the announcement");
  }
}

Task<> Host::flush_while_serving(StopKind kind) {
  const auto flush_groups = [kind](HostShard& shard) -> Task<Result<>> {
    co_await shard.groups.flush_while_serving(kind);
    co_return {};
  };
  std::ignore = co_await run_all(shards_.call_all(*runtimes_[0], flush_groups));
}

// The guests are served until nothing that another group, the file system or a controller does can delay the
// exit.
Task<> Host::prepare_suspension(CleanStopWriter* writer) {
  const StopKind kind = writer != nullptr ? StopKind::kExit : StopKind::kReload;
  for (Duration timeout = kInitialHoldTimeout;;) {
    co_await flush_while_serving(kind);
    if (writer != nullptr) {
      co_await reserve_clean_stop(*writer);
    }
    const Result<> held = co_await announce_and_hold(kind, timeout);
    if (held) {
      co_return;
    }
    log_warning("the stop serves the guests again, and waits: cause={:?}", held.error().message);
    // The operator may have to close the group that blocks the stop. The granted leases remain valid.
    identity_.set_is_restarting(false);
  }
}

Task<Result<>> Host::announce_and_hold(StopKind kind, Duration& next_hold_timeout) {
  const TimePoint deadline = get_time() + kAnnouncementTimeout;
  identity_.set_is_restarting(true);
  std::ignore = co_await send_report(kReportTimeout);
  // A reload needs no lease: if its daemon fails, the launcher returns to this one's files at once.
  const Result<> granted = co_await wait_for_restart_leases(deadline);
  CO_RETURN_IF_ERROR(kind == StopKind::kExit ? granted : Result<>());
  const Duration hold_timeout =
      std::exchange(next_hold_timeout, std::min(2 * next_hold_timeout, kMaxHoldTimeout));
  const auto hold_groups = [kind, hold_timeout](HostShard& shard) -> Task<Result<>> {
    if (!co_await shard.groups.hold_requests_and_flush(kind, hold_timeout)) {
      co_return make_error(ErrorCode::kTimeout, "a group has dirty data or a handoff");
    }
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await run_all(shards_.call_all(*runtimes_[0], hold_groups)));
  // A guest may have started or arrived since the announcement.
  const Result<> still_granted = co_await wait_for_restart_leases(deadline);
  co_return kind == StopKind::kExit ? still_granted : Result<>();
}

CleanStop Host::make_host_record(bool is_stopping) const {
  CleanStop record;
  *record.mutable_settings() = get_client_settings(options_, shards_.size());
  if (is_stopping) {
    const auto& stopped = identity_.stopped_incarnations();
    record.mutable_stopped_incarnations()->Assign(
        stopped.end() - std::min(stopped.size(), kMaxStoppedIncarnationCount - 1), stopped.end());
    record.add_stopped_incarnations(identity_.incarnation());
  }
  return record;
}

// Without it, the next daemon checks no settings and reports a crash.
Result<> Host::save_host_record(bool is_stopping) const {
  return options_.record_store ? options_.record_store->refresh_record(
                                     kHostRecordKey, make_host_record(is_stopping).SerializeAsString())
                               : Result<>();
}

Task<Result<>> Host::refresh_group_records() {
  const auto refresh_records = [](HostShard& shard) { return shard.groups.refresh_records(); };
  // run_all would cancel the other shards after a failure.
  for (const Result<>& saved : co_await collect_results(shards_.call_all(*runtimes_[0], refresh_records))) {
    CO_RETURN_IF_ERROR(saved);
  }
  co_return {};
}

Task<Result<>> Host::prepare_reload() {
  // A refusal at this point has cancelled no handoff.
  CO_RETURN_IF_ERROR(co_await refresh_group_records());
  co_await collect_witnesses();
  co_await directory_.save_witnesses();
  co_await prepare_suspension(nullptr);
  Result<> saved = co_await refresh_group_records();
  if (saved) {
    saved = save_host_record(/*is_stopping=*/true);
  }
  if (!saved) {
    identity_.set_is_restarting(false);
    co_await flush_while_serving(StopKind::kReload);
  }
  co_return saved;
}

Task<Result<>> Host::suspend_groups() {
  CleanStopWriter writer(runtimes_[0]->get_file_system(), options_.data_directory);
  co_await prepare_suspension(&writer);
  const auto suspend_shard = [](HostShard& shard) -> Task<Result<std::vector<SuspendedGroup>>> {
    co_return co_await shard.groups.suspend_groups();
  };
  CleanStop clean_stop = make_host_record(/*is_stopping=*/true);
  clean_stop.set_suspend_time_ns(get_time().time_since_epoch().count());
  for (auto& result : co_await collect_results(shards_.call_all(*runtimes_[0], suspend_shard))) {
    CO_ASSIGN_OR_RETURN(const auto groups, std::move(result));
    for (const SuspendedGroup& group : groups) {
      const bool is_incoming = group.definition().mode() == wire::OPEN_MODE_INCOMING;
      *(is_incoming ? clean_stop.add_incoming_groups() : clean_stop.add_groups()) = group;
    }
  }
  revocations_.copy_tokens(clean_stop);
  co_await collect_witnesses();
  co_await directory_.save_witnesses();
  for (Result<> written; !(written = co_await writer.write_record(clean_stop));) {
    log_error("cannot write the clean-stop record: group_count={} error={}", clean_stop.groups_size(),
              written.error().message);
    if (clean_stop.groups().empty()) {
      break;
    }
    co_await sleep_for(kCleanStopRetryInterval);
  }
  // Another host may acquire the disks before this one returns with the witnesses of its last flushes.
  if (co_await sum_over_shards(&GroupTable::get_removed_group_count) != reported_removed_group_count_) {
    std::ignore = co_await run_with_timeout(send_report(kReportTimeout), kReportTimeout, "the last report");
  }
  co_return {};
}

Task<Result<>> Host::stop_shards() {
  reporter_.cancel_all();
  catalog_witness_.stop_writing();
  hook_server_.reset();
  return shards_.stop();
}

Task<MetricsSnapshot> Host::collect_metrics() {
  const auto collect = [](HostShard& shard) -> Task<Result<MetricsSnapshot>> {
    co_return collect_shard_metrics(shard);
  };
  MetricsSnapshot total;
  for (const auto& snapshot : co_await collect_results(shards_.call_all(*runtimes_[0], collect))) {
    total.merge(snapshot.value_or(MetricsSnapshot()));
  }
  total.add_counter("handoff_host_migration_sent_bytes_total",
                    "RAM, warm blocks and writeback that were sent for migrations.",
                    migration_limiter_->get_reserved_bytes());
  total.add_counter("handoff_host_memory_compression_saved_bytes_total",
                    "The bytes by which compression has shrunk the RAM of outgoing migrations.",
                    options_.compression_budget ? options_.compression_budget->get_saved_bytes() : 0);
  co_return total;
}

Task<Result<std::unique_ptr<HostShard>>> Host::create_shard(size_t shard_index, const CleanStop& clean_stop,
                                                            Result<>& reopened) {
  Runtime& runtime = *runtimes_[shard_index];
  const std::string socket_path = options_.socket_directory + "/" + get_nbd_socket_name(shard_index);
  CO_ASSIGN_OR_RETURN(auto nbd_listener, runtime.get_network().listen("unix:" + socket_path));
  auto shard = std::make_unique<HostShard>(runtime, shard_index, options_, cache_pool_, migration_limiter_,
                                           copy_schedulers_, socket_path, std::move(nbd_listener));

  shard->storage_pool.add_witnesses(directory_.list_witnesses());
  reopened = reopen_groups(*shard, shard_index, clean_stop);
  co_return std::move(shard);
}

Result<> Host::reopen_groups(HostShard& shard, size_t shard_index, const CleanStop& clean_stop) const {
  for (const SuspendedGroup& suspended : clean_stop.groups()) {
    if (get_shard_index(get_group_id(suspended.definition())) == shard_index) {
      ASSIGN_OR_RETURN(HostedGroup * group, shard.groups.add_group(suspended.definition().layout(), {},
                                                                   AttachmentId(suspended.attachment_id())));
      group->open_suspended(suspended);
      if (suspended.definition().has_vm()) {
        const bool is_same_boot = clean_stop.settings().boot_id() == options_.boot_id;
        shard.groups.record_restart(*group, get_group_id(suspended.definition()),
                                    TimePoint(Duration(is_same_boot ? clean_stop.suspend_time_ns() : 0)));
      }
    }
  }
  return {};
}

Task<Result<>> Host::accept_requests(HostShard& shard, size_t shard_index) {
  Runtime& runtime = *runtimes_[shard_index];
  const auto is_local_group = [this, shard_index](GroupId group_id) {
    return get_shard_index(group_id) == shard_index;
  };
  register_control_requests(shard.rpc_server, runtime);
  register_drain_requests(shard.rpc_server, runtime, shards_);
  register_traffic_requests(shard.rpc_server, runtime, shards_);
  register_handoff_requests(shard.rpc_server, shard.groups, revocations_, identity_.incarnation(),
                            is_local_group);
  CO_ASSIGN_OR_RETURN(auto listener, runtime.get_network().listen_for_peers(options_.listen_address));
  const std::string bound_address = listener->get_address();
  shard.rpc_server.accept_from(divert_memory_channels(std::move(listener), shard.groups, shard.link_probes));
  if (!options_.migration_address.empty()) {
    CO_ASSIGN_OR_RETURN(listener, runtime.get_network().listen_for_peers(options_.migration_address));
    shard.rpc_server.accept_from(
        divert_memory_channels(std::move(listener), shard.groups, shard.link_probes));
  }
  if (shard_index == 0 && !options_.hook_socket_path.empty()) {
    CO_ASSIGN_OR_RETURN(auto hook_listener,
                        runtime.get_network().listen("unix:" + options_.hook_socket_path));
    hook_server_.emplace(runtime, options_, controller_, shards_, std::move(hook_listener));
  }
  if (shard_index == 0) {
    identity_.set_address(options_.advertise_address.empty() ? bound_address : options_.advertise_address);
  }
  co_return {};
}

void Host::register_control_requests(rpc::Server& server, Runtime& runtime) {
  const auto route_by_group = [&]<typename Request, typename Response>(
                                  const rpc::Method<Request, Response>& method,
                                  Task<Result<Response>> (*execute)(GroupTable&, Request)) {
    server.register_handler(method,
                            [this, &runtime, execute, incarnation = identity_.incarnation()](
                                rpc::Call<Request> call) -> Task<Result<rpc::Reply<Response>>> {
                              CO_RETURN_IF_ERROR(check_incarnation(call.message, incarnation));
                              const size_t shard_index = get_shard_index(get_group_id(call.message));
                              auto execution = shards_.call(
                                  runtime, shard_index,
                                  [execute, request = std::move(call.message)](HostShard& shard) {
                                    return execute(shard.groups, request);
                                  });
                              co_return co_await wrap_in_reply(std::move(execution));
                            });
  };
  route_by_group(wire::kOpenGroup, open_group);
  route_by_group(wire::kCloseGroup, close_group);
  route_by_group(wire::kDescribeGroup, describe_group);
  route_by_group(wire::kFenceGroup, fence_group);
  route_by_group(wire::kReportResumption, report_resumption);
  route_by_group(wire::kUpdateLayout, update_layout);
  route_by_group(wire::kReadLogEnd, read_log_end);
  route_by_group(wire::kReplaceDisks, replace_disks);
  route_by_group(wire::kSealDisks, seal_disks);
  route_by_group(wire::kInspectDomain, inspect_domain);
  route_by_group(wire::kBindDomain, bind_domain);
  route_by_group(wire::kChangeDomain, change_domain);
  route_by_group(wire::kResizeDisk, resize_disk);
  route_by_group(wire::kStartMigration, start_migration);
  route_by_group(wire::kGetMigration, get_migration);
  route_by_group(wire::kCancelMigration, cancel_migration);
  route_by_group(wire::kReadConsole, read_console);
  route_by_group(wire::kPressPowerButton, press_power_button);
  route_by_group(wire::kGetResponseDelay, get_response_delay);
  server.register_handler(wire::kFenceCommands, [this, &runtime](const rpc::Call<wire::Empty>& /*call*/) {
    return wrap_in_reply(shards_.call(runtime, 0, [this](HostShard& /*shard*/) { return fence_commands(); }));
  });
  server.register_handler(wire::kPingServers, [&runtime](const rpc::Call<wire::PingServersRequest>& call) {
    return wrap_in_reply(ping_servers_once(runtime, call.message));
  });
  server.register_handler(wire::kGetHostStatus, [this, &runtime](const rpc::Call<wire::Empty>& /*call*/) {
    return wrap_in_reply(shards_.call(runtime, 0, [this](HostShard& /*shard*/) { return collect_status(); }));
  });
}

size_t Host::get_shard_index(GroupId group_id) const {
  return wire::get_group_shard_key(group_id) % shards_.size();
}

Task<Result<wire::HostStatus>> Host::collect_status() {
  identity_.set_status_sequence(identity_.status_sequence() + 1);
  wire::HostStatus total = identity_;
  total.set_cluster_id(directory_.get_cluster_id());
  const TimePoint now = get_time();
  total.set_time_ns(now.time_since_epoch().count());
  total.set_run_lease_remaining_ns((std::max(run_lease_end_time_, now) - now).count());
  options_.add_driver_status(total);
  for (const std::string& address : options_.get_machine_addresses()) {
    total.add_machine_addresses(address);
  }
  const auto collect = [](HostShard& shard) -> Task<Result<wire::HostStatus>> {
    wire::HostStatus status;
    shard.groups.add_status(status);
    status.add_holder_incarnations(shard.storage_pool.get_incarnation());
    *status.mutable_cache() = shard.cache_shard.get_stats();
    co_return status;
  };
  for (auto& result : co_await collect_results(shards_.call_all(*runtimes_[0], collect))) {
    CO_ASSIGN_OR_RETURN(const wire::HostStatus status, std::move(result));
    cache::add_stats(*total.mutable_cache(), status.cache());
    total.mutable_groups()->MergeFrom(status.groups());
    total.mutable_holder_incarnations()->MergeFrom(status.holder_incarnations());
    total.mutable_group_loads()->MergeFrom(status.group_loads());
    total.mutable_io_waits()->MergeFrom(status.io_waits());
    total.mutable_migrations()->MergeFrom(status.migrations());
    total.mutable_unreachable_server_ids()->MergeFrom(status.unreachable_server_ids());
  }
  storage_check_.add_status(total);
  total.set_platform(options_.platform);
  total.set_certificate_expiry_time_ns(options_.get_certificate_expiry_time_ns());
  // Read last: a status that lacks a suspended group must have this flag.
  total.set_is_restarting(identity_.is_restarting());
  co_return total;
}

Task<Result<wire::HostStatus>> Host::fence_commands() {
  identity_.set_status_sequence(identity_.status_sequence() + 1);
  const auto set_fence = [fence = wire::get_status_id(identity_)](HostShard& shard) -> Task<Result<>> {
    shard.groups.set_fence(fence);
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await run_all(shards_.call_all(*runtimes_[0], set_fence)));
  co_return co_await collect_status();
}

Task<Result<>> Host::send_report(Duration timeout) {
  CO_ASSIGN_OR_RETURN(wire::HostStatus status, co_await collect_status());
  // No request carries the witnesses of a removed group. The repetition reaches a leader that has lost them.
  const uint64_t removed_group_count = co_await sum_over_shards(&GroupTable::get_removed_group_count);
  const bool should_add_witnesses =
      removed_group_count != reported_removed_group_count_ || get_time() >= next_witness_report_time_;
  if (should_add_witnesses) {
    co_await collect_witnesses();
    const std::vector<wire::ServerWitness> witnesses = directory_.list_witnesses();
    status.mutable_witnesses()->Assign(witnesses.begin(), witnesses.end());
  }
  *status.mutable_catalog() = catalog_witness_.get_witness();
  CO_ASSIGN_OR_RETURN(const wire::HostReportResponse response,
                      co_await host_reporter_.send_report(status, timeout));
  if (should_add_witnesses) {
    reported_removed_group_count_ = removed_group_count;
    next_witness_report_time_ = get_time() + wire::kWitnessSaveInterval;
  }
  directory_.adopt_cluster_id(ClusterId(response.cluster_id()));
  catalog_witness_.merge_witness(response.catalog());
  storage_check_.ping_servers(response.check_servers());
  const ControllerLease lease = make_controller_lease(status, response);
  run_lease_end_time_ = std::max(run_lease_end_time_, lease.end_time);
  const auto record_lease = [lease](HostShard& shard) -> Task<Result<>> {
    shard.groups.record_controller_lease(lease);
    shard.groups.get_io_waits().erase_reported_waits(lease.report_time);
    co_return {};
  };
  co_return co_await run_all(shards_.call_all(*runtimes_[0], record_lease));
}

Task<> Host::send_periodic_reports() {
  while (true) {
    const Result<> sent = co_await send_report(kReportTimeout);
    co_await sleep_for(sent ? wire::kReportInterval : wire::kReportRetryInterval);
  }
}

Task<> Host::collect_witnesses() {
  const auto list_witnesses = [](HostShard& shard) -> Task<Result<std::vector<wire::ServerWitness>>> {
    co_return shard.storage_pool.list_witnesses();
  };
  for (const auto& result : co_await collect_results(shards_.call_all(*runtimes_[0], list_witnesses))) {
    if (result) {
      directory_.add_witnesses(*result);
    }
  }
}

Task<> Host::save_witnesses_periodically() {
  while (true) {
    co_await sleep_for(wire::kWitnessSaveInterval);
    co_await collect_witnesses();
    co_await directory_.save_witnesses();
  }
}

}  // namespace handoff::host
