#include <gtest/gtest.h>
#include <pthread.h>

#include <atomic>

#include "base/common/sizes.h"
#include "base/memory/page_region.h"
#include "base/uring/worker_pool.h"

namespace handoff::uring {
namespace {

// While it exists, pthread_create fails, because the default stack exceeds the address space. Unlike
// RLIMIT_NPROC, that also applies to root.
class ThreadCreationFailure {
 public:
  ThreadCreationFailure() {
    pthread_getattr_default_np(&attributes_);
    pthread_attr_getstacksize(&attributes_, &stack_size_);
    set_stack_size(size_t{1} << 60);
    EXPECT_THROW(std::jthread([] {}), std::system_error);
  }
  ~ThreadCreationFailure() {
    set_stack_size(stack_size_);
    pthread_attr_destroy(&attributes_);
  }

 private:
  void set_stack_size(size_t size) {
    pthread_attr_setstacksize(&attributes_, size);
    pthread_setattr_default_np(&attributes_);
  }

  pthread_attr_t attributes_{};
  size_t stack_size_ = 0;
};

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

TEST(ThreadFailureTest, APageRegionGrows) {
  PageRegion region(16 * kMiB);
  const ThreadCreationFailure failure;
  for (size_t used_size = 0; used_size < region.size(); used_size += kMiB) {
    EXPECT_NO_THROW(region.populate_after(used_size));
  }
}

}  // namespace
}  // namespace handoff::uring
