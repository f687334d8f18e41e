#include "base/process/subprocess.h"

#include <fcntl.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "base/process/spawn_process.h"
#include "base/uring/descriptor.h"
#include "tests/unit/uring/shard_fixture.h"

namespace handoff::test {
namespace {

using SubprocessTest = ShardFixture;

const std::vector<std::string> kSleepArguments = {"sleep", "300"};

Task<bool> wait_until_reaped(ProcessIdentity identity) {
  return wait_until([identity] { return !std::filesystem::exists(fmt::format("/proc/{}", identity.pid)); });
}

Task<ExitStatus> run_process(SubprocessOptions options) {
  const auto process = require_success(Subprocess::start(options));
  co_return require_success(co_await process->wait_for_exit());
}

TEST_F(SubprocessTest, AppendsOutputAndReportsTheExitCode) {
  const std::string output_path = directory_.get_child_path("output");
  std::ofstream(output_path) << "old,";
  const ExitStatus status = group_->run_and_wait(0, [&] {
    return run_process({{"sh", "-c", "printf \"$0\"; printf ,error >&2; exit 3", "a b"}, output_path});
  });
  EXPECT_EQ(status.exit_code, 3);
  std::string output;
  std::getline(std::ifstream(output_path), output);
  EXPECT_EQ(output, "old,a b,error");
}

TEST_F(SubprocessTest, ExtendsAndOverridesTheEnvironment) {
  const ExitStatus status = group_->run_and_wait(0, [] {
    return run_process({.arguments = {"sh", "-c", "test \"$ADDED,$PATH\" = 'a b,/replaced'"},
                        .environment = {{"ADDED", "a b"}, {"PATH", "/replaced"}}});
  });
  EXPECT_EQ(status.exit_code, 0);
}

TEST_F(SubprocessTest, ReportsWhyAProgramCannotStart) {
  run_task([&]() -> Task<> {
    const std::string path = directory_.get_child_path("missing/file");
    expect_error_message(Subprocess::start({{path}}), ErrorCode::kNotFound, path);
    expect_error_message(Subprocess::start({{"true"}, path}), ErrorCode::kNotFound, path);
    EXPECT_ERROR(Subprocess::start({}), ErrorCode::kInvalidArgument);
    co_return;
  });
}

TEST_F(SubprocessTest, InheritsOnlyTheListedDescriptors) {
  const uring::Descriptor listed(open("/dev/null", O_RDONLY | O_CLOEXEC));
  const uring::Descriptor unlisted(open("/dev/null", O_RDONLY));
  const std::string script =
      fmt::format("test -e /proc/$$/fd/{} && test ! -e /proc/$$/fd/{}", listed.get(), unlisted.get());
  const SubprocessOptions options{.arguments = {"sh", "-c", script}, .inherited_descriptors = {listed.get()}};
  EXPECT_EQ(group_->run_and_wait(0, [&] { return run_process(options); }).exit_code, 0);
}

TEST_F(SubprocessTest, ReceivesASignalThatTheParentBlocks) {
  run_task([]() -> Task<> {
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGTERM);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    CO_ASSERT_OK_AND_ASSIGN(const auto process, Subprocess::start({kSleepArguments}));
    co_await cancel_after_iterations(3, [&] { return process->wait_for_exit(); });
    for (int attempt = 0; attempt < 2; ++attempt) {
      CO_ASSERT_OK(process->send_signal(SIGTERM));
      EXPECT_EQ(require_success(co_await process->wait_for_exit()).signal_number, SIGTERM);
    }
  });
}

TEST_F(SubprocessTest, DestructionKillsAndReapsTheChild) {
  run_task([]() -> Task<> {
    const ProcessIdentity identity = require_success(Subprocess::start({kSleepArguments}))->get_identity();
    EXPECT_TRUE(co_await wait_until_reaped(identity));
  });
}

TEST_F(SubprocessTest, AdoptsADetachedProcessOnlyWithItsStartTime) {
  run_task([]() -> Task<> {
    const ProcessIdentity identity =
        require_success(Subprocess::start({.arguments = kSleepArguments, .die_with_parent = false}))
            ->get_identity();
    EXPECT_EQ(getsid(identity.pid), identity.pid);
    EXPECT_GT(identity.start_time, 0);
    EXPECT_ERROR(Subprocess::adopt({identity.pid, identity.start_time + 1}), ErrorCode::kNotFound);
    CO_ASSERT_OK_AND_ASSIGN(const auto adopted, Subprocess::adopt(identity));
    CO_ASSERT_OK(adopted->send_signal(SIGKILL));
    EXPECT_OK(co_await adopted->wait_for_exit());
    EXPECT_ERROR(Subprocess::adopt(identity), ErrorCode::kNotFound);
    EXPECT_TRUE(co_await wait_until_reaped(identity));
  });
}

TEST(SpawnProcessTest, ChildIsKilledWhenItsParentThreadEnds) {
  pid_t pid = 0;
  std::thread([&] { pid = require_success(uring::spawn_process({kSleepArguments})); }).join();
  int status = 0;
  ASSERT_EQ(waitpid(pid, &status, 0), pid);
  EXPECT_EQ(WTERMSIG(status), SIGKILL);
}

}  // namespace
}  // namespace handoff::test
