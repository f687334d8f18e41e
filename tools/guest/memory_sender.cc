#include "tools/guest/memory_sender.h"

#include "base/io/combinators.h"

namespace handoff::guest {
namespace {

constexpr uint64_t kRunPageCount = GuestMemory::kMaxRunPageCount;
// QEMU, too, measures its rate for this long before it can stop a guest.
constexpr Duration kRateInterval = 100ms;

Buffer encode_header(const PageRunHeader& header) {
  return Buffer::copy_from(std::as_bytes(std::span(&header, 1)));
}

}  // namespace

MemorySender::MemorySender(const GuestMemory& memory, uint64_t boot_id,
                           std::function<uint64_t()> get_write_count, std::unique_ptr<Listener> listener,
                           size_t channel_count)
    : memory_(memory), boot_id_(boot_id), get_write_count_(std::move(get_write_count)) {
  passes_.spawn([this, listener = std::move(listener), channel_count]() mutable -> Task<> {
    const Result<> result = co_await send_live_passes(std::move(listener), channel_count);
    converged_.set_value(result);
    if (!result) {
      co_return finished_.set_value(result);
    }
    co_await stopped_.wait();
    finished_.set_value(co_await send_pass(/*is_final=*/true));
  });
}

Task<Result<wire::MemoryCopyStatus>> MemorySender::wait_until_converged(Duration downtime_limit,
                                                                        TimePoint deadline) {
  downtime_limit_ = downtime_limit;
  const std::optional<Result<>> result = co_await converged_.wait_until(deadline);
  CO_RETURN_IF_ERROR(result.value_or(Result<>()));
  wire::MemoryCopyStatus status;
  status.set_has_converged(result.has_value());
  status.set_pass_count(pass_count_);
  status.set_sent_bytes(sent_bytes_);
  status.set_remaining_bytes(remaining_bytes_);
  co_return status;
}

void MemorySender::cancel() {
  passes_.cancel_all();
  channels_.clear();
  const Result<> failure = make_error(ErrorCode::kUnavailable, "the memory copy was cancelled");
  converged_.set_value(failure);
  finished_.set_value(failure);
}

Task<Result<>> MemorySender::send_live_passes(std::unique_ptr<Listener> listener, size_t channel_count) {
  while (channels_.size() < channel_count) {
    CO_ASSIGN_OR_RETURN(auto stream, co_await listener->accept());
    channels_.push_back(std::move(stream));
  }
  interval_start_time_ = get_time();
  for (const TimePoint start_time = interval_start_time_;;) {
    CO_RETURN_IF_ERROR(co_await send_pass(/*is_final=*/false));
    co_await sleep_until(start_time + kRateInterval);
    update_rate();
    if (static_cast<double>(get_dirty_bytes(get_write_count_())) <=
        bytes_per_second_ * to_seconds(downtime_limit_)) {
      co_return {};
    }
  }
}

void MemorySender::update_rate() {
  if (const TimePoint now = get_time(); now >= interval_start_time_ + kRateInterval) {
    bytes_per_second_ = static_cast<double>(sent_bytes_ - std::exchange(interval_start_bytes_, sent_bytes_)) /
                        to_seconds(now - std::exchange(interval_start_time_, now));
  }
}

Task<Result<>> MemorySender::send_pass(bool is_final) {
  const uint64_t write_count = get_write_count_();
  const std::vector<PageRange> ranges = list_dirty_ranges(write_count);
  remaining_bytes_ = get_dirty_bytes(write_count);
  write_count_ = write_count;
  ++pass_count_;
  std::vector<Task<Result<>>> tasks;
  tasks.reserve(channels_.size());
  for (size_t index = 0; index < channels_.size(); ++index) {
    tasks.push_back(send_ranges(index, ranges, is_final));
  }
  return run_all(std::move(tasks));
}

uint64_t MemorySender::get_dirty_bytes(uint64_t write_count) const {
  uint64_t page_count = 0;
  for (const PageRange& range : list_dirty_ranges(write_count)) {
    page_count += range.end - range.begin;
  }
  return page_count * GuestMemory::kPageSize;
}

std::vector<MemorySender::PageRange> MemorySender::list_dirty_ranges(uint64_t write_count) const {
  const uint64_t cycle_length = memory_.get_rewritten_page_count();
  if (pass_count_ == 0 || write_count - write_count_ >= cycle_length) {
    return {{0, pass_count_ == 0 ? memory_.get_page_count() : cycle_length}};
  }
  const uint64_t begin = write_count_ % cycle_length;
  const uint64_t end = write_count % cycle_length;
  return begin <= end ? std::vector<PageRange>{{begin, end}}
                      : std::vector<PageRange>{{begin, cycle_length}, {0, end}};
}

// A page always takes the same channel, so its versions arrive in order.
Task<Result<>> MemorySender::send_ranges(size_t channel_index, std::vector<PageRange> ranges, bool is_final) {
  Stream& stream = *channels_[channel_index];
  for (const auto [begin, end] : ranges) {
    for (uint64_t index = begin; index < end;) {
      const uint64_t stripe_end = std::min(align_up(index + 1, kRunPageCount), end);
      if (index / kRunPageCount % channels_.size() != channel_index) {
        index = stripe_end;
        continue;
      }
      PageRunHeader header{boot_id_, index, 0, memory_.get_version(index, write_count_)};
      for (; index < stripe_end && memory_.get_version(index, write_count_) == header.version; ++index) {
        ++header.page_count;
      }
      BufferList buffers{encode_header(header), memory_.get_contents(boot_id_, header.first_page_index,
                                                                     header.page_count, header.version)};
      CO_RETURN_IF_ERROR(co_await stream.write_all(std::move(buffers)));
      sent_bytes_ += header.page_count * GuestMemory::kPageSize;
      remaining_bytes_ -= header.page_count * GuestMemory::kPageSize;
      update_rate();
    }
  }
  if (is_final) {
    CO_RETURN_IF_ERROR(co_await stream.write_all(BufferList(1, encode_header({}))));
  }
  co_return {};
}

}  // namespace handoff::guest
