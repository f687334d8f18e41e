// An export's hypervisor beside another client.

#include "tests/unit/nbd/server_fixture.h"

namespace handoff::nbd {
namespace {

// A stream of the process `process_id`.
class ProcessStream final : public Stream {
 public:
  ProcessStream(std::unique_ptr<Stream> stream, int process_id)
      : stream_(std::move(stream)), process_id_(process_id) {}

  Task<Result<size_t>> read_some(Buffer buffer) override { return stream_->read_some(std::move(buffer)); }
  Task<Result<>> write_all(BufferList buffers) override { return stream_->write_all(std::move(buffers)); }
  void close() override { stream_->close(); }
  int get_peer_process_id() const override { return process_id_; }

 private:
  std::unique_ptr<Stream> stream_;
  int process_id_;
};

// Its connections come from the processes 1, 2 and so on.
class NumberingListener final : public Listener {
 public:
  explicit NumberingListener(std::unique_ptr<Listener> listener) : listener_(std::move(listener)) {}

  Task<Result<std::unique_ptr<Stream>>> accept() override {
    CO_ASSIGN_OR_RETURN(auto stream, co_await listener_->accept());
    co_return std::make_unique<ProcessStream>(std::move(stream), ++connection_count_);
  }
  std::string get_address() const override { return listener_->get_address(); }

 private:
  std::unique_ptr<Listener> listener_;
  int connection_count_ = 0;
};

class HypervisorClientTest : public ServerFixture {
 protected:
  HypervisorClientTest() {
    EXPECT_OK(shared_server.add_export("disk", device));
    for (auto* client : {&hypervisor, &other}) {
      *client = simulation.run(connect_to_uri(network, format_uri({"disk", "/shared.sock"}))).value();
    }
    shared_server.set_hypervisor("disk", /*process_id=*/1, hypervisor_device);
    device->write_delay = hypervisor_device->write_delay = 1min;
  }

  Future<Result<>> start_write(BlockDevice& client, uint64_t size) {
    const Future<Result<>> result;
    tasks.spawn([&client, size, result]() -> Task<> {
      result.set_value(co_await client.write(0, Buffer::allocate_zeroed(size), /*force_unit_access=*/false));
    });
    simulation.run_for(100ms);
    return result;
  }

  std::shared_ptr<InstrumentedDevice> hypervisor_device = std::make_shared<InstrumentedDevice>(kDiskSize);
  Server shared_server{std::make_unique<NumberingListener>(network.listen("unix:/shared.sock").value()),
                       kOptions};
  std::unique_ptr<BlockDevice> hypervisor;
  std::unique_ptr<BlockDevice> other;
  TaskScope tasks;
};

TEST_F(HypervisorClientTest, InterruptionFailsOnlyTheHypervisorEvenIfAnotherClientHasAllCapacity) {
  const Future<Result<>> other_result = start_write(*other, kOptions.max_in_flight_bytes);
  const Future<Result<>> hypervisor_result = start_write(*hypervisor, kBlockSize);
  EXPECT_EQ(hypervisor_device->in_flight_write_count, 1);

  shared_server.fail_hypervisor_requests("disk", RequestKind::kWrite, {ErrorCode::kIoError, "interrupted"});
  EXPECT_ERROR(simulation.run(hypervisor_result.wait()), ErrorCode::kIoError);
  EXPECT_EQ(device->in_flight_write_count, 1);
  EXPECT_OK(simulation.run(other_result.wait()));
}

TEST_F(HypervisorClientTest, HypervisorKeepsItsDeviceAfterTheConnectionsAreClosed) {
  // The next connection comes from this process.
  shared_server.set_hypervisor("disk", /*process_id=*/3, hypervisor_device);
  shared_server.close_connections("disk");
  hypervisor = simulation.run(connect_to_uri(network, format_uri({"disk", "/shared.sock"}))).value();
  const Future<Result<>> result = start_write(*hypervisor, kBlockSize);
  EXPECT_EQ(hypervisor_device->in_flight_write_count, 1);

  shared_server.fail_hypervisor_requests("disk", RequestKind::kWrite, {ErrorCode::kIoError, "interrupted"});
  EXPECT_ERROR(simulation.run(result.wait()), ErrorCode::kIoError);
}

TEST_F(HypervisorClientTest, HypervisorHasItsOwnLimitOfBytesInFlight) {
  start_write(*hypervisor, kOptions.max_in_flight_bytes);
  start_write(*hypervisor, kBlockSize);
  EXPECT_EQ(hypervisor_device->in_flight_write_count, 1);
}

TEST_F(HypervisorClientTest, AnExclusiveExportAdmitsOnlyItsHypervisor) {
  const auto connect = [&] {
    return simulation.run(connect_to_uri(network, format_uri({"own", "/shared.sock"})));
  };
  EXPECT_OK(shared_server.add_export("own", device, /*is_exclusive=*/true));
  // Process 3 connects before the hypervisor is known, and process 4 while the export has no connection.
  other = connect().value();
  const Future<Result<>> result = start_write(*other, kBlockSize);
  shared_server.set_hypervisor("own", /*process_id=*/5, hypervisor_device);
  EXPECT_EQ(device->in_flight_write_count, 0);
  EXPECT_FALSE(simulation.run(result.wait()));
  EXPECT_FALSE(connect());
  EXPECT_OK(connect());
}

}  // namespace
}  // namespace handoff::nbd
