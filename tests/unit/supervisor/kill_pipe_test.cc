#include "host/supervisor/kill_pipe.h"

#include <sys/socket.h>

#include "base/process/process_handle.h"
#include "base/process/spawn_process.h"
#include "base/uring/descriptor_store.h"
#include "tests/unit/uring/shard_fixture.h"

namespace handoff::supervisor {
namespace {

// The test has both the daemon's side of the DescriptorStore and the launcher's.
class KillPipeTest : public testing::Test {
 protected:
  KillPipeTest() {
    std::array<int, 2> ends{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), 0);
    launcher_connection.emplace(ends[0]);
    uring::DescriptorStore::get_instance().connect(std::make_shared<uring::Descriptor>(ends[1]), {});
  }

  ~KillPipeTest() override {
    uring::DescriptorStore::get_instance().connect(nullptr, {});
    std::ignore = guest.send_signal(SIGKILL);
    guest.has_exited(1min);
    std::ignore = guest.reap_child();
  }

  void update_launcher() { uring::receive_store_updates(*launcher_connection, launcher_entries); }

  const pid_t pid = test::require_success(uring::spawn_process({.arguments = {"sleep", "600"}}));
  const uring::ProcessHandle guest = test::require_success(uring::ProcessHandle::open(pid));
  std::optional<uring::Descriptor> launcher_connection;
  uring::NamedDescriptors launcher_entries;
};

TEST_F(KillPipeTest, EndOfTheLauncherKillsTheGuestBeforeTheDaemonEnds) {
  KillPipe pipe;
  EXPECT_OK(pipe.arm(pid));
  update_launcher();
  launcher_entries.clear();
  EXPECT_TRUE(guest.has_exited(20s));
}

TEST_F(KillPipeTest, DisarmedPipeKillsNobody) {
  std::optional<KillPipe> pipe(std::in_place);
  EXPECT_OK(pipe->arm(pid));
  update_launcher();
  EXPECT_OK(pipe->disarm());
  pipe.reset();
  update_launcher();
  EXPECT_TRUE(launcher_entries.empty());
  EXPECT_FALSE(guest.has_exited(100ms));
}

TEST_F(KillPipeTest, PipeOfAnExitedGuestLeavesThatOfANewGuestWithItsLabel) {
  std::optional<KillPipe> previous(std::in_place);
  // This owner gets no signal, like a process that has exited.
  EXPECT_OK(previous->arm(0, std::to_string(pid)));
  KillPipe pipe;
  EXPECT_OK(pipe.arm(pid));
  previous.reset();
  update_launcher();
  EXPECT_EQ(launcher_entries.size(), 2);
  EXPECT_FALSE(guest.has_exited(100ms));
}

}  // namespace
}  // namespace handoff::supervisor
