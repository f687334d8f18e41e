#pragma once

#include <set>
#include <string>

#include "base/common/scope_exit.h"
#include "base/io/sync.h"

namespace handoff::controller {

// Serializes the creations of one name. A creation can fail after its object has appeared, so a repetition
// may answer kAlreadyExists only once the first has ended.
class NameLocks {
 public:
  // Runs `creation`, which has not started, after every earlier one of `name`.
  template <typename T>
  Task<T> run_exclusively(std::string name, Task<T> creation) {
    while (!locked_names_.insert(name).second) {
      co_await released_.wait();
    }
    const ScopeExit release([&] {
      locked_names_.erase(name);
      released_.notify_all();
    });
    co_return co_await creation;
  }

 private:
  std::set<std::string> locked_names_;
  Condition released_;
};

}  // namespace handoff::controller
