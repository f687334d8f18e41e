#include "storage/read_service.h"

#include "protocol/extents.h"
#include "protocol/limits.h"
#include "storage/digest.h"
#include "storage/record_codec.h"

namespace handoff::storage {
namespace {

constexpr int kDigestReadsPerPage = 16;
constexpr uint64_t kDigestReadSize = kMiB;

}  // namespace

Task<Result<rpc::Reply<wire::ReadResponse>>> ReadService::handle_read(const wire::ReadRequest& request) {
  const ByteRange range{request.offset(), request.length()};
  CO_RETURN_IF_ERROR(wire::validate_range(range));
  rpc::Reply<wire::ReadResponse> reply;
  wire::ReadResponse& response = reply.message;
  response.set_status(admit_read(request.log_id(), request.epoch(), request.minimum()));
  if (const Replica* replica = replicas_.find_entry(request.log_id())) {
    response.set_membership_number(replica->get_membership_number());
  }
  if (response.status() != wire::LOG_STATUS_OK) {
    CO_RETURN_IF_ERROR(co_await replicas_.wait_for_attributes(request.log_id()));
  } else if (request.allocation_only()) {
    CO_ASSIGN_OR_RETURN(const auto extents,
                        co_await context_.engine.read_allocation(request.log_id(), range));
    *response.mutable_extents() = wire::encode_extents(extents);
  } else {
    CO_ASSIGN_OR_RETURN(auto data, co_await read_range(request.log_id(), range, request.traffic_class()));
    rpc::Reply<wire::ExtentPage> page = encode_page(std::move(data));
    response.mutable_extents()->Swap(page.message.mutable_extents());
    response.set_payload_crc32c(page.message.payload_crc32c());
    reply.payload = std::move(page.payload);
  }
  co_return std::move(reply);
}

Task<Result<rpc::Reply<wire::ReadTailResponse>>> ReadService::handle_read_tail(
    const wire::ReadTailRequest& request) {
  const uint64_t log_id = request.log_id();
  const auto read_record = [&](uint64_t sequence) {
    return context_.engine.read_tail_record(log_id, sequence);
  };
  // A commit, truncation or catch-up during the reads invalidates them.
  for (int attempt_count = 0; attempt_count < 4; ++attempt_count) {
    if (const wire::LogStatus status = admit_read(log_id, request.epoch(), {});
        status != wire::LOG_STATUS_OK) {
      CO_RETURN_IF_ERROR(co_await replicas_.wait_for_attributes(log_id));
      rpc::Reply<wire::ReadTailResponse> rejection;
      rejection.message.set_status(status);
      co_return std::move(rejection);
    }
    const Replica& replica = *replicas_.find_entry(log_id);
    if (request.epoch() != replica.get_promised_epoch()) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "replica is not fenced: log_id={} epoch={} promised_epoch={}", log_id,
                           request.epoch(), replica.get_promised_epoch());
    }
    const engine::LogState snapshot = replica.get_log();
    CO_RETURN_IF_ERROR(co_await context_.engine.wait_until_durable(log_id, wire::TRAFFIC_CLASS_SWITCHOVER));
    auto reply = co_await encode_tail(snapshot, request.first_sequence(), read_record);
    if ((reply || reply.error().code != ErrorCode::kNotFound) &&
        replica.get_promised_epoch() == request.epoch() &&
        replica.contains_position(snapshot.get_last_position())) {
      co_return std::move(reply);
    }
  }
  co_return make_error(ErrorCode::kUnavailable, "the tail changed during every read: log_id={}", log_id);
}

Task<Result<rpc::Reply<wire::ExtentPage>>> ReadService::handle_read_versioned(
    const wire::ReadVersionedRequest& request) {
  if (const wire::LogStatus status = admit_read(request.log_id(), 0, request.minimum());
      status != wire::LOG_STATUS_OK) {
    co_return make_error(ErrorCode::kUnavailable, "replica is not readable: log_id={} status={}",
                         request.log_id(), wire::LogStatus_Name(status));
  }
  CO_ASSIGN_OR_RETURN(auto data, co_await read_range(request.log_id(), {request.offset(), request.length()},
                                                     wire::TRAFFIC_CLASS_REPAIR));
  co_return encode_page(std::move(data));
}

Task<Result<wire::DigestResponse>> ReadService::handle_compute_digest(const wire::DigestRequest& request) {
  CO_RETURN_IF_ERROR(wire::validate_range({request.offset(), kSectorSize}));
  wire::DigestResponse page;
  page.set_status(admit_read(request.log_id(), 0, request.minimum()));
  if (page.status() != wire::LOG_STATUS_OK) {
    co_return std::move(page);
  }
  const engine::LogState& log = *context_.engine.find_log(request.log_id());
  page.set_digest(request.offset() == 0 ? compute_metadata_digest(log.metadata) : 0);
  page.set_next_offset(request.offset());
  for (int read_count = 0; read_count < kDigestReadsPerPage && page.next_offset() < kMaxDiskSize;
       ++read_count) {
    CO_RETURN_IF_ERROR(co_await extend_digest(request.log_id(), page));
  }
  *page.mutable_position() = wire::encode_position(log.applied);
  co_return std::move(page);
}

wire::LogStatus ReadService::admit_read(uint64_t log_id, uint64_t epoch, const wire::LogPosition& minimum) {
  if (const wire::LogStatus status = replicas_.check_member(log_id); status != wire::LOG_STATUS_OK) {
    return status;
  }
  Replica& replica = *replicas_.find_entry(log_id);
  if (epoch != 0 && epoch < replica.get_promised_epoch()) {
    return wire::LOG_STATUS_STALE_EPOCH;
  }
  return replica.commit_position(wire::decode_position(minimum)) ? wire::LOG_STATUS_OK
                                                                 : wire::LOG_STATUS_BEHIND;
}

Task<Result<engine::ExtentData>> ReadService::read_range(uint64_t log_id, ByteRange range,
                                                         wire::TrafficClass traffic_class) {
  if (range.length > wire::kMaxReadSize) {
    co_return make_error(ErrorCode::kLimitExceeded, "read is too large: length={} (max {})", range.length,
                         wire::kMaxReadSize);
  }
  const auto operation =
      context_.credits.track_operation(traffic_class, wire::compute_transfer_cost(range.length, 1));
  co_return scrubber_.check_read(log_id, range.offset, co_await context_.engine.read(log_id, range));
}

Task<Result<>> ReadService::extend_digest(uint64_t log_id, wire::DigestResponse& page) {
  const ByteRange remainder{page.next_offset(), kMaxDiskSize - page.next_offset()};
  CO_ASSIGN_OR_RETURN(const auto extents, co_await context_.engine.read_allocation(log_id, remainder));
  for (const Extent& extent : extents) {
    if (extent.kind != ExtentKind::kData) {
      page.set_digest(page.digest() +
                      (extent.kind == ExtentKind::kZero ? compute_zero_digest(extent.range) : 0));
      page.set_next_offset(extent.range.end());
      continue;
    }
    const ByteRange range{extent.range.offset, std::min(kDigestReadSize, kMaxDiskSize - extent.range.offset)};
    CO_ASSIGN_OR_RETURN(const auto data, co_await read_range(log_id, range, wire::TRAFFIC_CLASS_REPAIR));
    const uint64_t byte_count = get_total_size(data.payload);
    page.set_digest(page.digest() + compute_data_digest(data));
    page.set_data_bytes(page.data_bytes() + byte_count);
    page.set_next_offset(range.end());
    co_return co_await context_.credits.acquire_credit(
        {}, wire::TRAFFIC_CLASS_REPAIR, wire::compute_transfer_cost(byte_count, data.extents.size()));
  }
  co_return {};
}

}  // namespace handoff::storage
