#pragma once

// For the system calls with a path that FileSystem lacks, such as the start of a program. On a file system
// that has stalled, they would block every disk and timer of an event loop.

#include "base/process/subprocess.h"
#include "base/uring/event_loop.h"

namespace handoff::uring {

// Its threads end only with the process, so a child with die_with_parent may be started on one.
inline WorkerPool& get_process_workers() {
  static WorkerPool workers(64);
  return workers;
}

// See EventLoop::call_blocking. `function` must return any Subprocess that it creates.
template <typename Function>
auto call_on_worker(Function function) {
  return EventLoop::get_current().call_blocking(get_process_workers(), std::move(function));
}

// `descriptors` become the inherited_descriptors, and stay open even if the call is cancelled.
inline Task<Result<std::unique_ptr<Subprocess>>> start_subprocess(
    SubprocessOptions options, std::vector<SharedDescriptor> descriptors = {}) {
  for (const SharedDescriptor& descriptor : descriptors) {
    options.inherited_descriptors.push_back(descriptor->get());
  }
  return call_on_worker(
      [owned = std::move(options), kept = std::move(descriptors)] { return Subprocess::start(owned); });
}

}  // namespace handoff::uring
