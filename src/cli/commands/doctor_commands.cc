#include <filesystem>

#include "cli/commands/command_groups.h"
#include "cli/doctor/doctor.h"

namespace handoff::cli {
namespace {

constexpr std::array kDaemonRoles{"controller", "storage", "host"};

std::string get_default_config_path(const std::string& role) {
  return fmt::format("/etc/handoff/{}.toml", role);
}

Result<Output> check_machine(Invocation& invocation) {
  const bool has_option = std::ranges::any_of(
      kDaemonRoles, [&](const std::string& role) { return invocation.has_argument("--" + role); });
  std::vector<doctor::DaemonFile> files;
  for (const std::string role : kDaemonRoles) {
    if (std::error_code ignored; has_option
                                     ? invocation.has_argument("--" + role)
                                     : std::filesystem::exists(get_default_config_path(role), ignored)) {
      files.push_back(
          {role, has_option ? invocation.get_string("--" + role) : get_default_config_path(role)});
    }
  }
  if (files.empty()) {
    return invocation.make_usage_error(
        "/etc/handoff has no daemon's config file; pass --host, --storage or --controller");
  }
  Output output;
  output.set_columns("checks",
                     {{"RESULT", "result"}, {"ROLE", "role"}, {"CHECK", "name"}, {"DETAIL", "detail"}});
  uint64_t failure_count = 0;
  uint64_t warning_count = 0;
  for (const doctor::Check& check : doctor::run_checks(files)) {
    failure_count += check.finding.outcome == doctor::Outcome::kFailed ? 1 : 0;
    warning_count += check.finding.outcome == doctor::Outcome::kWarning ? 1 : 0;
    output.append_row("checks", Output()
                                    .set_field("role", check.role)
                                    .set_field("name", check.name)
                                    .set_field("result", doctor::get_outcome_name(check.finding.outcome))
                                    .set_field("detail", check.finding.detail));
  }
  output.set_field("failure_count", failure_count).set_field("warning_count", warning_count);
  if (failure_count > 0) {
    output.set_error({ErrorCode::kFailedPrecondition,
                      fmt::format("the machine is not ready: failure_count={}", failure_count)});
  }
  return output;
}

}  // namespace

CommandGroup make_doctor_commands() {
  Parameters parameters;
  for (const std::string role : kDaemonRoles) {
    parameters.push_back({"--" + role, kPathType, fmt::format("Config file of handoff-{}", role)});
  }
  return {
      .noun = "doctor",
      .help = "Check this machine before its daemons join a cluster",
      .commands = {{.verb = "check",
                    .help =
                        "Check the kernel, config files, certificates, network, data directories and QEMU",
                    .parameters = parameters,
                    .examples = {"", "--host host.toml"},
                    .run = check_machine,
                    .notes = "Without options, it checks each of these files in /etc/handoff. Run it as the "
                             "daemons' user.\n"
                             "It registers no node, and leaves no file."}},
      .has_default_command = true};
}

}  // namespace handoff::cli
