#pragma once

#include <mutex>

#include "base/io/sync.h"
#include "host/hypervisor/qemu/link_table.h"

namespace handoff::qemu {

// Keeps a current LinkTable, so that a check inside a pause makes no system call. Start and destroy it on one
// shard. Any shard may call its const methods.
class LinkMonitor {
 public:
  Task<Result<>> start();
  // The table follows a change within a few milliseconds.
  std::shared_ptr<const LinkTable> get_table() const;
  // Makes get_table include every change that preceded this call.
  Task<Result<>> refresh_table() const;

 private:
  // Shared with the worker threads.
  struct State {
    // Held during a read, so that no table replaces a newer one.
    std::mutex read_mutex;
    std::mutex table_mutex;
    std::shared_ptr<const LinkTable> table = std::make_shared<LinkTable>();
  };

  Task<> follow_changes(uring::SharedDescriptor subscription) const;

  std::shared_ptr<State> state_ = std::make_shared<State>();
  TaskScope tasks_;
};

}  // namespace handoff::qemu
