#include "base/io/sync.h"

#include <algorithm>

#include "base/common/scope_exit.h"

namespace handoff {

Task<Semaphore::Permit> Semaphore::acquire(uint64_t count) {
  count = std::min(count, capacity_);
  if (requests_.empty() && count <= available_) {
    available_ -= count;
    co_return Permit(this, Releaser{count});
  }
  Request request;
  request.count = count;
  requests_.push_back(request);
  // A cancelled request at the head of the queue may have blocked smaller requests.
  const ScopeExit dequeue([&] {
    if (request.is_linked()) {
      request.unlink();
      release(0);
    }
  });
  co_await request.waiter;
  co_return std::move(request.permit);
}

void Semaphore::release(uint64_t count) {
  available_ += count;
  while (!requests_.empty() && requests_.front().count <= available_) {
    Request& request = requests_.front();
    requests_.pop_front();
    available_ -= request.count;
    request.permit = Permit(this, Releaser{request.count});
    request.waiter.wake();
  }
}

}  // namespace handoff
