#pragma once

#include <gtest/gtest.h>
#include <pthread.h>

#include <system_error>
#include <thread>

namespace handoff::test {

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

}  // namespace handoff::test
