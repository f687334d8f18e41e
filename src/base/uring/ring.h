#pragma once

#include <liburing.h>

#include <memory>
#include <optional>

#include "base/common/result.h"
#include "base/io/executor.h"
#include "base/uring/descriptor.h"

namespace handoff::uring {

// One io_uring instance. Only the thread that created it may use it.
class Ring {
  struct Operation {
    virtual ~Operation() = default;
    virtual void prepare_entry(io_uring_sqe* entry) = 0;

    // Null after cancellation: the ring then owns the operation and deletes it on completion.
    Waiter* waiter = nullptr;
    std::optional<int> result;
  };

 public:
  // `co_await` queues the operation and yields its result, which is -errno on failure.
  // Destruction cancels the operation.
  class [[nodiscard]] Completion {
   public:
    Completion(Ring& ring, std::unique_ptr<Operation> operation)
        : ring_(ring), operation_(std::move(operation)) {}
    ~Completion();

    bool await_ready() const noexcept { return false; }
    void await_suspend(std::coroutine_handle<> handle);
    int await_resume() const noexcept { return *operation_->result; }

   private:
    Ring& ring_;
    std::unique_ptr<Operation> operation_;
    Waiter waiter_;
  };

  static Result<std::unique_ptr<Ring>> create();
  // Waits for cancelled operations to complete. Precondition: no coroutine awaits an operation.
  ~Ring();
  Ring(const Ring&) = delete;
  Ring& operator=(const Ring&) = delete;

  // `prepare(io_uring_sqe*)` fills in the entry. It must own, as captures, the memory and descriptors that
  // the entry refers to: it stays at one address until the kernel completes, even after a cancellation.
  template <typename Prepare>
  Completion submit(Prepare prepare) {
    struct OwningOperation final : Operation {
      explicit OwningOperation(Prepare&& owned) : function(std::move(owned)) {}
      void prepare_entry(io_uring_sqe* entry) override { function(entry); }

      Prepare function;
    };
    return {*this, std::make_unique<OwningOperation>(std::move(prepare))};
  }

  Completion wait_until_readable(SharedDescriptor descriptor);

  // In one system call, submits the queued entries and waits up to `timeout` for a completion.
  // Then wakes the coroutines of all completed operations.
  void submit_and_wait(Duration timeout);
  // True if submit_and_wait has an event to process. It makes no system call.
  bool has_completions() const;
  // Returns the highest result, which for a transfer is its size, since the previous call.
  int take_max_result() { return std::exchange(max_result_, 0); }

 private:
  explicit Ring(const io_uring& ring) : ring_(ring) {}

  io_uring_sqe* allocate_entry();
  void cancel_operation(std::unique_ptr<Operation> operation);
  void process_completions();

  io_uring ring_;
  size_t awaited_count_ = 0;
  size_t cancelled_count_ = 0;
  int max_result_ = 0;
};

}  // namespace handoff::uring
