#include <gtest/gtest.h>

#include <atomic>

#include "base/common/sizes.h"
#include "base/io/sync.h"
#include "base/memory/page_region.h"
#include "base/runtime/shard_group.h"
#include "base/runtime/transfer_threads.h"
#include "base/uring/worker_pool.h"
#include "tests/support/thread_creation_failure.h"

namespace handoff::uring {
namespace {

using test::ThreadCreationFailure;

TEST(ThreadFailureTest, AWorkerPoolRunsEveryFunction) {
  std::atomic<int> run_count = 0;
  {
    WorkerPool pool(8);
    const ThreadCreationFailure failure;
    for (int index = 0; index < 100; ++index) {
      EXPECT_NO_THROW(pool.enqueue([&] { ++run_count; }));
    }
  }
  EXPECT_EQ(run_count, 100);
}

TEST(ThreadFailureTest, AWorkerPoolWithoutAnyThreadRunsEveryFunction) {
  const ThreadCreationFailure failure;
  WorkerPool pool(8);
  int run_count = 0;
  pool.enqueue([&] { ++run_count; });
  EXPECT_EQ(run_count, 1);
}

TEST(ThreadFailureTest, APageRegionGrows) {
  PageRegion region(16 * kMiB);
  const ThreadCreationFailure failure;
  for (size_t used_size = 0; used_size < region.size(); used_size += kMiB) {
    EXPECT_NO_THROW(region.populate_after(used_size));
  }
}

TEST(ThreadFailureTest, ATransferRunsOnTheCallersThread) {
  const auto shards = ShardGroup::start({}).value();
  TransferThreads transfer_threads;
  const ThreadCreationFailure failure;
  shards->run_and_wait(0, [&]() -> Task<> {
    const Future<std::thread::id> thread_id;
    const auto record_thread_id = [&]() -> Task<> {
      co_return thread_id.set_value(std::this_thread::get_id());
    };
    const TaskRunner::Handle handle = transfer_threads.start_task(record_thread_id());
    EXPECT_EQ(co_await thread_id.wait(), std::this_thread::get_id());
  });
}

}  // namespace
}  // namespace handoff::uring
