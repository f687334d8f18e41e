#pragma once

#include "base/common/link_priority.h"
#include "base/io/executor.h"

namespace handoff {

// Claims end on other threads, and last milliseconds, so senders poll.
inline constexpr Duration kLinkPollInterval = 500us;

// For background traffic. Nothing that a guest or a pause waits for may call it.
inline Task<> wait_for_urgent_transfers(const LinkPriority& priority) {
  while (priority.has_urgent_transfer(get_time())) {
    co_await sleep_for(kLinkPollInterval);
  }
}

}  // namespace handoff
