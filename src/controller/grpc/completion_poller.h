#pragma once

#include <grpcpp/completion_queue.h>

#include <thread>

#include "base/io/runtime.h"
#include "base/io/sync.h"

namespace handoff::controller {

// Lets coroutines await gRPC operations: one thread polls a completion queue and posts to the event loop.
class CompletionPoller {
 public:
  // `queue` must outlive this object.
  CompletionPoller(Runtime& runtime, grpc::CompletionQueue& queue);
  // Shuts the queue down and blocks until the pending operations, which must be cancelled, have completed.
  ~CompletionPoller();

  // Calls start(tag), which must start one operation on the queue. The future has the operation's `ok` value.
  // `owner` is kept until then, because the operation outlives a coroutine that is cancelled.
  Future<bool> start_operation(std::shared_ptr<void> owner,
                               const std::function<void(void* tag)>& start) const;

 private:
  void poll_queue();

  Runtime& runtime_;
  grpc::CompletionQueue& queue_;
  std::thread thread_;
};

}  // namespace handoff::controller
