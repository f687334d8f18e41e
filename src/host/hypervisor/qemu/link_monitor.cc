#include "host/hypervisor/qemu/link_monitor.h"

#include <sys/socket.h>

#include "base/common/log.h"
#include "base/process/blocking_call.h"

namespace handoff::qemu {
namespace {

// One change causes several notifications.
constexpr Duration kMinRefreshInterval = 5ms;
constexpr Duration kLinkRetryInterval = 1s;

// An overflow of the socket's queue loses nothing, because only the next table counts.
void discard_notifications(const uring::Descriptor& subscription) {
  char byte = 0;
  while (recv(subscription.get(), &byte, 1, MSG_DONTWAIT) >= 0 || errno == ENOBUFS) {
  }
}

}  // namespace

Task<Result<>> LinkMonitor::start() {
  CO_ASSIGN_OR_RETURN(uring::SharedDescriptor subscription, subscribe_to_link_changes());
  CO_RETURN_IF_ERROR(co_await refresh_table());
  tasks_.spawn(follow_changes(std::move(subscription)));
  co_return {};
}

std::shared_ptr<const LinkTable> LinkMonitor::get_table() const {
  const std::scoped_lock lock(state_->table_mutex);
  return state_->table;
}

Task<Result<>> LinkMonitor::refresh_table() const {
  return uring::call_on_worker([state = state_]() -> Result<> {
    const std::scoped_lock read_lock(state->read_mutex);
    ASSIGN_OR_RETURN(LinkTable table, read_link_table());
    std::shared_ptr<const LinkTable> replacement = std::make_shared<LinkTable>(std::move(table));
    const std::scoped_lock table_lock(state->table_mutex);
    state->table.swap(replacement);
    return {};
  });
}

Task<> LinkMonitor::follow_changes(uring::SharedDescriptor subscription) const {
  while (true) {
    co_await uring::EventLoop::get_current().get_ring().wait_until_readable(subscription);
    discard_notifications(*subscription);
    for (Result<> refreshed; !(refreshed = co_await refresh_table());
         co_await sleep_for(kLinkRetryInterval)) {
      log_warning("cannot check the guests' networks: error={}", refreshed.error().message);
    }
    co_await sleep_for(kMinRefreshInterval);
  }
}

}  // namespace handoff::qemu
