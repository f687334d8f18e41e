#pragma once

#include "tools/bench/run/run_context.h"

namespace handoff::bench {

// The console line of a stand-in guest.
struct GuestStatus {
  std::string line;
  bool is_running = false;
  uint64_t submitted_request_count = 0;
  uint64_t in_flight_request_count = 0;
  bool has_written_initial_data = false;

  uint64_t get_answered_request_count() const { return submitted_request_count - in_flight_request_count; }
};

Result<std::string> read_console(const RunContext& context, const std::string& vm_name);
Result<GuestStatus> read_guest_status(const RunContext& context, const std::string& vm_name);
// Fails until the guest has written its initial dirty data.
Result<> check_initial_dirty_data(const RunContext& context, const std::string& vm_name);

}  // namespace handoff::bench
