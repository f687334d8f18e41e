#include "host/group_life_cycle.h"

namespace handoff::host {

using namespace group_state;  // NOLINT(google-build-using-namespace)

wire::GroupState GroupLifeCycle::get_reported_state() const {
  // A close stops the clients while the disks are being reacquired.
  if (is_in<Closing>() || (is_in<Reopening, ChangingDisks>() && is_end_requested())) {
    return wire::GROUP_STATE_CLOSING;
  }
  if (is_in<Incoming, Receiving>()) {
    return wire::GROUP_STATE_INCOMING;
  }
  return is_in<Owned, Sending, ChangingDisks>() ? wire::GROUP_STATE_OWNED : wire::GROUP_STATE_OPENING;
}

bool GroupLifeCycle::has_served() const { return is_in<Booting, Owned, Sending, ChangingDisks, Closing>(); }

migration::IncomingMigration* GroupLifeCycle::get_incoming() const {
  const auto* receiving = find_state<Receiving>();
  return receiving != nullptr ? receiving->migration.get() : nullptr;
}

migration::OutgoingMigration* GroupLifeCycle::get_outgoing() const {
  const auto* sending = find_state<Sending>();
  return sending != nullptr ? sending->migration.get() : nullptr;
}

bool GroupLifeCycle::has_operation() const { return is_in<Receiving, Sending, ChangingDisks>(); }

void GroupLifeCycle::cancel_operation(const std::string& reason) const {
  if (auto* outgoing = get_outgoing()) {
    outgoing->cancel(reason);
  } else if (auto* incoming = get_incoming()) {
    incoming->request_abort({ErrorCode::kCancelled, reason});
  } else if (const auto* changing = find_state<ChangingDisks>()) {
    changing->change.cancellation.set_value({ErrorCode::kUnavailable, reason});
  }
}

}  // namespace handoff::host
