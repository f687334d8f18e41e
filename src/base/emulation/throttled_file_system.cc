#include "base/emulation/throttled_file_system.h"

#include "base/io/executor.h"

namespace handoff::engine {
namespace {

// Idle time that later transfers may use, so that syncs and late timers do not lower the average rate.
constexpr Duration kMaxBurstTime = 2ms;

Duration get_service_time(uint64_t count, uint64_t count_per_second) {
  return count_per_second == 0 ? 0s : Duration(static_cast<int64_t>(1e9 * count / count_per_second));
}

// The real operation overlaps with the modelled one, so the slower of the two determines the latency.
class ThrottledFile final : public File {
 public:
  ThrottledFile(std::unique_ptr<File> file, DeviceThrottle& throttle)
      : file_(std::move(file)), throttle_(throttle) {}

  Task<Result<size_t>> read_at(uint64_t offset, Buffer destination) override {
    const uint64_t size = destination.size();
    return throttle_transfer(file_->read_at(offset, std::move(destination)), size);
  }

  Task<Result<>> write_at(uint64_t offset, BufferList buffers) override {
    const uint64_t size = get_total_size(buffers);
    return throttle_transfer(file_->write_at(offset, std::move(buffers)), size);
  }

  Task<Result<>> sync_data() override { return delay_sync(file_->sync_data()); }

  Task<Result<>> write_durably_at(uint64_t offset, BufferList buffers) override {
    const uint64_t size = get_total_size(buffers);
    return delay_sync(throttle_transfer(file_->write_durably_at(offset, std::move(buffers)), size));
  }

  Task<Result<>> allocate(uint64_t size) override { return file_->allocate(size); }
  Task<Result<uint64_t>> get_size() override { return file_->get_size(); }

 private:
  Task<Result<>> delay_sync(Task<Result<>> sync) {
    const Result<> result = co_await sync;
    if (const Duration latency = throttle_.get_limits().added_sync_latency; latency > 0s) {
      co_await sleep_for(latency);
    }
    co_return result;
  }

  template <typename T>
  Task<T> throttle_transfer(Task<T> transfer, uint64_t size) {
    const TimePoint completion_time = throttle_.reserve_transfer(get_time(), size);
    T result = co_await transfer;
    if (completion_time > get_time()) {
      co_await sleep_until(completion_time);
    }
    co_return std::move(result);
  }

  std::unique_ptr<File> file_;
  DeviceThrottle& throttle_;
};

class ThrottledFileSystem final : public FileSystem {
 public:
  ThrottledFileSystem(FileSystem& file_system, DeviceThrottle& throttle)
      : file_system_(file_system), throttle_(throttle) {}

  Task<Result<std::unique_ptr<File>>> open_file(std::string path, OpenOptions options) override {
    CO_ASSIGN_OR_RETURN(auto file, co_await file_system_.open_file(std::move(path), options));
    co_return std::make_unique<ThrottledFile>(std::move(file), throttle_);
  }

  Task<Result<>> rename_path(std::string old_path, std::string new_path) override {
    return file_system_.rename_path(std::move(old_path), std::move(new_path));
  }
  Task<Result<>> remove_file(std::string path) override { return file_system_.remove_file(std::move(path)); }
  Task<Result<>> create_directories(std::string path) override {
    return file_system_.create_directories(std::move(path));
  }
  Task<Result<>> sync_directory(std::string path) override {
    return file_system_.sync_directory(std::move(path));
  }
  Task<Result<std::vector<std::string>>> list_directory(std::string path) override {
    return file_system_.list_directory(std::move(path));
  }
  Task<Result<SpaceUsage>> get_space_usage(std::string path) override {
    return file_system_.get_space_usage(std::move(path));
  }

 private:
  FileSystem& file_system_;
  DeviceThrottle& throttle_;
};

}  // namespace

void DeviceThrottle::set_limits(DeviceLimits limits) {
  bytes_per_second_ = limits.bytes_per_second;
  operations_per_second_ = limits.operations_per_second;
  added_sync_latency_ = limits.added_sync_latency;
}

DeviceLimits DeviceThrottle::get_limits() const {
  return {bytes_per_second_, operations_per_second_, added_sync_latency_};
}

TimePoint DeviceThrottle::reserve_transfer(TimePoint now, uint64_t byte_count) {
  const Duration service_time =
      std::max(get_service_time(byte_count, bytes_per_second_), get_service_time(1, operations_per_second_));
  if (service_time == 0s) {
    return now;
  }
  TimePoint busy_until = busy_until_;
  while (!busy_until_.compare_exchange_weak(busy_until,
                                            std::max(busy_until, now - kMaxBurstTime) + service_time)) {
  }
  return std::max(busy_until, now - kMaxBurstTime) + service_time;
}

std::unique_ptr<FileSystem> create_throttled_file_system(FileSystem& file_system, DeviceThrottle& throttle) {
  return std::make_unique<ThrottledFileSystem>(file_system, throttle);
}

}  // namespace handoff::engine
