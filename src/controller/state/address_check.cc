#include "controller/state/address_check.h"

namespace handoff::controller {
namespace {

// After a failure, each report starts a probe.
constexpr Duration kProbeInterval = 10s;

}  // namespace

void AddressCheck::require_probe(std::string cause) {
  failure_count_ = kMinFailureCount;
  failure_cause_ = std::move(cause);
}

bool AddressCheck::begin_probe() {
  if (get_time() < next_probe_time_) {
    return false;
  }
  next_probe_time_ = kNoDeadline;
  return true;
}

void AddressCheck::end_probe(const Result<>& result) {
  failure_count_ = result ? 0 : std::min(failure_count_ + 1, kMinFailureCount);
  failure_cause_ = result ? "" : result.error().message;
  next_probe_time_ = get_time() + (result ? kProbeInterval : 0s);
}

}  // namespace handoff::controller
