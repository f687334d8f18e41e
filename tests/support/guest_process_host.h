#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include "base/runtime/shard_group.h"
#include "base/uring/descriptor.h"
#include "host/drivers/drivers.h"
#include "tests/support/require_success.h"
#include "tests/support/simulator/memory_block_device.h"
#include "tests/support/temporary_directory.h"

namespace handoff::test {

// Runs VMs in a real handoff-guest process, on disks in memory that two real event loops export.
class GuestProcessHost {
 public:
  static constexpr size_t kShardCount = 2;
  static constexpr uint64_t kDiskSize = 8 * kMiB;

  explicit GuestProcessHost(const std::string& program_path = "") {
    const host::HostOptions options{
        .name = "host-0", .data_directory = directory_.get_path(), .socket_directory = directory_.get_path()};
    drivers_.emplace(group_->get_runtimes(), options,
                     host::DriverOptions{.guest_process = {program_path, directory_.get_path()}});
    for (size_t index = 0; index < kShardCount; ++index) {
      group_->run_and_wait(index, [&]() -> Task<> {
        Runtime& runtime = group_->get_runtime(index);
        shards_[index].emplace(
            require_success(runtime.get_network().listen("unix:" + get_socket_path(index))),
            drivers_->create_hypervisors(runtime, index));
        co_return;
      });
    }
  }

  ~GuestProcessHost() {
    for (size_t index = 0; index < kShardCount; ++index) {
      group_->run_and_wait(index, [&]() -> Task<> { co_return shards_[index].reset(); });
    }
    group_->run_and_wait(0, [&]() -> Task<> { co_return drivers_.reset(); });
  }

  // It contains the history files.
  const std::string& get_directory() const { return directory_.get_path(); }

  // Boots or reboots "vm-<vm_index>" on its disk of the same name.
  Result<> boot_vm(size_t vm_index, const wire::WorkloadSpec& spec) {
    hypervisor::VmConfig config{.epoch = Epoch(++epoch_)};
    const std::string name = fmt::format("vm-{}", vm_index);
    config.spec.set_name(name);
    *config.spec.mutable_workload() = spec;
    config.disks = {{name, VolumeId(vm_index), kDiskSize, 0, get_socket_path(vm_index % kShardCount), name}};
    return run_on_shard_of(vm_index, [&](Shard& shard) -> Task<Result<>> {
      if (!shard.disks.contains(vm_index)) {
        shard.disks[vm_index] = std::make_shared<sim::MemoryBlockDevice>(kDiskSize);
        CO_RETURN_IF_ERROR(shard.nbd_server.add_export(name, shard.disks[vm_index]));
      }
      CO_ASSIGN_OR_RETURN(shard.vms[vm_index],
                          co_await shard.drivers[wire::VmSpec::kWorkload]->boot_vm(config));
      co_return {};
    });
  }

  // Runs the coroutine function(VirtualMachine&).
  auto call_vm(size_t vm_index, auto function) {
    return run_on_shard_of(vm_index, [&](Shard& shard) { return function(*shard.vms.at(vm_index)); });
  }

  Buffer read_disk(size_t vm_index) {
    return concatenate_buffers(require_success(run_on_shard_of(
        vm_index, [&](Shard& shard) { return shard.disks.at(vm_index)->read({0, kDiskSize}); })));
  }

  // Precondition: a VM is running.
  pid_t get_guest_pid() const {
    sockaddr_un address{.sun_family = AF_UNIX};
    directory_.get_child_path("guest-0.sock").copy(address.sun_path, sizeof(address.sun_path) - 1);
    const uring::Descriptor connection(socket(AF_UNIX, SOCK_STREAM, 0));
    ucred peer{};
    socklen_t size = sizeof(peer);
    HANDOFF_CHECK(connect(connection.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) == 0 &&
                      getsockopt(connection.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 &&
                      peer.pid > 0,
                  "errno={}", errno);
    return peer.pid;
  }

 private:
  struct Shard {
    Shard(std::unique_ptr<Listener> listener, attachment::Hypervisors hypervisors)
        : nbd_server(std::move(listener)), drivers(std::move(hypervisors)) {}

    nbd::Server nbd_server;
    attachment::Hypervisors drivers;
    std::map<size_t, std::shared_ptr<BlockDevice>> disks;
    std::map<size_t, std::unique_ptr<hypervisor::VirtualMachine>> vms;
  };

  template <typename Function>
  auto run_on_shard_of(size_t vm_index, Function function)
      -> decltype(function(std::declval<Shard&>()).await_resume()) {
    return group_->run_and_wait(vm_index % kShardCount,
                                [&] { return function(*shards_[vm_index % kShardCount]); });
  }

  std::string get_socket_path(size_t shard_index) const {
    return directory_.get_child_path(fmt::format("nbd-{}.sock", shard_index));
  }

  TemporaryDirectory directory_;
  std::unique_ptr<ShardGroup> group_ = require_success(ShardGroup::start({.shard_count = kShardCount}));
  std::optional<host::Drivers> drivers_;
  std::array<std::optional<Shard>, kShardCount> shards_;
  uint64_t epoch_ = 0;
};

}  // namespace handoff::test
