#include <csignal>
#include <fstream>

#include "base/process/process_handle.h"
#include "host/supervisor/supervision.h"
#include "tests/unit/uring/shard_fixture.h"

namespace handoff::supervisor {
namespace {

using hypervisor::RunDeadline;
using test::require_success;
using test::wait_until;
using uring::ProcessHandle;

// A process that stands in for QEMU.
struct Guest {
  std::unique_ptr<Subprocess> subprocess =
      require_success(Subprocess::start({.arguments = {"sleep", "600"}}));
  ProcessHandle process = require_success(ProcessHandle::open(subprocess->get_identity()));
  std::shared_ptr<RunDeadline> deadline = std::make_shared<RunDeadline>();
  std::unique_ptr<Supervision> supervision;
};

class SupervisorTest : public test::ShardFixture {
 protected:
  void supervise_guest(Guest& guest, TimePoint deadline) {
    guest.supervision.reset();
    guest.deadline->set_time(deadline);
    guest.supervision =
        require_success(Supervision::start(options, guest.process.get_identity(), guest.deadline));
  }

  // Returns once the supervisor has acted on everything that preceded the call.
  Task<bool> synchronize_with_supervisor() {
    Guest probe;
    supervise_guest(probe, TimePoint::min());
    co_return co_await wait_until([&] { return probe.process.is_stopped(); });
  }

  // The listener was created by this process, so its credentials do not identify the supervisor.
  std::optional<ProcessHandle> find_supervisor() const {
    for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
      std::string command_line;
      std::getline(std::ifstream(entry.path() / "cmdline"), command_line);
      if (command_line.ends_with(options.socket_path + '\0')) {
        if (auto process = ProcessHandle::open(std::stoi(entry.path().filename()))) {
          return *process;
        }
      }
    }
    return std::nullopt;
  }

  const SupervisorOptions options{.socket_path = directory_.get_child_path("supervisor.sock")};
};

TEST_F(SupervisorTest, StopsOnlyTheGuestWhoseDeadlineHasPassedAndContinuesItAfterARenewal) {
  run_task([&]() -> Task<> {
    Guest guest;
    Guest other;
    supervise_guest(other, kNoDeadline);
    supervise_guest(guest, get_time() + 50ms);
    for (int round = 0; round < 3; ++round) {
      EXPECT_TRUE(co_await wait_until([&] { return guest.process.is_stopped(); }));
      EXPECT_GE(get_time(), guest.deadline->get_time());
      guest.deadline->set_time(get_time() + 1h);
      EXPECT_TRUE(co_await wait_until([&] { return !guest.process.is_stopped(); }));
      guest.deadline->set_time(get_time() + 50ms);
    }
    EXPECT_FALSE(other.process.is_stopped());
  });
}

TEST_F(SupervisorTest, EnforcesTheLastDeadlineWithoutADaemonUntilTheNextOneRegistersTheGuest) {
  run_task([&]() -> Task<> {
    Guest guest;
    supervise_guest(guest, get_time() + 200ms);
    guest.supervision.reset();
    EXPECT_TRUE(co_await wait_until([&] { return guest.process.is_stopped(); }));

    supervise_guest(guest, get_time() + 1h);
    EXPECT_TRUE(co_await wait_until([&] { return !guest.process.is_stopped(); }));
    EXPECT_TRUE(co_await synchronize_with_supervisor());
    EXPECT_FALSE(guest.process.has_exited());
  });
}

TEST_F(SupervisorTest, NextDaemonReplacesTheDeadlineAfterTheRemovalOfTheSocket) {
  run_task([&]() -> Task<> {
    Guest guest;
    supervise_guest(guest, kNoDeadline);
    EXPECT_TRUE(co_await synchronize_with_supervisor());
    const TimePoint old_deadline = get_time() + 500ms;
    guest.deadline->set_time(old_deadline);
    guest.supervision.reset();
    EXPECT_TRUE(std::filesystem::remove(options.socket_path));

    supervise_guest(guest, kNoDeadline);
    co_await sleep_until(old_deadline + 200ms);
    EXPECT_TRUE(co_await synchronize_with_supervisor());
    EXPECT_TRUE(co_await wait_until([&] { return !guest.process.is_stopped(); }));
  });
}

TEST_F(SupervisorTest, CrashStopsTheGuestsUntilADaemonRegistersThemWithANewSupervisor) {
  run_task([&]() -> Task<> {
    Guest attached;
    Guest detached;
    supervise_guest(attached, kNoDeadline);
    supervise_guest(detached, kNoDeadline);
    detached.supervision.reset();
    EXPECT_TRUE(co_await synchronize_with_supervisor());
    const ProcessHandle supervisor = find_supervisor().value();
    EXPECT_OK(supervisor.send_signal(SIGKILL));
    // The event loop does not run meanwhile, as in a frozen daemon.
    EXPECT_TRUE(supervisor.has_exited(1min));
    const TimePoint deadline = TimePoint::clock::now() + 20s;
    while (!attached.process.is_stopped() && TimePoint::clock::now() < deadline) {
      attached.process.has_exited(1ms);
    }
    EXPECT_TRUE(attached.process.is_stopped());

    EXPECT_TRUE(co_await wait_until([&] { return !attached.process.is_stopped(); }));
    EXPECT_TRUE(co_await wait_until([&] { return detached.process.is_stopped(); }));
    attached.deadline->set_time(get_time());
    EXPECT_TRUE(co_await wait_until([&] { return attached.process.is_stopped(); }));
    supervise_guest(detached, kNoDeadline);
    EXPECT_TRUE(co_await wait_until([&] { return !detached.process.is_stopped(); }));
    EXPECT_FALSE(detached.process.has_exited());
  });
}

TEST_F(SupervisorTest, ExitsAfterItsLastGuest) {
  run_task([&]() -> Task<> {
    std::optional<Guest> guest(std::in_place);
    supervise_guest(*guest, kNoDeadline);
    EXPECT_TRUE(co_await synchronize_with_supervisor());
    const ProcessHandle supervisor = find_supervisor().value();
    guest.reset();
    EXPECT_TRUE(co_await wait_until([&] { return supervisor.has_exited(); }));
  });
}

TEST_F(SupervisorTest, ReleasedGuestContinuesWithoutIt) {
  run_task([&]() -> Task<> {
    Guest guest;
    supervise_guest(guest, get_time());
    EXPECT_TRUE(co_await wait_until([&] { return guest.process.is_stopped(); }));
    const ProcessHandle supervisor = find_supervisor().value();
    std::exchange(guest.supervision, nullptr)->release_process();
    EXPECT_TRUE(co_await wait_until([&] { return supervisor.has_exited(); }));
    EXPECT_FALSE(guest.process.has_exited(50ms) || guest.process.is_stopped());
  });
}

TEST_F(SupervisorTest, MissingProgramFailsTheRegistration) {
  run_task([&]() -> Task<> {
    const Guest guest;
    const SupervisorOptions missing{options.socket_path, directory_.get_child_path("missing")};
    EXPECT_ERROR(Supervision::start(missing, guest.process.get_identity(), guest.deadline),
                 ErrorCode::kNotFound);
    co_return;
  });
}

}  // namespace
}  // namespace handoff::supervisor
