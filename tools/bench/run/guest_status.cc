#include "tools/bench/run/guest_status.h"

#include <sstream>

#include "base/common/names.h"
#include "tools/bench/run/qemu_guests.h"

namespace handoff::bench {

Result<std::string> read_console(const RunContext& context, const std::string& vm_name) {
  v1::ReadConsoleRequest request;
  request.set_name(vm_name);
  ASSIGN_OR_RETURN(const auto response, context.client.call(client::kReadConsole, request));
  return response.output();
}

Result<GuestStatus> read_guest_status(const RunContext& context, const std::string& vm_name) {
  const auto is_qemu_guest = [&](const PlannedVm& vm) { return vm.is_qemu && vm.name == vm_name; };
  if (std::ranges::any_of(context.plan.vms, is_qemu_guest)) {
    return read_qemu_guest_status(context, vm_name);
  }
  ASSIGN_OR_RETURN(const std::string output, read_console(context, vm_name));
  const std::string line = output.substr(0, output.find('\n'));
  std::map<std::string, std::string> fields;
  std::istringstream stream(line);
  for (std::string key; std::getline(stream >> std::ws, key, '=');) {
    stream >> fields[key];
  }
  if (!fields.contains("requests") || !fields.contains("in_flight")) {
    return make_error(ErrorCode::kProtocolError, "vm {} has no guest status: console={}", vm_name,
                      quote_text(line));
  }
  return GuestStatus{.line = line,
                     .is_running = fields["state"] == "running",
                     .submitted_request_count = std::strtoull(fields["requests"].c_str(), nullptr, 10),
                     .in_flight_request_count = std::strtoull(fields["in_flight"].c_str(), nullptr, 10),
                     .has_written_initial_data = fields["initial_dirty"] == "done"};
}

Result<> check_initial_dirty_data(const RunContext& context, const std::string& vm_name) {
  ASSIGN_OR_RETURN(const GuestStatus status, read_guest_status(context, vm_name));
  if (!status.has_written_initial_data) {
    return make_error(ErrorCode::kUnavailable, "the initial dirty data is incomplete: {}", status.line);
  }
  return {};
}

}  // namespace handoff::bench
