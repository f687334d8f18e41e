// Which disk requests the abort of a migration fails, and when.

#include <gmock/gmock.h>

#include "hypervisor/qemu/qemu_vm.h"
#include "tests/simulator/assertions.h"
#include "tests/simulator/simulation.h"
#include "tests/simulator/test_data.h"

namespace handoff::qemu {
namespace {

// The monitor of a QEMU whose storage has stalled, so that only an interruption ends a request.
class FakeQemu {
 public:
  explicit FakeQemu(Stream& stream) : stream_(stream) {}

  Task<> serve_commands() {
    const Buffer buffer = Buffer::allocate(kKiB);
    std::string input;
    while (const Result<size_t> size = co_await stream_.read_some(buffer)) {
      for (const char character : buffer.as_string_view().substr(0, *size)) {
        if (input += character; Json::accept(input)) {
          const Json request = Json::parse(std::exchange(input, ""));
          const Json result = co_await execute_command(request);
          send_message({{"id", request["id"]}, {"return", result}});
        }
      }
    }
  }

  void stop_guest() {
    ++stop_count;
    is_running = false;
    unsaved_request_count_ = kQueuedRequestCount;
    if (!has_ioeventfd) {
      send_message({{"event", "STOP"}});
    }
  }

  void interrupt_requests() {
    if (is_running) {
      stop_guest();
    }
    if (unsaved_request_count_ > 0) {
      unsaved_request_count_ -= kInFlightRequestCount;
      if (unsaved_request_count_ == 0 && has_ioeventfd) {
        send_message({{"event", "STOP"}});
      }
      request_saved_.notify_all();
    }
  }

  bool has_ioeventfd = false;
  // For how long QEMU answers no command while it repeats the saved requests. It applies once.
  Duration resubmission_duration{};
  // A repeated request fails after the first stop.
  bool stops_after_resume = false;
  // The migration thread waits for migrate-continue, although the migration has been cancelled.
  bool misses_cancellation = false;
  bool is_running = false;
  int stop_count = 0;

 private:
  static constexpr int kQueuedRequestCount = 1024;
  static constexpr int kInFlightRequestCount = 16;

  Task<Json> execute_command(Json request) {
    while (unsaved_request_count_ > 0) {
      co_await request_saved_.wait();
    }
    const std::string command = get_string(request, "/execute");
    if (command == "cont") {
      is_running = true;
      send_message({{"event", "RESUME"}});
      co_await sleep_for(std::exchange(resubmission_duration, 0s));
      if (stops_after_resume && stop_count == 1) {
        stop_guest();
      }
    } else if (command == "query-migrate" && misses_cancellation) {
      co_return Json{{"status", "cancelling"}};
    } else if (command == "migrate-continue" && get_string(request, "/arguments/state") == "cancelling") {
      misses_cancellation = false;
    } else if (command == "query-status") {
      co_return Json{{"status", is_running ? "running" : "io-error"}};
    } else if (command == "x-query-virtio") {
      co_return Json::array({{{"name", "virtio-blk"}, {"path", "/disk/virtio-backend"}}});
    } else if (command == "qom-get") {
      co_return get_string(request, "/arguments/property") == "drive" ? Json("disk0") : Json(has_ioeventfd);
    }
    co_return Json::object();
  }

  void send_message(const Json& message) { writer_.enqueue(Buffer::copy_from(format_json(message) + "\n")); }

  Stream& stream_;
  StreamWriter writer_{stream_};
  int unsaved_request_count_ = 0;
  Condition request_saved_;
};

class AbortTest : public testing::Test {
 protected:
  // Stops the guest in a migration, aborts it, and returns the time until resume() has returned.
  Duration abort_after_stop(Duration resubmission_duration) {
    Duration duration{};
    EXPECT_OK(simulation_.run([&](Runtime& runtime) -> Task<Result<>> {
      TaskScope scope;
      scope.spawn(qemu_.serve_commands());
      auto process = std::make_unique<Process>(InstanceDirectory{"/nonexistent"});
      CO_RETURN_IF_ERROR(process->detach());
      QemuVm vm(runtime.get_network(),
                {.disks = {{}},
                 .interrupt_requests = [this](bool /*can_retry_reads*/) { qemu_.interrupt_requests(); }},
                std::move(process), std::move(streams_.client));
      CO_RETURN_IF_ERROR(co_await vm.initialize_new());
      co_await sleep_for(100ms);
      CO_RETURN_IF_ERROR(co_await vm.precopy_memory({.pause_deadline = 250ms}));
      qemu_.resubmission_duration = resubmission_duration;
      qemu_.stop_guest();
      const TimePoint start_time = get_time();
      CO_RETURN_IF_ERROR(co_await vm.resume());
      duration = get_time() - start_time;
      co_await sleep_for(5s);
      co_return {};
    }));
    EXPECT_TRUE(qemu_.is_running);
    return duration;
  }

  sim::Simulation simulation_;
  sim::StreamPair streams_ =
      sim::connect_nodes(simulation_.get_default_node(), simulation_.get_default_node());
  FakeQemu qemu_{*streams_.server};
};

TEST_F(AbortTest, DeepQueueOnStalledStorageDelaysTheResumeOnlyBriefly) {
  EXPECT_LT(to_milliseconds(abort_after_stop(/*resubmission_duration=*/0s)), 100);
}

TEST_F(AbortTest, GuestResumesIfTheCancellationCoincidesWithTheStop) {
  qemu_.misses_cancellation = true;
  EXPECT_LT(to_milliseconds(abort_after_stop(/*resubmission_duration=*/0s)), 100);
}

TEST_F(AbortTest, ResumedGuestIsNotStoppedAgainIfQemuAnswersSlowly) {
  abort_after_stop(/*resubmission_duration=*/100ms);
  EXPECT_EQ(qemu_.stop_count, 1);
}

TEST_F(AbortTest, RequestsAreInterruptedBeforeTheStopEventOfAQemuWithIoeventfd) {
  qemu_.has_ioeventfd = true;
  EXPECT_LT(to_milliseconds(abort_after_stop(/*resubmission_duration=*/0s)), 100);
}

TEST_F(AbortTest, ResumedGuestOfAQemuWithIoeventfdIsNotStoppedAgain) {
  qemu_.has_ioeventfd = true;
  abort_after_stop(/*resubmission_duration=*/100ms);
  EXPECT_EQ(qemu_.stop_count, 1);
}

TEST_F(AbortTest, UnreportedStopDirectlyAfterTheResumeEndsWithoutStorage) {
  qemu_.has_ioeventfd = true;
  qemu_.stops_after_resume = true;
  EXPECT_LT(to_seconds(abort_after_stop(/*resubmission_duration=*/0s)), 2);
  EXPECT_EQ(qemu_.stop_count, 2);
}

}  // namespace
}  // namespace handoff::qemu
