#include "host/hypervisor/qemu/transfer/priority_boost.h"

#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>

#include "tests/support/simulator/assertions.h"
#include "tests/support/simulator/simulation.h"

namespace handoff::qemu {
namespace {

constexpr int kInitialNiceValue = 19;

class PriorityBoostTest : public testing::Test {
 protected:
  void SetUp() override {
    pid_ = fork();
    ASSERT_GE(pid_, 0);
    if (pid_ == 0) {
      pause();
      _exit(0);
    }
    if (setpriority(PRIO_PROCESS, pid_, -10) != 0) {
      GTEST_SKIP() << "lowering a nice value needs CAP_SYS_NICE or RLIMIT_NICE";
    }
    ASSERT_EQ(setpriority(PRIO_PROCESS, pid_, kInitialNiceValue), 0);
  }

  void TearDown() override {
    if (pid_ > 0) {
      kill(pid_, SIGKILL);
      waitpid(pid_, nullptr, 0);
    }
  }

  int get_nice_value() const { return getpriority(PRIO_PROCESS, pid_); }

  pid_t pid_ = 0;
  sim::Simulation simulation_;
};

TEST_F(PriorityBoostTest, EndsAtTheTimeoutOfTheLatestStart) {
  simulation_.run([&](Runtime& /*runtime*/) -> Task<> {
    PriorityBoost boost;
    for (int index = 0; index < 2; ++index) {
      boost.start(pid_, 100ms);
      co_await sleep_for(90ms);
      EXPECT_EQ(get_nice_value(), -10);
    }
    co_await sleep_for(20ms);
    EXPECT_EQ(get_nice_value(), kInitialNiceValue);
  });
}

TEST_F(PriorityBoostTest, EndsOnDestruction) {
  simulation_.run([&](Runtime& /*runtime*/) -> Task<> {
    auto boost = std::make_unique<PriorityBoost>();
    boost->start(pid_, 100ms);
    EXPECT_EQ(get_nice_value(), -10);
    boost.reset();
    EXPECT_EQ(get_nice_value(), kInitialNiceValue);
    co_return;
  });
}

}  // namespace
}  // namespace handoff::qemu
