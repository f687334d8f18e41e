// Which disk requests the abort of a migration or a stop of the guest fails, and when.

#include <gmock/gmock.h>

#include "host/hypervisor/qemu/qemu_vm.h"
#include "tests/support/simulator/assertions.h"
#include "tests/support/simulator/simulation.h"
#include "tests/support/simulator/test_data.h"
#include "tests/unit/qemu/fake_link.h"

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
          send_message({{"id", request["id"]}, {result.contains("desc") ? "error" : "return", result}});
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
    ++interrupt_count;
    if (is_running) {
      is_draining = false;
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

  void send_message(const Json& message) { writer_.enqueue(Buffer::copy_from(format_json(message) + "\n")); }

  bool has_ioeventfd = false;
  // For how long QEMU answers no command while it repeats the saved requests. It applies once.
  Duration resubmission_duration{};
  // A repeated request fails after the first stop.
  bool stops_after_resume = false;
  // The migration thread waits for migrate-continue, although the migration has been cancelled.
  bool misses_cancellation = false;
  // The requests that the next cont repeats fail. The stop is pending until QEMU has read another command.
  bool fails_repeated_requests = false;
  // QEMU repeats them only when it resumes a stopped guest.
  bool has_failed_requests = false;
  Duration command_duration{};
  int major_version = 7;
  // Makes QEMU clean up a failed migration after this many further commands. Before version 9.1 it then waits
  // for the guest's requests.
  std::optional<int> cleanup_delay_command_count;
  bool is_draining = false;
  bool is_running = false;
  std::string stopped_run_state = "io-error";
  int stop_count = 0;
  int interrupt_count = 0;

 private:
  static constexpr int kQueuedRequestCount = 1024;
  static constexpr int kInFlightRequestCount = 16;
  static constexpr Duration kCleanupDuration = 30ms;

  Task<Json> execute_command(Json request) {
    if (cleanup_delay_command_count && (*cleanup_delay_command_count)-- == 0) {
      cleanup_delay_command_count.reset();
      is_draining = is_running && major_version < 9;
      co_await sleep_for(kCleanupDuration);
    }
    while (unsaved_request_count_ > 0 || is_draining) {
      co_await request_saved_.wait();
    }
    const std::string command = get_string(request, "/execute");
    if (command_duration > 0s) {
      co_await sleep_for(command_duration);
    }
    // A cont discards the pending stop.
    if (std::exchange(is_stop_pending_, false)) {
      is_running = command == "cont";
      send_message({{"event", "STOP"}});
    }
    if (command == "cont") {
      if (!is_running) {
        has_failed_requests = is_stop_pending_ = std::exchange(fails_repeated_requests, false);
      }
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
    } else if (command == "query-version") {
      co_return Json{{"qemu", {{"major", major_version}}}};
    } else if (command == "migrate-set-capabilities") {
      co_return Json{{"desc", "injected failure"}};
    } else if (command == "query-yank" && cleanup_delay_command_count) {
      co_return Json::array({{{"type", "migration"}}});
    } else if (command == "query-status") {
      co_return Json{{"status", is_running ? "running" : stopped_run_state}};
    } else if (command == "x-query-virtio") {
      co_return Json::array({{{"name", "virtio-blk"}, {"path", "/disk/virtio-backend"}}});
    } else if (command == "qom-get") {
      co_return get_string(request, "/arguments/property") == "drive" ? Json("disk0") : Json(has_ioeventfd);
    }
    co_return Json::object();
  }

  Stream& stream_;
  StreamWriter writer_{stream_};
  int unsaved_request_count_ = 0;
  bool is_stop_pending_ = false;
  Condition request_saved_;
};

class AbortTest : public testing::Test {
 protected:
  // Stops the guest in a migration, aborts it, and returns the time until resume() has returned.
  Duration abort_after_stop(Duration resubmission_duration) {
    return abort_migration([&](QemuVm& /*vm*/) -> Task<> {
      qemu_.resubmission_duration = resubmission_duration;
      qemu_.stop_guest();
      co_return;
    });
  }

  // Like abort_after_stop, for a memory copy that fails while the guest runs.
  Duration abort_failed_copy(int cleanup_delay_command_count) {
    return abort_migration([&](QemuVm& vm) -> Task<> {
      EXPECT_ERROR(co_await vm.stop_for_switchover({}), ErrorCode::kFailedPrecondition);
      if (has_resumed_itself_) {
        qemu_.send_message({{"event", "STOP"}});
        qemu_.send_message({{"event", "RESUME"}});
        co_await sleep_for(1ms);
      }
      qemu_.cleanup_delay_command_count = cleanup_delay_command_count;
    });
  }

  Duration abort_migration(const std::function<Task<>(QemuVm&)>& run_migration) {
    Duration duration{};
    EXPECT_OK(simulation_.run([&](Runtime& runtime) -> Task<Result<>> {
      TaskScope scope;
      scope.spawn(qemu_.serve_commands());
      auto process = std::make_unique<Process>(InstanceDirectory{"/nonexistent"});
      CO_RETURN_IF_ERROR(process->detach());
      wire::VmSpec spec;
      spec.set_memory_bytes(256 * kMiB);
      QemuVm vm(runtime,
                {.spec = spec,
                 .disks = {{}},
                 .interrupt_requests = [this] { qemu_.interrupt_requests(); },
                 .set_write_through = [](bool /*is_enabled*/) {}},
                std::move(process), std::move(streams_.client));
      if (is_adopted_) {
        qemu_.is_running = true;
        vm.initialize_adopted({});
        vm.continue_after_adoption();
      } else {
        CO_RETURN_IF_ERROR(co_await vm.initialize_new());
      }
      co_await sleep_for(100ms);
      CO_RETURN_IF_ERROR(co_await vm.precopy_memory(
          {.memory_link = std::make_shared<hypervisor::FakeLink>(), .pause_deadline = 250ms}));
      co_await run_migration(vm);
      const TimePoint start_time = get_time();
      CO_RETURN_IF_ERROR(co_await vm.resume());
      duration = get_time() - start_time;
      co_await sleep_for(5s);
      co_return {};
    }));
    EXPECT_TRUE(qemu_.is_running);
    EXPECT_FALSE(qemu_.is_draining);
    return duration;
  }

  sim::Simulation simulation_;
  sim::StreamPair streams_ =
      sim::connect_nodes(simulation_.get_default_node(), simulation_.get_default_node());
  FakeQemu qemu_{*streams_.server};
  bool has_resumed_itself_ = false;
  bool is_adopted_ = false;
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

TEST_F(AbortTest, CleanupOfQemu7DoesNotFreezeARunningGuestUntilStorageReturns) {
  EXPECT_LT(to_milliseconds(abort_failed_copy(/*cleanup_delay_command_count=*/0)), 150);
}

TEST_F(AbortTest, CleanupDoesNotFreezeAnAdoptedGuest) {
  is_adopted_ = true;
  EXPECT_LT(to_milliseconds(abort_failed_copy(/*cleanup_delay_command_count=*/0)), 150);
}

TEST_F(AbortTest, CleanupThatFollowsTheFinalStatusDoesNotFreezeTheGuest) {
  EXPECT_LT(to_milliseconds(abort_failed_copy(/*cleanup_delay_command_count=*/8)), 150);
}

TEST_F(AbortTest, CleanupAfterTheResumeOfAQemuWithIoeventfdDoesNotFreezeTheGuest) {
  qemu_.has_ioeventfd = true;
  has_resumed_itself_ = true;
  EXPECT_LT(to_milliseconds(abort_failed_copy(/*cleanup_delay_command_count=*/0)), 150);
}

TEST_F(AbortTest, SlowCleanupOfQemu10DoesNotStopTheGuest) {
  qemu_.major_version = 10;
  abort_failed_copy(/*cleanup_delay_command_count=*/0);
  EXPECT_EQ(qemu_.stop_count, 0);
}

// The host retries failed requests 100 ms after the stop. The parameter is the time of the abort in ms.
class AbortDuringRetryTest : public AbortTest, public testing::WithParamInterface<int> {};

TEST_P(AbortDuringRetryTest, RequestsThatFailAgainAreRepeated) {
  qemu_.command_duration = 2ms;
  abort_migration([this](QemuVm& /*vm*/) -> Task<> {
    qemu_.fails_repeated_requests = true;
    qemu_.stop_guest();
    co_await sleep_for(GetParam() * 1ms);
  });
  EXPECT_FALSE(qemu_.has_failed_requests);
}

INSTANTIATE_TEST_SUITE_P(AbortTimes, AbortDuringRetryTest, testing::Range(0, 20, 2));

// A domain that does not migrate.
class DomainStopTest : public AbortTest {
 protected:
  void run_domain(const std::function<Task<>()>& run_scenario) {
    EXPECT_OK(simulation_.run([&](Runtime& runtime) -> Task<Result<>> {
      TaskScope scope;
      scope.spawn(qemu_.serve_commands());
      auto process = std::make_unique<Process>(InstanceDirectory{"/nonexistent"});
      CO_RETURN_IF_ERROR(process->detach());
      wire::VmSpec spec;
      spec.set_memory_bytes(256 * kMiB);
      spec.mutable_qemu()->mutable_domain();
      QemuVm vm(runtime,
                {.spec = spec,
                 .disks = {{}},
                 .interrupt_requests = [this] { qemu_.interrupt_requests(); },
                 .set_write_through = [](bool /*is_enabled*/) {}},
                std::move(process), std::move(streams_.client));
      CO_RETURN_IF_ERROR(co_await vm.initialize_new());
      co_await sleep_for(100ms);
      co_await run_scenario();
      co_return {};
    }));
  }

  void pause_guest() {
    qemu_.is_running = false;
    qemu_.stopped_run_state = "paused";
    qemu_.send_message({{"event", "STOP"}});
  }
};

TEST_F(DomainStopTest, BlockCopyDirectlyAfterAPauseIsNotInterrupted) {
  run_domain([this]() -> Task<> {
    pause_guest();
    co_await sleep_for(20ms);
    // The block job delays QEMU's answers.
    qemu_.command_duration = 500ms;
    co_await sleep_for(5s);
  });
  EXPECT_EQ(qemu_.interrupt_count, 0);
  EXPECT_FALSE(qemu_.is_running);
}

TEST_F(DomainStopTest, FailedRequestAfterAPauseDoesNotWaitForStalledStorage) {
  run_domain([this]() -> Task<> {
    pause_guest();
    co_await sleep_for(20ms);
    qemu_.send_message({{"event", "RESUME"}});
    // QEMU 10 delays this event only within 1 s of another.
    qemu_.send_message({{"event", "BLOCK_IO_ERROR"}, {"data", {{"action", "stop"}}}});
    qemu_.stopped_run_state = "io-error";
    qemu_.stop_guest();
    // The retry interval, the delay of the first interruption, and 64 interruptions take 184 ms.
    co_await sleep_for(200ms);
    EXPECT_TRUE(qemu_.is_running);
  });
}

}  // namespace
}  // namespace handoff::qemu
