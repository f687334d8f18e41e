#include "storage/shard.h"

#include "base/common/names.h"
#include "base/io/file_util.h"
#include "base/memory/bulk_memory.h"
#include "protocol/catalog_ids.h"
#include "protocol/methods/repair_methods.h"
#include "protocol/methods/storage_methods.h"
#include "protocol/witnesses.h"
#include "storage/engine/index/index_reserve.h"
#include "storage/messages/peer_methods.h"

namespace handoff::storage {
namespace {

// A shard whose device completes no write for this long is reported as offline. Its engine stays open,
// because the write may still complete.
constexpr Duration kWriteStallTimeout = 30s;

std::string make_format_marker(const ShardLocation& location) {
  return fmt::format("{:016x} {}/{}", location.identity.server_id(), location.shard_index,
                     location.identity.shard_count());
}

// Opening an engine would create what is missing, where the operator may yet put it back.
Task<Result<>> prepare_directory(FileSystem& file_system, const ShardLocation& location) {
  if (location.is_new) {
    co_return co_await create_directories_durably(file_system, location.directory);
  }
  for (const std::string& path : {location.directory + "/index", location.directory + "/data"}) {
    if (const auto is_empty = co_await file_system.is_directory_empty(path);
        is_empty ? *is_empty : is_empty.error().code == ErrorCode::kNotFound) {
      co_return make_error(ErrorCode::kNotFound, "{} is empty or missing", path);
    }
  }
  co_return co_await file_system.wait_for_direct_io(location.directory + "/data");
}

// The marker tells a formatted engine from one that was deleted and then created empty. It is written last.
Task<Result<ShardHistory>> start_history(engine::Engine& engine, const ShardLocation& location,
                                         BootRecord& boot_record, StartId start_id,
                                         std::optional<uint64_t> lost_counter) {
  const engine::LogState* marker = engine.find_log(kFormatMarkerLogId);
  if (!location.is_new && (marker == nullptr || marker->attributes != make_format_marker(location))) {
    co_return make_error(ErrorCode::kCorruption, "{} is empty or belongs to another shard",
                         location.directory);
  }
  auto history = co_await ShardHistory::add_start(engine, boot_record, start_id, lost_counter);
  if (history && location.is_new) {
    engine.set_attributes(kFormatMarkerLogId, make_format_marker(location));
    CO_RETURN_IF_ERROR(
        co_await engine.wait_until_durable(kFormatMarkerLogId, wire::TRAFFIC_CLASS_SWITCHOVER));
  }
  co_return std::move(history);
}

}  // namespace

Result<> check_sender_name(const std::string& name, const std::optional<PeerIdentity>& peer) {
  RETURN_IF_ERROR(validate_name("sender", name));
  if (peer && peer->role != Role::kController && peer->name != name) {
    return make_error(ErrorCode::kPermissionDenied, "peer {} may not act as {}", quote_text(peer->name),
                      quote_text(name));
  }
  return {};
}

Task<Result<std::unique_ptr<Shard>>> Shard::open(Runtime& runtime, engine::DeviceThrottle& throttle,
                                                 std::shared_ptr<engine::DeviceActivity> device_activity,
                                                 ServerOptions options, ShardLocation location,
                                                 BootRecord& boot_record,
                                                 std::optional<uint64_t> lost_counter) {
  const uint64_t shard_count = location.identity.shard_count();
  std::unique_ptr<FileSystem> file_system =
      engine::create_throttled_file_system(runtime.get_file_system(), throttle);
  populate_bulk_memory(flow::kMaxWindowSize);
  CO_RETURN_IF_ERROR(co_await prepare_directory(runtime.get_file_system(), location));
  CO_ASSIGN_OR_RETURN(auto index, co_await engine::open_index_using_reserve(runtime, options.open_index,
                                                                            location.directory + "/index",
                                                                            location.directory + "/data"));
  const engine::EngineOptions engine_options{
      .directory = location.directory + "/data",
      .capacity_bytes = options.capacity_bytes,
      .max_open_segment_count = options.max_open_segment_count / location.identity.shard_count() + 1,
      .limits_growth = options.limits_growth,
      .device_activity = std::move(device_activity)};
  CO_ASSIGN_OR_RETURN(auto engine,
                      co_await engine::open_engine(runtime, *file_system, std::move(index), engine_options));
  CO_ASSIGN_OR_RETURN(ShardHistory history,
                      co_await start_history(*engine, location, boot_record,
                                             StartId(runtime.generate_random() | 1), lost_counter));

  std::unique_ptr<Shard> shard(new Shard(runtime, std::move(location), std::move(file_system),
                                         std::move(engine), std::move(history), options.platform));
  CO_RETURN_IF_ERROR(shard->replicas_.load_replicas());
  if (options.scrub_bytes_per_second > 0) {
    shard->scrubber_.start_passes({std::max<uint64_t>(options.scrub_bytes_per_second / shard_count, 1),
                                   options.scrub_period, shard->location_.directory + "/scrub-cursor"});
  }
  co_return std::move(shard);
}

Shard::Shard(Runtime& runtime, ShardLocation location, std::unique_ptr<FileSystem> file_system,
             std::unique_ptr<engine::Engine> engine, ShardHistory history, wire::Platform platform)
    : location_(std::move(location)),
      file_system_(std::move(file_system)),
      engine_(std::move(engine)),
      history_(std::move(history)),
      platform_(platform),
      context_{runtime, *engine_, ServerId(location_.identity.server_id()), history_, location_.directory} {
  register_handlers();
  scope_.spawn([this]() -> Task<> { failure_.set_value(co_await engine_->wait_for_fault()); });
}

void Shard::start_serving() {
  serving_.set_value(true);
  verifier_.start_verifying();
  engine_->set_corruption_handler(std::bind_front(&Scrubber::schedule_repair, &scrubber_));
}

wire::ServerWitness Shard::get_witness() const {
  wire::ServerWitness witness;
  witness.set_shard_index(location_.shard_index);
  witness.set_start_id(history_.get_start_id());
  witness.set_durable_counter(history_.get_durable_counter());
  return witness;
}

ShardReport Shard::make_report() const {
  ShardReport report{.witness = get_witness(),
                     .recovered_counter = history_.get_recovered_counter(),
                     .replica_count = static_cast<uint64_t>(context_.replica_count),
                     .resident_tombstone_count = replicas_.get_entries().size() - context_.replica_count,
                     .lease_holder_count = context_.leases.get_holder_count(),
                     .statistics = context_.statistics,
                     .engine = engine_->get_statistics()};
  if (report.engine.pending_write_duration >= kWriteStallTimeout) {
    report.fault = Error{ErrorCode::kTimeout, fmt::format("the device has completed no write for {}s",
                                                          report.engine.pending_write_duration / 1s)};
  }
  report.is_full = engine_->is_full();
  report.refused_log_ids = engine_->list_refused_logs();
  report.scrub = scrubber_.get_progress();
  report.unverified_replica_count = context_.unverified_log_ids.size();
  report.damaged_log_ids = context_.damaged_ranges.list_log_ids(ShardReport::kMaxDamagedLogCount);
  report.untrusted_replica_count = context_.untrusted_log_ids.size();
  for (const auto& [peer, log_count] : context_.shared_log_counts) {
    report.peers.insert(report.peers.end(), peer);
  }
  return report;
}

template <typename Request>
Result<> Shard::check_call(const rpc::Call<Request>& call) {
  const Request& request = call.message;
  if constexpr (requires { request.log_id(); }) {
    if (call.peer && call.peer->role == Role::kHost && wire::is_catalog_log_id(request.log_id())) {
      return make_error(ErrorCode::kPermissionDenied, "host {} may not access the catalog's log",
                        quote_text(call.peer->name));
    }
    // A client of another server_id may assume another shard count; check_witness rejects it.
    if (request.witness().server_id() == context_.server_id) {
      RETURN_IF_ERROR(check_log_id(LogId(request.log_id())));
    }
  }
  if constexpr (requires { request.holder(); }) {
    RETURN_IF_ERROR(check_sender_name(request.holder().host_name(), call.peer));
  }
  if constexpr (requires { request.traffic_class(); }) {
    if (!wire::TrafficClass_IsValid(request.traffic_class())) {
      return make_error(ErrorCode::kInvalidArgument, "unknown traffic_class={}",
                        static_cast<int>(request.traffic_class()));
    }
  }
  return check_witness(request.witness());
}

template <typename Request, typename Response, typename Service, typename Handler>
void Shard::add_handler(const rpc::Method<Request, Response>& method, Service& service, Handler handler) {
  const auto start_handler = [&service, handler](const rpc::Call<Request>& call) {
    if constexpr (std::invocable<Handler, Service&, const Request&>) {
      return (service.*handler)(call.message);
    } else {
      return (service.*handler)(call.message, call.payload);
    }
  };
  server_.register_handler(
      method, [this, start_handler](rpc::Call<Request> call) -> Task<Result<rpc::Reply<Response>>> {
        if (!serving_.is_ready()) {
          co_await serving_.wait();
        }
        CO_RETURN_IF_ERROR(check_call(call));
        std::optional<ReplicaTable::Pin> pin;
        if constexpr (requires { call.message.log_id(); }) {
          pin.emplace(replicas_, LogId(call.message.log_id()));
          if (replicas_.find_entry(LogId(call.message.log_id())) == nullptr) {
            const Result<> restored = co_await replicas_.restore_tombstone(LogId(call.message.log_id()));
            CO_RETURN_IF_ERROR(check_failure());
            CO_RETURN_IF_ERROR(restored);
          }
        }
        auto result = co_await start_handler(call);
        CO_RETURN_IF_ERROR(check_failure());
        CO_ASSIGN_OR_RETURN(auto response, std::move(result));
        rpc::Reply<Response> reply{std::move(response)};
        if constexpr (requires { reply.message.status(); }) {
          context_.statistics.stale_epoch_rejection_count +=
              reply.message.status() == wire::LOG_STATUS_STALE_EPOCH ? 1 : 0;
        }
        wire::ServerStamp& stamp = *reply.message.mutable_stamp();
        stamp.set_durable_counter(history_.issue_counter());
        stamp.set_is_full(engine_->is_full());
        for (const LogId log_id : engine_->list_refused_logs()) {
          stamp.add_refused_log_ids(log_id);
        }
        stamp.set_bulk_record_size(engine_->get_batch_target_size());
        stamp.set_start_id(history_.get_start_id());
        stamp.set_platform(platform_);
        co_return std::move(reply);
      });
}

void Shard::register_handlers() {
  add_handler(wire::kProbe, consensus_, &ConsensusService::handle_probe);
  add_handler(wire::kFence, consensus_, &ConsensusService::handle_fence);
  add_handler(wire::kAppend, consensus_, &ConsensusService::handle_append);
  add_handler(wire::kHeartbeat, consensus_, &ConsensusService::handle_heartbeat);
  add_handler(wire::kRequestCredit, consensus_, &ConsensusService::handle_credit_request);
  add_handler(wire::kForwardPayload, forwarding_, &ForwardingService::handle_forward);
  add_handler(wire::kStagePayload, forwarding_, &ForwardingService::handle_stage);
  add_handler(wire::kCreateLog, membership_, &MembershipService::handle_create_log);
  add_handler(wire::kSetMembership, membership_, &MembershipService::handle_set_membership);
  add_handler(wire::kDeleteLog, membership_, &MembershipService::handle_delete_log);
  add_handler(wire::kListLogs, membership_, &MembershipService::handle_list_logs);
  add_handler(wire::kRead, reads_, &ReadService::handle_read);
  add_handler(wire::kReadTail, reads_, &ReadService::handle_read_tail);
  add_handler(wire::kReadPage, scrubber_, &Scrubber::handle_read_page);
  add_handler(wire::kRecoverSectors, sector_recovery_, &SectorRecoveryService::handle_sector_recovery);
  add_handler(wire::kCompareReplicas, scrubber_, &Scrubber::handle_compare);
  add_handler(wire::kBeginExport, exports_, &ExportService::handle_begin);
  add_handler(wire::kReadExportPage, exports_, &ExportService::handle_read_page);
  add_handler(wire::kReadExportTail, exports_, &ExportService::handle_read_tail);
  add_handler(wire::kEndExport, exports_, &ExportService::handle_end);
  add_handler(wire::kCatchUp, catch_up_, &CatchUpService::handle_catch_up);
  add_handler(wire::kResolvePartialCopy, partial_copies_, &PartialCopyService::handle_resolve);
  add_handler(wire::kSetLabel, membership_, &MembershipService::handle_set_label);
  add_handler(wire::kTestWrite, *this, &Shard::handle_test_write);
}

Task<Result<wire::TestWriteResponse>> Shard::handle_test_write(const wire::TestWriteRequest& /*request*/) {
  CO_RETURN_IF_ERROR(co_await engine_->test_write());
  co_return wire::TestWriteResponse();
}

Result<> Shard::check_log_id(LogId log_id) const {
  const uint32_t shard_count = location_.identity.shard_count();
  if (is_reserved_log_id(log_id) || log_id % shard_count != location_.shard_index) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "log_id is reserved or belongs to another shard: log_id={} shard_index={} shard_count={}", log_id,
        location_.shard_index, shard_count);
  }
  return {};
}

Result<> Shard::check_witness(const wire::ServerWitness& witness) {
  if (witness.server_id() != context_.server_id) {
    return make_error(ErrorCode::kNotFound,
                      "request is for another server: server_id={:x} actual_server_id={:x}",
                      witness.server_id(), context_.server_id);
  }
  return check_counter(witness);
}

Result<> Shard::check_counter(const wire::ServerWitness& witness) {
  const uint64_t witnessed_counter = witness.durable_counter();
  if (const uint64_t counter = history_.get_final_counter(StartId(witness.start_id()));
      witnessed_counter > counter) {
    // One bad request must not use up the generations.
    if (wire::get_generation(witnessed_counter - counter) > wire::kMaxGeneration / 16) {
      return make_error(ErrorCode::kInvalidArgument, "no shard has issued witnessed_counter={}",
                        witnessed_counter);
    }
    lost_counter_ = std::max(lost_counter_.value_or(0), witnessed_counter);
    history_.invalidate_boot_record();
    failure_.set_value({ErrorCode::kCorruption,
                        fmt::format("a witness proves a rollback: durable_counter={} witnessed_counter={}",
                                    counter, witnessed_counter)});
  }
  return check_failure();
}

Result<> Shard::check_failure() const {
  if (failure_.is_ready() || !engine_->get_status()) {
    return make_error(ErrorCode::kUnavailable, "shard is being quarantined: shard_index={}",
                      location_.shard_index);
  }
  return {};
}

}  // namespace handoff::storage
