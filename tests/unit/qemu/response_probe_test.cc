#include "host/hypervisor/qemu/transfer/response_probe.h"

#include <gmock/gmock.h>

#include "base/io/stream_writer.h"
#include "tests/support/simulator/simulation.h"
#include "tests/support/simulator/test_data.h"

namespace handoff::qemu {
namespace {

class ResponseProbeTest : public testing::Test {
 protected:
  // The driver of each device adds a request that long after the resume. Returns the delay in milliseconds.
  double measure_delay(std::vector<Duration> response_delays) {
    response_delays_ = std::move(response_delays);
    return to_milliseconds(simulation_.run([this](Runtime& /*runtime*/) -> Task<Duration> {
      TaskScope qemu;
      qemu.spawn(serve_commands());
      co_await probe_.find_network_devices();
      probe_.read_initial_counts();
      // QEMU executes commands in order.
      std::ignore = co_await monitor_.execute_command("x-query-virtio");
      resume_time_ = get_time();
      probe_.start();
      co_return co_await probe_.wait_for_delay();
    }));
  }

 private:
  Task<> serve_commands() {
    StreamWriter writer(*streams_.server);
    const Buffer byte = Buffer::allocate(1);
    for (std::string input; co_await streams_.server->read_some(byte);) {
      input += byte.as_string_view();
      if (input.ends_with('}') && Json::accept(input)) {
        const Json request = Json::parse(std::exchange(input, ""));
        const Json response{{"id", request["id"]}, {"return", execute_command(request)}};
        writer.enqueue(Buffer::copy_from(format_json(response) + "\n"));
      }
    }
  }

  Json execute_command(const Json& request) const {
    if (get_string(request, "/execute") == "x-query-virtio") {
      Json devices = Json::array();
      for (size_t index = 0; index < response_delays_.size(); ++index) {
        devices.push_back({{"name", "virtio-net"}, {"path", std::to_string(index)}});
      }
      return devices;
    }
    const Duration delay = response_delays_.at(std::stoul(get_string(request, "/arguments/path")));
    return {{"shadow-avail-idx", resume_time_ && get_time() >= *resume_time_ + delay ? 2 : 1}};
  }

  sim::Simulation simulation_;
  sim::StreamPair streams_ =
      sim::connect_nodes(simulation_.get_default_node(), simulation_.get_default_node());
  QmpClient monitor_{std::move(streams_.client), [](const Json& /*event*/) {}};
  GuestNetwork network_;
  ResponseProbe probe_{monitor_, network_, /*may_use_vhost=*/false};
  std::vector<Duration> response_delays_;
  std::optional<TimePoint> resume_time_;
};

TEST_F(ResponseProbeTest, TheSlowestDeviceEndsTheDelay) {
  EXPECT_NEAR(measure_delay({20ms, 300ms, 50ms}), 300, 10);
}

TEST_F(ResponseProbeTest, ASilentDeviceDoesNotHideTheOthers) {
  EXPECT_NEAR(measure_delay({50ms, 1h}), 50, 10);
}

}  // namespace
}  // namespace handoff::qemu
