#pragma once

#include "base/io/task.h"
#include "base/uring/ring.h"

namespace handoff::uring {

// Like Ring::submit, but repeats an idempotent file operation after EAGAIN, EINTR or ECANCELED. They mean
// that the kernel lacks a resource, such as a request slot or a worker thread, and not that the device
// failed.
template <typename Prepare>
Task<int> submit_with_retry(Ring& ring, Prepare prepare) {
  constexpr Duration kRetryInterval = 1ms;
  while (true) {
    const int result = co_await ring.submit(prepare);
    if (result != -EAGAIN && result != -EINTR && result != -ECANCELED) {
      co_return result;
    }
    co_await sleep_for(kRetryInterval);
  }
}

}  // namespace handoff::uring
