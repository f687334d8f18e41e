#include "storage/services/read_service.h"

#include "base/common/ranges.h"
#include "protocol/extents.h"
#include "protocol/limits.h"
#include "storage/messages/record_codec.h"

namespace handoff::storage {

Task<Result<rpc::Reply<wire::ReadResponse>>> ReadService::handle_read(const wire::ReadRequest& request) {
  ByteRange range{request.offset(), request.length()};
  CO_RETURN_IF_ERROR(wire::validate_range(range));
  if (range.length > wire::kMaxReadSize && !request.allocation_only()) {
    co_return make_error(ErrorCode::kLimitExceeded, "read is too large: length={} (max {})", range.length,
                         wire::kMaxReadSize);
  }
  rpc::Reply<wire::ReadResponse> reply;
  wire::ReadResponse& response = reply.message;
  response.set_status(admit_read(LogId(request.log_id()), Epoch(request.epoch()), request.minimum()));
  if (response.status() == wire::LOG_STATUS_OK &&
      !replicas_.find_entry(LogId(request.log_id()))->is_verified()) {
    const Result<ByteRange> confirmed = co_await confirm_range(request);
    if (!confirmed && confirmed.error().code == ErrorCode::kCorruption) {
      co_return Failure(confirmed.error());
    }
    range = confirmed.value_or(range);
    response.set_status(confirmed
                            ? admit_read(LogId(request.log_id()), Epoch(request.epoch()), request.minimum())
                            : wire::LOG_STATUS_BEHIND);
  }
  if (const Replica* replica = replicas_.find_entry(LogId(request.log_id()))) {
    response.set_membership_number(replica->get_membership_number());
  }
  if (response.status() != wire::LOG_STATUS_OK) {
    CO_RETURN_IF_ERROR(co_await replicas_.wait_for_attributes(LogId(request.log_id())));
  } else if (request.allocation_only()) {
    CO_ASSIGN_OR_RETURN(const auto extents,
                        co_await context_.engine.read_allocation(LogId(request.log_id()), range));
    *response.mutable_extents() = wire::encode_extents(extents);
  } else {
    CO_ASSIGN_OR_RETURN(auto data, co_await read_range(LogId(request.log_id()), range));
    rpc::Reply<wire::ExtentPage> page = encode_page(std::move(data));
    response.mutable_extents()->Swap(page.message.mutable_extents());
    response.set_payload_crc32c(page.message.payload_crc32c());
    reply.payload = std::move(page.payload);
  }
  co_return std::move(reply);
}

Task<Result<rpc::Reply<wire::ReadTailResponse>>> ReadService::handle_read_tail(
    const wire::ReadTailRequest& request) {
  const LogId log_id{request.log_id()};
  const auto read_record = [&](Sequence sequence) {
    return context_.engine.read_tail_record(log_id, sequence);
  };
  // A commit, truncation or catch-up during the reads invalidates them.
  for (int attempt_count = 0; attempt_count < 4; ++attempt_count) {
    if (const wire::LogStatus status = check_epoch(log_id, Epoch(request.epoch()));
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
    auto reply = co_await encode_tail(snapshot, Sequence(request.first_sequence()), read_record);
    if ((reply || reply.error().code != ErrorCode::kNotFound) &&
        replica.get_promised_epoch() == request.epoch() &&
        replica.contains_position(snapshot.get_last_position())) {
      co_return std::move(reply);
    }
  }
  co_return make_error(ErrorCode::kUnavailable, "the tail changed during every read: log_id={}", log_id);
}

Task<Result<ByteRange>> ReadService::confirm_range(const wire::ReadRequest& request) {
  Replica& replica = *replicas_.find_entry(LogId(request.log_id()));
  ByteRange remainder{request.offset(), request.length()};
  do {
    CO_ASSIGN_OR_RETURN(
        const ByteRange prefix,
        co_await verifier_.check_read(replica, remainder, wire::decode_position(request.minimum()),
                                      request.allocation_only()));
    remainder = make_range(prefix.end(), remainder.end());
  } while (remainder.length > 0 && !request.allocation_only());
  co_return make_range(request.offset(), remainder.offset);
}

wire::LogStatus ReadService::check_epoch(LogId log_id, Epoch epoch) {
  if (const wire::LogStatus status = replicas_.check_member(log_id); status != wire::LOG_STATUS_OK) {
    return status;
  }
  return epoch != 0 && epoch < replicas_.find_entry(log_id)->get_promised_epoch()
             ? wire::LOG_STATUS_STALE_EPOCH
             : wire::LOG_STATUS_OK;
}

wire::LogStatus ReadService::admit_read(LogId log_id, Epoch epoch, const wire::LogPosition& minimum) {
  const wire::LogStatus status = check_epoch(log_id, epoch);
  return status == wire::LOG_STATUS_OK &&
                 !replicas_.find_entry(log_id)->make_readable(wire::decode_position(minimum))
             ? wire::LOG_STATUS_BEHIND
             : status;
}

Task<Result<engine::ExtentData>> ReadService::read_range(LogId log_id, ByteRange range) {
  Result<engine::ExtentData> data = co_await context_.engine.read(log_id, range);
  if (!data && data.error().code == ErrorCode::kCorruption) {
    scrubber_.schedule_repair(log_id, range);
  }
  co_return std::move(data);
}

}  // namespace handoff::storage
