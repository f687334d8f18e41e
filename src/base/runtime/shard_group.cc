#include "base/runtime/shard_group.h"

#include <pthread.h>

#include <future>
#include <random>
#include <thread>

#include "base/common/log.h"
#include "base/runtime/uring_network.h"
#include "base/uring/uring_file_system.h"

namespace handoff {
namespace {

constexpr size_t kMaxWorkerThreadCount = 8;

// Runs an EventLoop on its own thread. After stop(), the loop still accepts and discards posts.
class LoopThread {
 public:
  Result<> start(const std::string& thread_name, Duration max_poll_duration) {
    std::promise<Result<>> promise;
    std::future<Result<>> started = promise.get_future();
    thread_ = std::jthread([this, thread_name, max_poll_duration, promise = std::move(promise)]() mutable {
      pthread_setname_np(pthread_self(), thread_name.c_str());
      promise.set_value(create_loop(max_poll_duration));
      if (loop_) {
        loop_->run();
      }
    });
    return started.get();
  }

  void stop() {
    loop_->post([this] { loop_->request_stop(); });
    thread_.join();
  }

  uring::EventLoop& get_loop() { return *loop_; }

 private:
  Result<> create_loop(Duration max_poll_duration) {
    ASSIGN_OR_RETURN(loop_, uring::EventLoop::create(max_poll_duration));
    return {};
  }

  std::unique_ptr<uring::EventLoop> loop_;
  std::jthread thread_;
};

std::mt19937_64 create_random_generator() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

class UringRuntime final : public Runtime {
 public:
  UringRuntime(uring::EventLoop& loop, size_t shard_index, uring::PeerTransport& peer_transport)
      : loop_(loop), network_(loop, shard_index, peer_transport), file_system_(loop, workers_) {}

  Network& get_network() override { return network_; }
  FileSystem& get_file_system() override { return file_system_; }
  uint64_t generate_random() override { return random_generator_(); }
  std::chrono::system_clock::time_point get_wall_time() override { return std::chrono::system_clock::now(); }
  void post(std::function<void()> function) override { loop_.post(std::move(function)); }
  Task<> run_blocking(std::function<void()> function) override {
    return loop_.run_blocking(workers_, std::move(function));
  }

 private:
  uring::EventLoop& loop_;
  uring::WorkerPool workers_{kMaxWorkerThreadCount};
  uring::UringNetwork network_;
  uring::UringFileSystem file_system_;
  std::mt19937_64 random_generator_ = create_random_generator();
};

}  // namespace

struct ShardGroup::State {
  std::optional<security::TlsContext> tls;
  std::vector<std::unique_ptr<LoopThread>> threads;
  std::optional<uring::PeerTransport> peer_transport;
  std::vector<std::unique_ptr<UringRuntime>> runtimes;
};

Result<std::unique_ptr<ShardGroup>> ShardGroup::start(const ShardGroupOptions& options) try {
  if (options.shard_count == 0) {
    return make_error(ErrorCode::kInvalidArgument, "shard_count must be at least 1");
  }
  std::optional<security::TlsContext> tls;
  if (options.tls) {
    ASSIGN_OR_RETURN(tls, security::TlsContext::load(*options.tls));
  }
  std::unique_ptr<ShardGroup> group(new ShardGroup());
  State& state = *group->state_;
  std::vector<uring::EventLoop*> loops;
  for (size_t index = 0; index < options.shard_count; ++index) {
    auto thread = std::make_unique<LoopThread>();
    RETURN_IF_ERROR(thread->start(fmt::format("shard-{}", index), options.max_poll_duration));
    loops.push_back(&thread->get_loop());
    state.threads.push_back(std::move(thread));
  }
  state.tls = tls;
  state.peer_transport.emplace(loops, std::move(tls));
  for (size_t index = 0; index < options.shard_count; ++index) {
    state.runtimes.push_back(std::make_unique<UringRuntime>(*loops[index], index, *state.peer_transport));
  }
  return group;
} catch (const std::system_error& error) {
  // Each loop and each worker pool starts a thread.
  return make_error(ErrorCode::kUnavailable, "cannot create a thread: {}", error.what());
}

ShardGroup::ShardGroup() : state_(std::make_unique<State>()) {}

ShardGroup::~ShardGroup() {
  for (const auto& thread : state_->threads) {
    thread->stop();
  }
}

size_t ShardGroup::get_shard_count() const { return state_->runtimes.size(); }

const std::optional<security::TlsContext>& ShardGroup::get_tls_context() const { return state_->tls; }

Runtime& ShardGroup::get_runtime(size_t shard_index) {
  HANDOFF_CHECK(shard_index < get_shard_count(), "shard_index={} shard_count={}", shard_index,
                get_shard_count());
  return *state_->runtimes[shard_index];
}

std::vector<Runtime*> ShardGroup::get_runtimes() {
  std::vector<Runtime*> runtimes;
  runtimes.reserve(get_shard_count());
  for (const auto& runtime : state_->runtimes) {
    runtimes.push_back(runtime.get());
  }
  return runtimes;
}

uring::TurnStatistics ShardGroup::get_turn_statistics() const {
  uring::TurnStatistics statistics;
  for (const auto& thread : state_->threads) {
    statistics.merge_statistics(thread->get_loop().get_turn_statistics());
  }
  return statistics;
}

void ShardGroup::run_task(size_t shard_index, const std::function<Task<>()>& function) {
  HANDOFF_CHECK(!uring::EventLoop::is_loop_thread(), "run_and_wait would block an event loop");
  const auto promise = std::make_shared<std::promise<void>>();
  const std::future<void> finished = promise->get_future();
  get_runtime(shard_index).post([&function, promise] {
    uring::EventLoop::get_current().get_background_scope().spawn([&function, promise]() -> Task<> {
      co_await function();
      promise->set_value();
    });
  });
  finished.wait();
}

}  // namespace handoff
