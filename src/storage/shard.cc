#include "storage/shard.h"

#include "common/names.h"
#include "io/file_util.h"
#include "protocol/repair_methods.h"
#include "protocol/storage_methods.h"
#include "storage/engine/index_reserve.h"
#include "storage/peer_methods.h"

namespace handoff::storage {
namespace {

// The marker tells a formatted engine from one that was deleted and then created empty.
Task<Result<>> check_format_marker(engine::Engine& engine, const ShardLocation& location) {
  const std::string marker = fmt::format("{:016x} {}/{}", location.identity.server_id(), location.shard_index,
                                         location.identity.shard_count());
  if (location.is_new) {
    engine.set_attributes(kFormatMarkerLogId, marker);
    co_return co_await engine.wait_until_durable(kFormatMarkerLogId, wire::TRAFFIC_CLASS_SWITCHOVER);
  }
  if (const engine::LogState* log = engine.find_log(kFormatMarkerLogId);
      log == nullptr || log->attributes != marker) {
    co_return make_error(ErrorCode::kCorruption, "{} is empty or belongs to another shard",
                         location.directory);
  }
  co_return {};
}

// Only a controller may act under a name that is not in its certificate.
Result<> check_sender_name(const std::string& name, const std::optional<PeerIdentity>& peer) {
  RETURN_IF_ERROR(validate_name("sender", name));
  if (peer && peer->role != Role::kController && peer->name != name) {
    return make_error(ErrorCode::kPermissionDenied, "peer {} may not act as {}", quote_text(peer->name),
                      quote_text(name));
  }
  return {};
}

}  // namespace

Task<Result<std::unique_ptr<Shard>>> Shard::open(Runtime& runtime, engine::DeviceThrottle& throttle,
                                                 std::shared_ptr<engine::DeviceActivity> device_activity,
                                                 ServerOptions options, ShardLocation location) {
  const uint64_t shard_count = location.identity.shard_count();
  std::unique_ptr<FileSystem> file_system =
      engine::create_throttled_file_system(runtime.get_file_system(), throttle);
  CO_RETURN_IF_ERROR(co_await create_directories_durably(runtime.get_file_system(), location.directory));
  CO_ASSIGN_OR_RETURN(auto index, co_await engine::open_index_using_reserve(runtime, options.open_index,
                                                                            location.directory + "/index",
                                                                            location.directory + "/data"));
  const engine::EngineOptions engine_options{.directory = location.directory + "/data",
                                             .capacity_bytes = options.capacity_bytes,
                                             .device_activity = std::move(device_activity)};
  CO_ASSIGN_OR_RETURN(auto engine,
                      co_await engine::open_engine(runtime, *file_system, std::move(index), engine_options));
  CO_RETURN_IF_ERROR(co_await check_format_marker(*engine, location));

  std::unique_ptr<Shard> shard(
      new Shard(runtime, std::move(location), std::move(file_system), std::move(engine)));
  CO_RETURN_IF_ERROR(shard->replicas_.load_replicas());
  co_await shard->witnesses_.load_entries();
  if (options.scrub_bytes_per_second > 0) {
    shard->scrubber_.start_passes(std::max<uint64_t>(options.scrub_bytes_per_second / shard_count, 1));
  }
  co_return std::move(shard);
}

Shard::Shard(Runtime& runtime, ShardLocation location, std::unique_ptr<FileSystem> file_system,
             std::unique_ptr<engine::Engine> engine)
    : location_(std::move(location)),
      file_system_(std::move(file_system)),
      engine_(std::move(engine)),
      start_id_(runtime.generate_random() | 1),
      recovered_counter_(engine_->get_durable_counter()),
      context_{runtime, *engine_, location_.identity.server_id()} {
  register_handlers();
  scope_.spawn([this]() -> Task<> { failure_.set_value(co_await engine_->wait_for_fault()); });
}

Task<Result<>> Shard::serve_until_failure() {
  serving_.set_value(true);
  verifier_.start_verifying();
  co_return Failure(co_await failure_.wait());
}

ShardReport Shard::make_report() const {
  ShardReport report{.durable_counter = engine_->get_durable_counter(),
                     .recovered_counter = recovered_counter_,
                     .replica_count = static_cast<uint64_t>(context_.replica_count),
                     .lease_holder_count = context_.leases.get_holder_count(),
                     .waiting_credit_count = context_.credits.get_waiting_count(),
                     .credit_waits = context_.credits.get_wait_histogram(),
                     .statistics = context_.statistics,
                     .engine = engine_->get_statistics()};
  report.is_full = engine_->is_full();
  report.unverified_replica_count = context_.unverified_log_ids.size();
  report.damaged_log_ids = context_.damaged_ranges.list_log_ids(ShardReport::kMaxDamagedLogCount);
  for (const auto& [peer, log_count] : context_.shared_log_counts) {
    report.peers.insert(report.peers.end(), peer);
  }
  return report;
}

template <typename Request>
Result<> Shard::check_call(const rpc::Call<Request>& call) {
  const Request& request = call.message;
  if constexpr (requires { request.log_id(); }) {
    // A client of another server_id may assume another shard count; check_witness rejects it.
    if (request.witness().server_id() == context_.server_id) {
      RETURN_IF_ERROR(check_log_id(request.log_id()));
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
        auto result = co_await start_handler(call);
        CO_RETURN_IF_ERROR(check_quarantine());
        CO_ASSIGN_OR_RETURN(auto response, std::move(result));
        rpc::Reply<Response> reply{std::move(response)};
        if constexpr (requires { reply.message.status(); }) {
          context_.statistics.stale_epoch_rejection_count +=
              reply.message.status() == wire::LOG_STATUS_STALE_EPOCH ? 1 : 0;
        }
        wire::ServerStamp& stamp = *reply.message.mutable_stamp();
        stamp.set_durable_counter(engine_->get_durable_counter());
        stamp.set_is_full(engine_->is_full());
        stamp.set_bulk_record_size(engine_->get_batch_target_size());
        stamp.set_start_id(start_id_);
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
  add_handler(wire::kCompareReplicas, scrubber_, &Scrubber::handle_compare);
  add_handler(wire::kBeginExport, exports_, &ExportService::handle_begin);
  add_handler(wire::kReadExportPage, exports_, &ExportService::handle_read_page);
  add_handler(wire::kReadExportTail, exports_, &ExportService::handle_read_tail);
  add_handler(wire::kEndExport, exports_, &ExportService::handle_end);
  add_handler(wire::kCatchUp, catch_up_, &CatchUpService::handle_catch_up);
  server_.register_handler(wire::kRecordCounters,
                           [this](rpc::Call<wire::RecordCountersRequest> call)
                               -> Task<Result<rpc::Reply<wire::RecordCountersResponse>>> {
                             CO_RETURN_IF_ERROR(check_sender_name(call.message.name(), call.peer));
                             CO_ASSIGN_OR_RETURN(auto response, witnesses_.record_counters(call.message));
                             co_return rpc::Reply<wire::RecordCountersResponse>{std::move(response)};
                           });
}

Result<> Shard::check_log_id(uint64_t log_id) const {
  const uint32_t shard_count = location_.identity.shard_count();
  if (log_id == 0 || log_id == kFormatMarkerLogId || log_id % shard_count != location_.shard_index) {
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
  const bool is_from_earlier_start = witness.start_id() != 0 && witness.start_id() != start_id_;
  const uint64_t counter = is_from_earlier_start ? recovered_counter_ : engine_->get_durable_counter();
  if (witness.durable_counter() > counter) {
    failure_.set_value(
        {ErrorCode::kCorruption,
         fmt::format("a client witnessed a rollback: shard_index={} durable_counter={} witnessed_counter={}",
                     location_.shard_index, counter, witness.durable_counter())});
  } else if (!engine_->get_status()) {
    failure_.set_value(engine_->get_status().error());
  }
  return check_quarantine();
}

Result<> Shard::check_quarantine() const {
  if (failure_.is_ready()) {
    return make_error(ErrorCode::kNotFound, "server is quarantined: server_id={:x}", context_.server_id);
  }
  return {};
}

}  // namespace handoff::storage
