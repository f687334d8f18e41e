#pragma once

#include "base/io/block_device.h"
#include "base/io/combinators.h"
#include "base/runtime/shard_group.h"
#include "cli/client/image_check.h"

namespace handoff::client {

// Calls `function` with a private directory, which it then removes.
Result<> use_scratch_directory(const std::function<Result<>(const std::string& directory)>& function);

// A qemu-nbd process that ends with this object, and a connection to it. The methods block.
class QemuNbdServer {
 public:
  explicit QemuNbdServer(std::unique_ptr<ShardGroup> shards) : shards_(std::move(shards)) {}
  ~QemuNbdServer();

  // access_option is an argument of qemu-nbd. The error has the output of the process.
  Result<> start_server(const QemuImage& image, const std::string& access_option);
  // Disconnects, and waits until the process has closed the image.
  Result<> stop_server();

  // Only inside `function` may the device be used, or a Subprocess.
  auto run_task(auto function) { return shards_->run_and_wait(0, function); }
  auto run_request(auto function) {
    return run_task([&] { return run_with_timeout(function(), kRequestTimeout, "a request to qemu-nbd"); });
  }
  BlockDevice& get_device() { return *device_; }
  uint64_t get_size() const { return size_; }

 private:
  static constexpr Duration kRequestTimeout = 2min;

  Task<Result<>> start_process(QemuImage image, std::string access_option, std::string directory);
  Task<Result<>> connect_to_process(std::string socket_path);

  const std::unique_ptr<ShardGroup> shards_;
  std::unique_ptr<Subprocess> process_;
  std::unique_ptr<BlockDevice> device_;
  uint64_t size_ = 0;
};

}  // namespace handoff::client
