#pragma once

#include <map>
#include <optional>

#include "base/common/result.h"
#include "base/uring/descriptor.h"

namespace handoff::uring {

// Numbers the closes of one thread's sockets. An epoll instance lists its descriptors in the order in which
// they became ready, and the kernel keeps that list while this process is busy or stopped.
class CloseTracker {
 public:
  // The tracker exists for as long as a caller holds it.
  static Result<std::shared_ptr<CloseTracker>> get_current();

  Result<> add_socket(const Descriptor& socket);
  void remove_socket(const Descriptor& socket);
  std::optional<uint64_t> find_close_index(const Descriptor& socket);

 private:
  explicit CloseTracker(int epoll_number) : epoll_(epoll_number) {}

  Descriptor epoll_;
  std::map<int, uint64_t> close_indexes_by_descriptor_;
  uint64_t close_count_ = 0;
};

}  // namespace handoff::uring
