#pragma once

#include <set>

#include "host/attachment/access_control.h"

namespace handoff::host {

enum class HoldReason { kClose, kHostStop };

// Holds an owner's requests while at least one reason remains.
class RequestHolds {
 public:
  explicit RequestHolds(attachment::AccessControl& access) : access_(access) {}

  bool has_hold(HoldReason reason) const { return reasons_.contains(reason); }

  void add_hold(HoldReason reason) {
    reasons_.insert(reason);
    access_.set_mode(attachment::AccessMode::kHeld);
  }

  // Has no effect without such a hold.
  void remove_hold(HoldReason reason) {
    if (reasons_.erase(reason) > 0 && reasons_.empty()) {
      access_.set_mode(attachment::AccessMode::kOwner);
    }
  }

 private:
  attachment::AccessControl& access_;
  std::set<HoldReason> reasons_;
};

}  // namespace handoff::host
