#pragma once

#include <algorithm>
#include <list>
#include <memory>
#include <mutex>

namespace handoff {

// Orders the holders of tickets by their arrival. Thread-safe.
class TicketQueue {
 public:
  // Leaves the queue on destruction, which may happen on any thread and after that of the queue.
  using Ticket = std::shared_ptr<void>;

  Ticket take_ticket() {
    const std::lock_guard lock(state_->mutex);
    const auto entry = state_->entries.emplace(state_->entries.end());
    return {&*entry, [state = state_, entry](void* /*entry*/) {
              const std::lock_guard release_lock(state->mutex);
              state->entries.erase(entry);
            }};
  }

  // A null ticket is behind all others.
  size_t count_predecessors(const Ticket& ticket) const {
    const std::lock_guard lock(state_->mutex);
    const auto entry =
        std::ranges::find_if(state_->entries, [&](const char& element) { return &element == ticket.get(); });
    return std::distance(state_->entries.begin(), entry);
  }

 private:
  struct State {
    std::mutex mutex;
    // Each ticket points to its element.
    std::list<char> entries;
  };

  const std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace handoff
