#include "host/attachment/exported_disk.h"

#include "host/nbd/protocol.h"

namespace handoff::attachment {

using cache::CachedDisk;

namespace {

template <typename RequestTask>
RequestTask reject_request() {
  co_return Failure(make_interruption_error());
}

template <typename RequestTask>
RequestTask defer_request(AccessControl& access, RequestTask request) {
  co_await access.wait_for_mode_change();
  co_return co_await std::move(request);
}

}  // namespace

Error make_interruption_error() {
  return {ErrorCode::kNoSpace, "the request was interrupted to resume the guest"};
}

uint64_t ExportedDisk::get_size() const { return access_.get_disks().get_caches()[disk_index_]->get_size(); }

template <typename Operation>
std::invoke_result_t<Operation&, CachedDisk&> ExportedDisk::run_limited_request(RequestType type,
                                                                                uint64_t size,
                                                                                Operation operation) {
  const bool is_read = type.kind == RequestKind::kRead;
  const RequestSizeLimits& limits = access_.get_size_limits();
  const bool is_within_limit =
      is_exempt_from_size_limits_ || size <= (is_read ? limits.max_read_size : limits.max_write_size);
  if (client_kind_ == ClientKind::kHypervisor) {
    if (!is_within_limit) {
      return reject_request<std::invoke_result_t<Operation&, CachedDisk&>>();
    }
    if (size > (is_read ? kSavedRequestSize : kMaxServedWriteSize)) {
      access_.record_large_request(disk_index_);
    }
  }
  auto request = access_.run_request(disk_index_, type, std::move(operation), is_read ? size : 0);
  return is_within_limit ? std::move(request) : defer_request(access_, std::move(request));
}

template <typename RequestTask>
RequestTask ExportedDisk::account_request(RequestType type, uint64_t data_size, RequestTask request) {
  const TimePoint start_time = Executor::get_current().get_turn_start_time();
  auto result = co_await std::move(request);
  if (!result) {
    co_return std::move(result);
  }
  CompletedRequest completed{.kind = type.kind, .size = data_size, .latency = get_time() - start_time};
  DiskLimiter& limiter = account_->limiter;
  if (limiter.has_limits() && type.kind != RequestKind::kFlush && !access_.are_rate_limits_suspended()) {
    if (const TimePoint reply_time = limiter.charge_request(type.kind, data_size, completed.latency);
        reply_time > get_time()) {
      CO_RETURN_IF_ERROR(co_await access_.delay_reply(disk_index_, type, reply_time));
      // Otherwise each release would add the length of the queue to the delay of the following requests.
      if (get_time() < reply_time) {
        limiter.refund_request(type.kind, data_size);
      }
      completed.limit_delay = get_time() - start_time - completed.latency;
      completed.latency += completed.limit_delay;
    }
  }
  account_->counters.record_request(completed);
  co_return std::move(result);
}

Task<Result<BufferList>> ExportedDisk::read(ByteRange range) {
  const RequestType type{.name = "read"};
  const auto operation = [range](CachedDisk& disk) { return disk.read(range); };
  return account_request(type, range.length, run_limited_request(type, range.length, operation));
}

Task<Result<>> ExportedDisk::write(uint64_t offset, Buffer data, bool force_unit_access) {
  force_unit_access |= access_.is_write_through();
  const RequestType type{
      .name = "write",
      .kind = RequestKind::kWrite,
      .cause = force_unit_access ? wire::IO_WAIT_CAUSE_STORAGE : wire::IO_WAIT_CAUSE_DIRTY_LIMIT};
  const uint64_t size = data.size();
  // A request that waits for the adoption of its VM has arrived before the mode was restored.
  auto operation = [=, this, data = std::move(data)](CachedDisk& disk) {
    return disk.write(offset, data, force_unit_access || access_.is_write_through());
  };
  return account_request(type, size, run_limited_request(type, size, std::move(operation)));
}

Task<Result<>> ExportedDisk::write_zeroes(ByteRange range, bool force_unit_access) {
  // Any range costs one small record. But QEMU splits a guest's write of zeroes, which can have 2 GiB, into
  // consecutive requests of kMaxPayloadSize, so saving it is faster than serving them.
  const RequestType type{.name = "write_zeroes",
                         .kind = RequestKind::kWrite,
                         .is_fragment = range.length == nbd::kMaxPayloadSize};
  const auto operation = [=, this](CachedDisk& disk) {
    return disk.write_zeroes(range, force_unit_access || access_.is_write_through());
  };
  return account_request(type, 0,
                         run_limited_request(type, type.is_fragment ? range.length : kSectorSize, operation));
}

// An incoming disk has no dirty data, so its flush succeeds like a read.
Task<Result<>> ExportedDisk::flush() {
  const RequestType type{.name = "flush", .kind = RequestKind::kFlush};
  return account_request(type, 0, access_.run_request(disk_index_, type, std::mem_fn(&CachedDisk::flush)));
}

Task<Result<std::vector<Extent>>> ExportedDisk::get_block_status(ByteRange range, StatusScope scope) {
  return access_.run_request(disk_index_, {.name = "block_status"},
                             [=](CachedDisk& disk) { return disk.get_block_status(range, scope); });
}

}  // namespace handoff::attachment
