#pragma once

#include <memory>
#include <variant>

#include "base/common/log.h"
#include "host/directory/clean_stop.pb.h"
#include "host/migration/incoming_migration.h"
#include "host/migration/outgoing_migration.h"

namespace handoff::host {

// Implements ReplaceDisksRequest.
struct DiskChange {
  wire::GroupLayout layout;
  // Generation.number of the request.
  uint64_t generation = 0;
  // Must succeed immediately before the disks are replaced.
  std::function<Result<>()> check_request;
  // Has an effect only until then.
  Future<Error> cancellation;
  // The final positions of the removed disks' logs.
  Future<Result<ownership::FinalPositions>> result;
};

// Each state lists the states that may precede it.
namespace group_state {

template <typename... States>
struct StateList {};

struct Created {};
struct Receiving;
struct Sending;
struct ChangingDisks;

// Acquires the disks for an open request.
struct Acquiring {
  using Predecessors = StateList<Created>;
};

// Serves the disks, and boots the VM if there is one.
struct Booting {
  using Predecessors = StateList<Acquiring>;
};

// After a restart of the daemon: adopts the VM and reacquires the disks. It has served no request, but has
// dirty data if suspended.is_live.
struct Reopening {
  using Predecessors = StateList<Created>;
  SuspendedGroup suspended;
  TimePoint start_time = get_time();
};

// Has the read-only exports that an operator has requested, and no handoff.
struct Incoming {
  using Predecessors = StateList<Created, Receiving>;
};

struct Receiving {
  using Predecessors = StateList<Created, Incoming>;
  std::unique_ptr<migration::IncomingMigration> migration;
  // The group was Incoming, so its exports outlive a failed handoff.
  bool has_incoming_clients = false;
};

struct Owned {
  using Predecessors = StateList<Booting, Reopening, Receiving, Sending, ChangingDisks>;
};

struct Sending {
  using Predecessors = StateList<Owned>;
  std::unique_ptr<migration::OutgoingMigration> migration;
};

struct ChangingDisks {
  using Predecessors = StateList<Owned>;
  DiskChange change;
};

// Stops or detaches the clients, flushes and ends the ownership.
struct Closing {
  using Predecessors = StateList<Booting, Incoming, Receiving, Owned>;
};

}  // namespace group_state

// How a group is to leave the host.
enum class EndRequest { kNone, kClose, kSuspend };

// The state of a HostedGroup.
class GroupLifeCycle {
 public:
  template <typename... States>
  bool is_in() const {
    return (std::holds_alternative<States>(state_) || ...);
  }
  // Null in another state. The pointer is valid until the next transition.
  template <typename State>
  const State* find_state() const {
    return std::get_if<State>(&state_);
  }
  // Aborts the process unless the current state is among State::Predecessors.
  template <typename State>
  void enter_state(State state) {
    HANDOFF_CHECK(is_in_any(typename State::Predecessors()), "invalid group transition: from_index={} to={}",
                  state_.index(), typeid(State).name());
    std::ignore = std::exchange(state_, std::move(state));
  }

  EndRequest get_end_request() const { return end_request_; }
  bool is_end_requested() const { return end_request_ != EndRequest::kNone; }
  // Only the first request has an effect.
  void request_end(EndRequest request) { end_request_ = is_end_requested() ? end_request_ : request; }

  wire::GroupState get_reported_state() const;
  // Whether this process may have served a write.
  bool has_served() const;
  // Null in the other states.
  migration::IncomingMigration* get_incoming() const;
  migration::OutgoingMigration* get_outgoing() const;
  // Whether a handoff or a change of disks is in progress.
  bool has_operation() const;
  // Asks that operation to end, and does not wait for it.
  void cancel_operation(const std::string& reason) const;

 private:
  template <typename... States>
  bool is_in_any(group_state::StateList<States...> /*list*/) const {
    return is_in<States...>();
  }

  std::variant<group_state::Created, group_state::Acquiring, group_state::Booting, group_state::Reopening,
               group_state::Incoming, group_state::Receiving, group_state::Owned, group_state::Sending,
               group_state::ChangingDisks, group_state::Closing>
      state_;
  EndRequest end_request_ = EndRequest::kNone;
};

}  // namespace handoff::host
