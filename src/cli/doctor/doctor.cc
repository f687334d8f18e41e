#include "cli/doctor/doctor.h"

#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>

#include "base/config/document.h"
#include "base/process/spawn_process.h"
#include "base/uring/descriptor.h"

namespace handoff::doctor {
namespace {

constexpr char kProgramTimeout[] = "10s";

Finding make_finding(const Result<Finding>& result) {
  return result ? *result : Finding{Outcome::kFailed, result.error().message};
}

// Only the daemon knows all of its keys.
Result<DaemonConfig> load_config(const DaemonFile& file) {
  ASSIGN_OR_RETURN(const std::string program, uring::get_sibling_program_path("handoff-" + file.role));
  RETURN_IF_ERROR(run_program({program, "--config=" + file.config_path, "--check-config"}));
  ASSIGN_OR_RETURN(const config::Document document, config::Document::load_file(file.config_path));
  return DaemonConfig{file.role, document.get_root()};
}

void add_daemon_checks(const DaemonFile& file, std::vector<Check>& checks) {
  const Result<DaemonConfig> daemon = load_config(file);
  checks.push_back(
      {file.role, "config", daemon ? make_success(file.config_path) : make_finding(Failure(daemon.error()))});
  if (!daemon) {
    return;
  }
  const auto add_check = [&](const char* name, Result<Finding> (*check)(const DaemonConfig&)) {
    checks.push_back({file.role, name, make_finding(check(*daemon))});
  };
  add_check("certificate", check_certificate);
  add_check("addresses", check_addresses);
  add_check(file.role == "controller" ? "etcd" : "controllers", check_peers);
  add_check("data_dir", check_data_directory);
  if (file.role == "host") {
    add_check("memory", check_memory);
    add_check("qemu", check_qemu);
    add_check("bridge_helper", check_bridge_helper);
  }
}

}  // namespace

Result<std::string> run_program(std::vector<std::string> arguments) {
  const uring::Descriptor output(memfd_create("output", MFD_CLOEXEC));
  if (output.get() < 0) {
    return make_system_error(errno, "memfd_create");
  }
  const std::string output_path = fmt::format("/proc/self/fd/{}", output.get());
  std::vector<std::string> command{"timeout", "--verbose", "--signal=KILL", kProgramTimeout};
  command.insert(command.end(), arguments.begin(), arguments.end());
  ASSIGN_OR_RETURN(const pid_t pid, uring::spawn_process({.arguments = command, .output_path = output_path}));
  int status = 0;
  TEMP_FAILURE_RETRY(waitpid(pid, &status, 0));
  std::string line;
  std::ifstream file(output_path);
  std::getline(file, line);
  if (status != 0) {
    return make_error(
        ErrorCode::kFailedPrecondition, "{}",
        line.empty() ? fmt::format("{} failed: wait_status={}", arguments.front(), status) : line);
  }
  return line;
}

const char* get_outcome_name(Outcome outcome) {
  return std::array{"ok", "warning", "failed"}.at(static_cast<size_t>(outcome));
}

std::vector<Check> run_checks(const std::vector<DaemonFile>& files) {
  std::vector<Check> checks{{"machine", "processor", make_finding(check_processor())},
                            {"machine", "io_uring", make_finding(check_io_uring())},
                            {"machine", "clock", make_finding(check_clock())}};
  for (const DaemonFile& file : files) {
    add_daemon_checks(file, checks);
  }
  return checks;
}

}  // namespace handoff::doctor
