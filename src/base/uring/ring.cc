#include "base/uring/ring.h"

#include <poll.h>

#include <algorithm>

#include "base/common/log.h"

namespace handoff::uring {
namespace {

// Three pages in total, because recent kernels charge all of a user's rings to RLIMIT_MEMLOCK. Neither size
// limits the operations in flight: a full submission queue is flushed, and the kernel keeps excess
// completions.
constexpr unsigned kSubmissionQueueSize = 64;
constexpr unsigned kCompletionQueueSize = 256;

void check_enter_result(int result) {
  HANDOFF_CHECK(result >= 0 || result == -ETIME || result == -EINTR || result == -EAGAIN || result == -EBUSY,
                "io_uring_enter failed: errno={}", -result);
}

}  // namespace

Ring::Completion::~Completion() {
  if (operation_->waiter != nullptr && !operation_->result) {
    ring_.cancel_operation(std::move(operation_));
  }
}

void Ring::Completion::await_suspend(std::coroutine_handle<> handle) {
  io_uring_sqe* entry = ring_.allocate_entry();
  operation_->prepare_entry(entry);
  io_uring_sqe_set_data(entry, operation_.get());
  operation_->waiter = &waiter_;
  ++ring_.awaited_count_;
  waiter_.await_suspend(handle);
}

Result<std::unique_ptr<Ring>> Ring::create() {
  io_uring_params parameters{};
  parameters.flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN | IORING_SETUP_SUBMIT_ALL |
                     IORING_SETUP_CQSIZE | IORING_SETUP_TASKRUN_FLAG;
  parameters.cq_entries = kCompletionQueueSize;
  io_uring ring{};
  if (const int result = io_uring_queue_init_params(kSubmissionQueueSize, &ring, &parameters); result < 0) {
    return make_system_error(
        -result,
        "io_uring_setup (requires Linux 6.1, io_uring enabled and 12 KiB of RLIMIT_MEMLOCK per shard)");
  }
  return std::unique_ptr<Ring>(new Ring(ring));
}

Ring::~Ring() {
  HANDOFF_CHECK(awaited_count_ == 0, "a task that awaits I/O outlived its shard: awaited_count={}",
                awaited_count_);
  while (cancelled_count_ > 0) {
    submit_and_wait(1s);
  }
  io_uring_queue_exit(&ring_);
}

Ring::Completion Ring::wait_until_readable(SharedDescriptor descriptor) {
  return submit([descriptor = std::move(descriptor)](io_uring_sqe* entry) {
    io_uring_prep_poll_add(entry, descriptor->get(), POLLIN);
  });
}

bool Ring::has_completions() const {
  return (IO_URING_READ_ONCE(*ring_.sq.kflags) & (IORING_SQ_TASKRUN | IORING_SQ_CQ_OVERFLOW)) != 0;
}

void Ring::submit_and_wait(Duration timeout) {
  if (timeout <= 0s) {
    check_enter_result(io_uring_submit_and_get_events(&ring_));
  } else {
    __kernel_timespec kernel_timeout{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
    io_uring_cqe* completion = nullptr;
    check_enter_result(io_uring_submit_and_wait_timeout(&ring_, &completion, 1, &kernel_timeout, nullptr));
  }
  process_completions();
}

io_uring_sqe* Ring::allocate_entry() {
  while (io_uring_sq_space_left(&ring_) == 0) {
    submit_and_wait(0s);
  }
  return io_uring_get_sqe(&ring_);
}

// The kernel processes entries in order, so this cannot cancel a later operation at a reused address.
void Ring::cancel_operation(std::unique_ptr<Operation> operation) {
  io_uring_sqe* entry = allocate_entry();
  io_uring_prep_cancel(entry, operation.get(), 0);
  io_uring_sqe_set_data(entry, nullptr);
  // allocate_entry may have processed the completion.
  if (!operation->result) {
    operation.release()->waiter = nullptr;
    --awaited_count_;
    ++cancelled_count_;
  }
}

void Ring::process_completions() {
  io_uring_cqe* completion = nullptr;
  while (io_uring_peek_cqe(&ring_, &completion) == 0) {
    auto* operation = static_cast<Operation*>(io_uring_cqe_get_data(completion));
    const int result = completion->res;
    io_uring_cqe_seen(&ring_, completion);
    max_result_ = std::max(max_result_, result);
    if (operation == nullptr) {
      continue;
    }
    if (operation->waiter == nullptr) {
      --cancelled_count_;
      delete operation;
    } else {
      --awaited_count_;
      operation->result = result;
      operation->waiter->wake();
    }
  }
}

}  // namespace handoff::uring
