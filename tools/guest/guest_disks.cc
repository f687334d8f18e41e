#include "tools/guest/guest_disks.h"

#include "host/nbd/client.h"

namespace handoff::guest {
namespace {

using checker::Operation;

// The socket accepts connections while the host's daemon restarts.
constexpr Duration kHandshakeTimeout = 24h;
constexpr Duration kReconnectInterval = 5ms;

// The NBD client closes its stream when the connection fails.
class ObservedStream final : public Stream {
 public:
  ObservedStream(std::unique_ptr<Stream> stream, std::function<void()> on_close)
      : stream_(std::move(stream)), on_close_(std::move(on_close)) {}

  Task<Result<size_t>> read_some(Buffer destination) override {
    return stream_->read_some(std::move(destination));
  }
  Task<Result<>> write_all(BufferList buffers) override { return stream_->write_all(std::move(buffers)); }
  void close() override {
    stream_->close();
    on_close_();
  }

 private:
  std::unique_ptr<Stream> stream_;
  std::function<void()> on_close_;
};

Task<Result<std::vector<checker::SectorRun>>> execute_on_device(BlockDevice& device, uint64_t volume_id,
                                                                checker::Request request, uint64_t boot_id,
                                                                uint64_t counter) {
  const ByteRange range{request.first_sector * kSectorSize, request.sector_count * kSectorSize};
  std::vector<checker::SectorRun> runs;
  if (request.operation == Operation::kRead) {
    CO_ASSIGN_OR_RETURN(const BufferList data, co_await device.read(range));
    runs = checker::decode_sectors(concatenate_buffers(data).as_span(), request.first_sector);
    for (checker::SectorRun& run : runs) {
      checker::toggle_run_encoding(run, volume_id, boot_id);
    }
  } else if (request.operation == Operation::kWrite) {
    Buffer data = Buffer::allocate(range.length);
    checker::fill_sectors(data.as_span(), {volume_id, request.first_sector, boot_id, counter});
    CO_RETURN_IF_ERROR(co_await device.write(range.offset, std::move(data), request.is_fua));
  } else if (request.operation == Operation::kDiscard) {
    CO_RETURN_IF_ERROR(co_await device.write_zeroes(range, request.is_fua));
  } else {
    CO_RETURN_IF_ERROR(co_await device.flush());
  }
  co_return std::move(runs);
}

}  // namespace

Task<Result<>> GuestDisks::connect_disk(Network& network, wire::GuestDisk disk,
                                        std::function<void()> on_close) {
  CO_ASSIGN_OR_RETURN(auto stream, co_await network.connect("unix:" + disk.socket_path()));
  Disk& added = disks_.emplace_back();
  added.config = disk;
  CO_RETURN_IF_ERROR(co_await open_device(added, std::move(stream)));
  if (added.device->get_size() != disk.size()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "wrong export size: disk={} size={} expected_size={}", disk.name(),
                         added.device->get_size(), disk.size());
  }
  reconnections_.spawn(maintain_connection(network, added, std::move(on_close)));
  co_return {};
}

Task<Result<>> GuestDisks::open_device(Disk& disk, std::unique_ptr<Stream> stream) {
  disk.closed = {};
  stream =
      std::make_unique<ObservedStream>(std::move(stream), [closed = disk.closed] { closed.set_value(true); });
  CO_ASSIGN_OR_RETURN(disk.device, co_await nbd::open_export(std::move(stream), disk.config.export_name(),
                                                             kHandshakeTimeout));
  disk.reconnected.notify_all();
  co_return {};
}

Task<> GuestDisks::maintain_connection(Network& network, Disk& disk, std::function<void()> on_close) {
  co_await disk.closed.wait();
  while (auto stream = co_await network.connect("unix:" + disk.config.socket_path())) {
    if (const Result<> opened = co_await open_device(disk, std::move(*stream))) {
      co_await disk.closed.wait();
    } else if (opened.error().code == ErrorCode::kUnavailable) {
      co_await sleep_for(kReconnectInterval);
    } else {
      break;
    }
  }
  on_close();
}

Task<Result<std::vector<checker::SectorRun>>> GuestDisks::execute_request(checker::Request request,
                                                                          uint64_t boot_id,
                                                                          uint64_t counter) {
  Disk& disk = disks_[request.disk_index];
  while (true) {
    const std::shared_ptr<BlockDevice> device = disk.device;
    auto runs = co_await execute_on_device(*device, disk.config.volume_id(), request, boot_id, counter);
    if (runs || runs.error().code != ErrorCode::kUnavailable) {
      co_return runs;
    }
    while (disk.device == device) {
      co_await disk.reconnected.wait();
    }
  }
}

}  // namespace handoff::guest
