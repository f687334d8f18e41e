#include "tests/fault_simulation/fault_context.h"

#include "common/log.h"

namespace handoff::sim {

Task<> FaultContext::hold_fault(std::string description) {
  log_info("fault started: time={:.6f} {}", to_seconds(random.get_elapsed_time()), description);
  co_await sleep_for(generate_fault_duration());
  log_info("fault ended: time={:.6f} {}", to_seconds(random.get_elapsed_time()), description);
}

}  // namespace handoff::sim
