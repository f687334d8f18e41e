#include "tests/support/fleet/guest_disk.h"

#include <algorithm>

#include "base/common/scope_exit.h"
#include "host/nbd/client.h"
#include "host/nbd/protocol.h"

namespace handoff::sim {
namespace {

constexpr Duration kReconnectInterval = 100ms;
// QEMU's time for each of 16 concurrent NBD requests.
constexpr Duration kFragmentInterval = 500us;

}  // namespace

template <typename Operation>
std::invoke_result_t<Operation&, BlockDevice&> GuestDisk::run_request(Operation operation) {
  ++queued_request_count_;
  const ScopeExit end_request([this] { --queued_request_count_; });
  Semaphore::Permit slot;
  if (vm_.options.can_repeat_requests) {
    slot = co_await request_slots_.acquire();
    if (vm_.options.submission_duration > 0s && !accepts_failures_) {
      const Semaphore::Permit lock = co_await save_mutex_.acquire();
      co_await sleep_for(vm_.options.submission_duration);
    }
  }
  while (true) {
    const std::shared_ptr<BlockDevice> device = co_await connect();
    const bool may_be_served = vm_.is_latest_execution(execution_);
    const TimePoint start_time = get_time();
    auto result = co_await operation(*device);
    if (!result && result.error().code == ErrorCode::kUnavailable) {
      if (device_ == device) {
        device_.reset();
      }
      continue;
    }
    if (!result && accepts_failures_ && vm_.options.can_repeat_requests) {
      const Semaphore::Permit lock = co_await save_mutex_.acquire();
      co_await sleep_for(vm_.options.request_save_duration);
    }
    if (result && !may_be_served) {
      vm_.report_violation("a superseded copy was served: uri=" + uri_);
    }
    if (!vm_.is_latest_boot(execution_)) {
      co_return make_error(ErrorCode::kStaleEpoch, "the VM has been booted again");
    }
    if (!result && !accepts_failures_ && vm_.is_latest_execution(execution_) &&
        (result.error().code != ErrorCode::kNoSpace || !vm_.accepts_no_space(get_time() - start_time))) {
      vm_.report_violation(fmt::format("a request failed: uri={} error={}", uri_, result.error().message));
    }
    co_return std::move(result);
  }
}

Task<> GuestDisk::read(ByteRange range) {
  const DiskOracle::Request request = oracle_.begin_read(range);
  if (const auto data = co_await run_request([range](BlockDevice& device) { return device.read(range); })) {
    report_if_error(oracle_.complete_read(request, concatenate_buffers(*data)));
  }
}

Task<> GuestDisk::read_block_status(ByteRange range) {
  const DiskOracle::Request request = oracle_.begin_read(range);
  if (const auto extents = co_await run_request([range](BlockDevice& device) {
        return device.get_block_status(range, StatusScope::kAllExtents);
      })) {
    report_if_error(oracle_.complete_block_status(request, *extents));
  }
}

Task<> GuestDisk::write(ByteRange range, bool is_discard, bool force_unit_access) {
  if (std::ranges::any_of(writes_in_flight_, [range](ByteRange other) {
        return other.offset < range.end() && range.offset < other.end();
      })) {
    co_return;
  }
  const auto entry = writes_in_flight_.insert(writes_in_flight_.end(), range);
  const ScopeExit erase_entry([&] { writes_in_flight_.erase(entry); });

  // The oracle does not learn the writes of a superseded boot, so it rejects any read that returns one.
  const bool is_recorded = vm_.is_latest_boot(execution_);
  const auto request = is_recorded ? oracle_.begin_write(range, is_discard) : DiskOracle::Request();
  const Buffer data =
      is_recorded ? oracle_.generate_data(request) : Buffer::copy_from(std::string(range.length, '\xee'));
  if (co_await run_request([&](BlockDevice& device) {
        return is_discard ? device.write_zeroes(range, force_unit_access)
                          : device.write(range.offset, data, force_unit_access);
      })) {
    oracle_.complete_write(request, force_unit_access);
  }
}

Task<> GuestDisk::write_split_zeroes(ByteRange range) {
  std::ignore = co_await run_request([range](BlockDevice& device) -> Task<Result<>> {
    for (uint64_t offset = range.offset; offset < range.end(); offset += nbd::kMaxPayloadSize) {
      const ByteRange fragment{offset, std::min<uint64_t>(nbd::kMaxPayloadSize, range.end() - offset)};
      CO_RETURN_IF_ERROR(co_await device.write_zeroes(fragment, /*force_unit_access=*/false));
      co_await sleep_for(kFragmentInterval);
    }
    co_return {};
  });
}

Task<> GuestDisk::flush() {
  const size_t acknowledgement_count = oracle_.begin_flush();
  if (co_await run_request([](BlockDevice& device) { return device.flush(); })) {
    oracle_.complete_flush(acknowledgement_count);
  }
}

Task<> GuestDisk::read_unchecked(ByteRange range) {
  const std::shared_ptr<BlockDevice> device = co_await connect();
  std::ignore = co_await device->read(range);
}

Task<std::shared_ptr<BlockDevice>> GuestDisk::connect() {
  const Semaphore::Permit lock = co_await connect_mutex_.acquire();
  while (!device_ || connected_size_ < vm_.used_sizes[disk_index_]) {
    device_.reset();
    connected_size_ = vm_.used_sizes[disk_index_];
    const bool must_be_refused = has_host_crashed_;
    auto device = co_await nbd::connect_to_uri(network_, uri_);
    if (!device) {
      co_await sleep_for(kReconnectInterval);
      continue;
    }
    device_ = std::move(*device);
    if (must_be_refused) {
      vm_.report_violation("a host accepted an export name from before its crash: uri=" + uri_);
    }
  }
  co_return device_;
}

void GuestDisk::report_if_error(const Result<>& verdict) {
  if (!verdict) {
    vm_.report_violation(fmt::format("{} uri={}", verdict.error().message, uri_));
  }
}

}  // namespace handoff::sim
