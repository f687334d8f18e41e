#include "base/uring/close_tracker.h"

#include <sys/epoll.h>

#include "base/uring/system_call.h"

namespace handoff::uring {

Result<std::shared_ptr<CloseTracker>> CloseTracker::get_current() {
  thread_local std::weak_ptr<CloseTracker> current;
  std::shared_ptr<CloseTracker> tracker = current.lock();
  if (!tracker) {
    const int number = epoll_create1(EPOLL_CLOEXEC);
    RETURN_IF_ERROR(check_system_call(number, "create", "epoll instance"));
    tracker = std::shared_ptr<CloseTracker>(new CloseTracker(number));
    current = tracker;
  }
  return tracker;
}

Result<> CloseTracker::add_socket(const Descriptor& socket) {
  epoll_event event{.events = EPOLLRDHUP | EPOLLONESHOT, .data = {.fd = socket.get()}};
  return check_system_call(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket.get(), &event), "add a socket to",
                           "epoll instance");
}

void CloseTracker::remove_socket(const Descriptor& socket) {
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, socket.get(), nullptr);
  close_indexes_by_descriptor_.erase(socket.get());
}

std::optional<uint64_t> CloseTracker::find_close_index(const Descriptor& socket) {
  epoll_event event{};
  while (!close_indexes_by_descriptor_.contains(socket.get())) {
    if (epoll_wait(epoll_.get(), &event, 1, 0) != 1) {
      return std::nullopt;
    }
    close_indexes_by_descriptor_.emplace(int{event.data.fd}, close_count_++);
  }
  return close_indexes_by_descriptor_.at(socket.get());
}

}  // namespace handoff::uring
