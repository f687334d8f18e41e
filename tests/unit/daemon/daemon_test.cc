#include "base/daemon/daemon.h"

#include <gmock/gmock.h>
#include <httplib.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <fstream>
#include <regex>

#include "tests/support/temporary_directory.h"

namespace handoff::daemon {
namespace {

using testing::HasSubstr;

Task<Result<>> serve_until_shutdown(Context& context) {
  context.set_metrics_collector([&]() -> Task<MetricsSnapshot> {
    MetricsSnapshot snapshot;
    snapshot.add_gauge("shard_count", "Shards.", context.get_runtimes().size());
    co_return snapshot;
  });
  log_info("ready");
  co_await context.wait_for_shutdown();
  co_return {};
}

Task<Result<>> block_during_shutdown(Context& context) {
  CO_RETURN_IF_ERROR(co_await serve_until_shutdown(context));
  log_info("blocked");
  co_await sleep_until(kNoDeadline);
  co_return {};
}

// run_daemon in a child process.
class DaemonProcess {
 public:
  DaemonProcess(const std::string& data_directory, Task<Result<>> (*run)(Context&),
                std::vector<const char*> arguments = {}) {
    arguments.insert(arguments.begin(), {"sample", "--name=a", "--data-dir", data_directory.c_str()});
    pid_ = fork();
    HANDOFF_CHECK(pid_ >= 0, "fork: errno={}", errno);
    if (pid_ == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      dup2(creat(log_path_.c_str(), S_IRWXU), STDERR_FILENO);
      _exit(run_daemon(arguments.size(), arguments.data(), {.program_name = "sample", .run = run}));
    }
  }

  ~DaemonProcess() {
    if (pid_ > 0) {
      send_signal(SIGKILL);
      wait_for_exit_code();
    }
  }

  void send_signal(int signal_number) const { kill(pid_, signal_number); }

  int wait_for_exit_code() {
    int status = 0;
    waitpid(std::exchange(pid_, 0), &status, 0);
    return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
  }

  // Returns the last group of the first match.
  std::string wait_for_log(const char* pattern) const {
    std::string log;
    for (const auto deadline = std::chrono::steady_clock::now() + 1min;
         std::chrono::steady_clock::now() < deadline;) {
      std::getline(std::ifstream(log_path_), log, '\0');
      if (std::smatch match; std::regex_search(log, match, std::regex(pattern))) {
        return match[match.size() - 1];
      }
      std::this_thread::sleep_for(2ms);
    }
    ADD_FAILURE() << "no match for " << pattern << " in:\n" << log;
    return "";
  }

 private:
  test::TemporaryDirectory log_directory_;
  std::string log_path_ = log_directory_.get_child_path("log");
  pid_t pid_ = 0;
};

class DaemonTest : public testing::Test {
 protected:
  test::TemporaryDirectory directory_;
  std::string data_directory_ = directory_.get_child_path("nodes/a");
};

TEST_F(DaemonTest, OwnsAPrivateDataDirectoryUntilItEnds) {
  DaemonProcess owner(data_directory_, serve_until_shutdown);
  owner.wait_for_log("ready");
  EXPECT_EQ(std::filesystem::status(data_directory_).permissions(), std::filesystem::perms::owner_all);

  DaemonProcess duplicate(data_directory_, serve_until_shutdown);
  duplicate.wait_for_log("is in use by another process");
  EXPECT_EQ(duplicate.wait_for_exit_code(), 1);

  owner.send_signal(SIGKILL);
  owner.wait_for_exit_code();
  DaemonProcess successor(data_directory_, serve_until_shutdown, {"--metrics-listen=127.0.0.1:0"});
  successor.wait_for_log("ready");
  successor.send_signal(SIGTERM);
  EXPECT_EQ(successor.wait_for_exit_code(), 0);
}

TEST_F(DaemonTest, ServesMetricsUntilShutdownAndExitsOnTheSecondSignal) {
  DaemonProcess process(data_directory_, block_during_shutdown,
                        {"--metrics-listen=127.0.0.1:0", "--shards=2", "--link-delay=1ms"});
  process.wait_for_log("ready");
  httplib::Client client("127.0.0.1", std::stoi(process.wait_for_log("address=127.0.0.1:([0-9]+)")));
  const auto get_body = [&](const char* path) {
    const httplib::Result response = client.Get(path);
    return response ? response->body : "";
  };
  EXPECT_EQ(get_body("/healthz"), "ok\n");
  EXPECT_THAT(get_body("/metrics"), HasSubstr("\nshard_count 2\n"));

  process.send_signal(SIGINT);
  process.wait_for_log("blocked");
  EXPECT_THAT(get_body("/healthz"), HasSubstr("stopping"));
  process.send_signal(SIGINT);
  EXPECT_EQ(process.wait_for_exit_code(), 1);
}

TEST_F(DaemonTest, ExitCodeDistinguishesUsageErrorFromFailure) {
  EXPECT_EQ(DaemonProcess(data_directory_, serve_until_shutdown, {"--shards=0"}).wait_for_exit_code(), 2);
  EXPECT_FALSE(std::filesystem::exists(data_directory_));

  DaemonProcess process(data_directory_, [](Context&) -> Task<Result<>> {
    co_return make_error(ErrorCode::kIoError, "device failed");
  });
  EXPECT_EQ(process.wait_for_exit_code(), 1);
  process.wait_for_log("sample: device failed");
}

}  // namespace
}  // namespace handoff::daemon
