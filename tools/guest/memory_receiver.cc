#include "tools/guest/memory_receiver.h"

#include <cstring>

#include "base/io/stream_reader.h"

namespace handoff::guest {

MemoryReceiver::MemoryReceiver(const GuestMemory& memory, std::unique_ptr<Listener> listener,
                               size_t channel_count)
    : memory_(memory), open_channel_count_(channel_count), received_versions_(memory.get_page_count()) {
  tasks_.spawn(accept_channels(std::move(listener)));
}

Task<Result<>> MemoryReceiver::wait_until_loaded(uint64_t boot_id, uint64_t write_count) {
  CO_RETURN_IF_ERROR(co_await result_.wait());
  if (boot_id_ != boot_id || received_page_count_ != memory_.get_page_count() ||
      version_sum_ != write_count) {
    co_return make_error(
        ErrorCode::kCorruption,
        "guest RAM is incomplete or stale: page_count={} expected_page_count={} version_sum={} "
        "write_count={} boot_id={:016x} expected_boot_id={:016x}",
        received_page_count_, memory_.get_page_count(), version_sum_, write_count, boot_id_.value_or(0),
        boot_id);
  }
  co_return {};
}

void MemoryReceiver::cancel() {
  tasks_.cancel_all();
  result_.set_value(make_error(ErrorCode::kUnavailable, "the memory copy was cancelled"));
}

Task<> MemoryReceiver::accept_channels(std::unique_ptr<Listener> listener) {
  for (size_t count = open_channel_count_; count > 0; --count) {
    Result<std::unique_ptr<Stream>> stream = co_await listener->accept();
    if (!stream) {
      co_return result_.set_value(Failure(stream.error()));
    }
    tasks_.spawn(receive_channel(std::move(*stream)));
  }
}

// Like QEMU's, the socket stays open after the end of its stream, until the host closes it.
Task<> MemoryReceiver::receive_channel(std::unique_ptr<Stream> stream) {
  const Result<> result = co_await receive_runs(*stream);
  if (!result || --open_channel_count_ == 0) {
    result_.set_value(result);
  }
  if (result) {
    std::ignore = co_await stream->read_some(Buffer::allocate(1));
  }
}

Task<Result<>> MemoryReceiver::receive_runs(Stream& stream) {
  const Buffer buffer =
      Buffer::allocate(GuestMemory::kMaxRunPageCount * GuestMemory::kPageSize + sizeof(PageRunHeader));
  CO_RETURN_IF_ERROR(co_await fill_buffer(stream, buffer.slice(0, sizeof(PageRunHeader))));
  // Each read of a run's contents also reads the next header.
  for (size_t header_offset = 0;;) {
    PageRunHeader header;
    std::memcpy(&header, buffer.data() + header_offset, sizeof(header));
    if (header.page_count == 0) {
      co_return {};
    }
    if (header.page_count > GuestMemory::kMaxRunPageCount ||
        header.first_page_index >= memory_.get_page_count() ||
        header.first_page_index + header.page_count > memory_.get_page_count()) {
      co_return make_error(ErrorCode::kCorruption,
                           "invalid run of guest RAM: first_page_index={} page_count={}",
                           header.first_page_index, header.page_count);
    }
    header_offset = header.page_count * GuestMemory::kPageSize;
    CO_RETURN_IF_ERROR(co_await fill_buffer(stream, buffer.slice(0, header_offset + sizeof(header))));
    CO_RETURN_IF_ERROR(record_run(header, buffer.slice(0, header_offset)));
  }
}

Result<> MemoryReceiver::record_run(const PageRunHeader& header, const Buffer& contents) {
  boot_id_ = boot_id_.value_or(header.boot_id);
  const Buffer expected =
      memory_.get_contents(*boot_id_, header.first_page_index, header.page_count, header.version);
  if (contents.as_string_view() != expected.as_string_view()) {
    return make_error(ErrorCode::kCorruption,
                      "guest RAM is corrupt: first_page_index={} page_count={} version={}",
                      header.first_page_index, header.page_count, header.version);
  }
  for (uint64_t& received :
       std::span(received_versions_).subspan(header.first_page_index, header.page_count)) {
    received_page_count_ += received == 0 ? 1 : 0;
    version_sum_ += header.version - (received == 0 ? 0 : received - 1);
    received = header.version + 1;
  }
  return {};
}

}  // namespace handoff::guest
