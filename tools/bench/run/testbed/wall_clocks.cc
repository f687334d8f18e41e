#include "tools/bench/run/testbed/wall_clocks.h"

#include "cli/client/atomic_file.h"
#include "cli/client/private_directory.h"
#include "tools/bench/run/testbed/process_table.h"

namespace handoff::bench {

Result<std::map<std::string, std::string>> WallClocks::prepare_environment(const std::string& node_name) {
  if (!cluster::is_existing_path(HANDOFF_FAKETIME_LIBRARY)) {
    return make_error(ErrorCode::kNotFound, "clock_step needs {}; install the package libfaketime",
                      HANDOFF_FAKETIME_LIBRARY);
  }
  RETURN_IF_ERROR(add_offset(node_name, 0s));
  return std::map<std::string, std::string>{{"LD_PRELOAD", HANDOFF_FAKETIME_LIBRARY},
                                            {"FAKETIME_TIMESTAMP_FILE", get_offset_path(node_name)},
                                            {"FAKETIME_NO_CACHE", "1"},
                                            {"FAKETIME_DONT_FAKE_MONOTONIC", "1"},
                                            {"FAKETIME_FORCE_MONOTONIC_FIX", "0"},
                                            {"FAKETIME_SKIP_CMDS", "handoff-guest"},
                                            {"NO_FAKE_STAT", "1"}};
}

Result<> WallClocks::step_clock(const cluster::Node& node, Duration step) {
  if (node.pid && !has_mapped_file(*node.pid, "libfaketime")) {
    return make_error(ErrorCode::kFailedPrecondition, "{} has not loaded libfaketime", node.name);
  }
  return add_offset(node.name, step);
}

Result<> WallClocks::add_offset(const std::string& node_name, Duration step) {
  const auto offsets = offsets_.lock();
  const Duration offset = (*offsets)[node_name] += step;
  return client::write_file_atomically(get_offset_path(node_name),
                                       fmt::format("{:+.3f}\n", to_seconds(offset)));
}

}  // namespace handoff::bench
