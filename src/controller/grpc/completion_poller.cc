#include "controller/grpc/completion_poller.h"

namespace handoff::controller {
namespace {

struct Operation {
  std::shared_ptr<void> owner;
  Future<bool> completion;
};

}  // namespace

CompletionPoller::CompletionPoller(Runtime& runtime, grpc::CompletionQueue& queue)
    : runtime_(runtime), queue_(queue), thread_(&CompletionPoller::poll_queue, this) {
  // One task runs all posted functions, and the commits and API calls wait for it.
  runtime_.post([] { set_task_priority(TaskPriority::kHigh); });
}

CompletionPoller::~CompletionPoller() {
  queue_.Shutdown();
  thread_.join();
}

Future<bool> CompletionPoller::start_operation(std::shared_ptr<void> owner,
                                               const std::function<void(void* tag)>& start) const {
  Future<bool> completion;
  start(new Operation{std::move(owner), completion});
  return completion;
}

void CompletionPoller::poll_queue() {
  void* tag = nullptr;
  bool is_ok = false;
  while (queue_.Next(&tag, &is_ok)) {
    // The owner is released on this thread: a server's shutdown blocks the event loop until its calls are
    // gone.
    const std::unique_ptr<Operation> operation(static_cast<Operation*>(tag));
    runtime_.post([completion = std::move(operation->completion), is_ok] { completion.set_value(is_ok); });
  }
}

}  // namespace handoff::controller
