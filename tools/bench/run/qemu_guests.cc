#include "tools/bench/run/qemu_guests.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <sched.h>
#include <sys/mount.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <regex>

#include "base/common/names.h"
#include "base/common/scope_exit.h"
#include "base/process/process_handle.h"
#include "base/process/spawn_process.h"
#include "base/uring/system_call.h"
#include "cli/client/volume_transfer.h"

namespace handoff::bench {
namespace {

constexpr const char* kPrivateBridgeAddress = "198.18.0.1/15";
constexpr size_t kExportThreadCount = 4;
constexpr Duration kProgramTimeout = 10min;
constexpr Duration kPollInterval = 50ms;

struct ProgramResult {
  bool has_succeeded = false;
  std::string output;
};

Result<ProgramResult> run_program(const Step& check_interrupt, const SubprocessOptions& options) {
  ASSIGN_OR_RETURN(const pid_t pid, uring::spawn_process(options));
  ASSIGN_OR_RETURN(const auto process, uring::ProcessHandle::open(pid));
  const ScopeExit kill_process([&] { std::ignore = process.send_signal(SIGKILL); });
  for (const TimePoint deadline = TimePoint::clock::now() + kProgramTimeout;
       !process.has_exited(kPollInterval);) {
    RETURN_IF_ERROR(check_interrupt());
    if (TimePoint::clock::now() > deadline) {
      return make_error(ErrorCode::kTimeout, "{} is still running", options.arguments[0]);
    }
  }
  ASSIGN_OR_RETURN(const ExitStatus status, process.reap_child());
  ProgramResult result{status.exit_code == 0};
  std::getline(std::ifstream(options.output_path), result.output, '\0');
  absl::StripAsciiWhitespace(&result.output);
  return result;
}

Step make_interrupt_check(const RunContext& context) {
  return [&context] { return context.cancellation.sleep_for(0s); };
}

// Runs a script beside this program, and returns the path in its last line of output.
Result<std::string> run_setup_script(const Step& check_interrupt, const std::string& name,
                                     const std::string& scratch_directory,
                                     std::vector<std::string> arguments = {}) {
  ASSIGN_OR_RETURN(const std::string program, uring::get_sibling_program_path(name));
  arguments.insert(arguments.begin(), program);
  ASSIGN_OR_RETURN(
      const ProgramResult result,
      run_program(check_interrupt, {.arguments = std::move(arguments),
                                    .output_path = fmt::format("{}/{}.log", scratch_directory, name)}));
  if (!result.has_succeeded) {
    return make_error(ErrorCode::kFailedPrecondition, "{} failed: {}", program, result.output);
  }
  return result.output.substr(result.output.rfind('\n') + 1);
}

// What the retained console output of a guest says.
struct ConsoleVerdict {
  std::string last_line;
  // Of the last status line.
  bool is_running = false;
  uint64_t read_count = 0;
  uint64_t error_count = 0;
  bool is_unmounted = false;
  std::vector<std::string> error_lines;
};

bool is_error_line(const std::string& line) {
  return std::ranges::any_of(
      std::array{"verifier error:", "EXT4-fs error", "I/O error", "Kernel panic", "Oops"},
      [&](const char* marker) { return absl::StrContains(line, marker); });
}

Result<ConsoleVerdict> read_verdict(const RunContext& context, const std::string& vm_name) {
  static const std::regex kStatusPattern(R"(verifier: state=(\w+) .* reads=(\d{1,19}) .* errors=(\d{1,19}))");
  ASSIGN_OR_RETURN(const std::string output, read_console(context, vm_name));
  ConsoleVerdict verdict;
  const std::vector<std::string> lines = absl::StrSplit(output, absl::ByAnyChar("\r\n"), absl::SkipEmpty());
  for (const std::string& line : lines) {
    if (std::smatch match; std::regex_match(line, match, kStatusPattern)) {
      verdict.is_running = match[1] == "running";
      verdict.read_count = std::stoull(match[2]);
      verdict.error_count = std::stoull(match[3]);
    } else if (is_error_line(line)) {
      verdict.error_lines.push_back(line);
    }
    verdict.is_unmounted |= line == "verifier: unmounted";
    verdict.last_line = line;
  }
  return verdict;
}

Result<> wait_until_unmounted(const RunContext& context, const std::string& vm_name) {
  RETURN_IF_ERROR(context.call_api(client::kShutDownVm, client::make_name_request(vm_name)));
  return context.wait_until([&]() -> Result<> {
    ASSIGN_OR_RETURN(const ConsoleVerdict verdict, read_verdict(context, vm_name));
    return verdict.is_unmounted ? Result<>()
                                : make_error(ErrorCode::kUnavailable, "the guest did not unmount: console={}",
                                             quote_text(verdict.last_line));
  });
}

Result<> finish_guest(RunContext& context, const PlannedVm& vm) {
  const bool is_unresponsive = context.record.lock()->unresponsive_vms().contains(vm.name);
  if (const Result<> unmounted = is_unresponsive ? Result<>() : wait_until_unmounted(context, vm.name);
      !unmounted) {
    RETURN_IF_ERROR(context.cancellation.check_cancelled());
    (*context.record.lock()->mutable_unresponsive_vms())[vm.name] = unmounted.error().message;
  }
  ASSIGN_OR_RETURN(const ConsoleVerdict verdict, read_verdict(context, vm.name));
  const auto record = context.record.lock();
  QemuChecks& checks = *record->mutable_qemu();
  checks.add_vm_names(vm.name);
  checks.set_checked_read_count(checks.checked_read_count() + verdict.read_count);
  checks.set_guest_error_count(checks.guest_error_count() +
                               std::max(verdict.error_count, verdict.error_lines.size()));
  for (const std::string& line : verdict.error_lines) {
    checks.add_guest_errors(fmt::format("vm={} {:?}", vm.name, line));
  }
  return {};
}

Result<> check_file_system(RunContext& context, const std::string& scratch_directory, const PlannedVm& vm) {
  const std::string& disk_name = vm.get_root_disk_name();
  const std::string path = fmt::format("{}/{}.raw", scratch_directory, disk_name);
  const ScopeExit remove_file([&] { unlink(path.c_str()); });
  RETURN_IF_ERROR(add_error_context(client::export_volume(context.client, {.name = disk_name, .path = path}),
                                    "export disk " + disk_name));
  ASSIGN_OR_RETURN(const ProgramResult check,
                   run_program(make_interrupt_check(context),
                               {.arguments = {"/usr/sbin/e2fsck", "-fn", std::filesystem::absolute(path)},
                                .output_path = path + ".e2fsck.log"}));
  const auto record = context.record.lock();
  QemuChecks& checks = *record->mutable_qemu();
  checks.set_checked_file_system_count(checks.checked_file_system_count() + 1);
  // e2fsck exits with 0 after it has declined a minor repair.
  if (!check.has_succeeded || absl::StrContains(check.output, "? no")) {
    checks.add_file_system_errors(fmt::format("disk={} {:?}", disk_name, check.output.substr(0, 1000)));
  }
  return {};
}

Result<> run_for_each_guest(const RunContext& context, size_t thread_count,
                            const std::function<Result<>(const PlannedVm&)>& function) {
  const std::vector<PlannedVm>& vms = context.plan.vms;
  return run_concurrently(vms.size(), thread_count, [&](size_t index) {
    return vms[index].is_qemu ? function(vms[index]) : Result<>();
  });
}

}  // namespace

Result<std::string> unpack_qemu10(const Step& check_interrupt, const std::string& scratch_directory) {
  return run_setup_script(check_interrupt, "handoff-unpack-qemu10", scratch_directory);
}

Result<std::string> select_accelerator(const Step& check_interrupt, const std::string& scratch_directory) {
  return run_setup_script(check_interrupt, "handoff-select-accelerator", scratch_directory);
}

Result<> enter_bridge_namespaces(const Step& check_interrupt, const std::string& bridge,
                                 const std::string& scratch_directory) {
  RETURN_IF_ERROR(run_setup_script(check_interrupt, "handoff-build-guest", scratch_directory));
  RETURN_IF_ERROR(uring::check_system_call(unshare(CLONE_NEWNET | CLONE_NEWNS),
                                           "create namespaces, which needs root, for bridge", bridge));
  RETURN_IF_ERROR(uring::check_system_call(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr),
                                           "stop the propagation of mounts under", "/"));
  RETURN_IF_ERROR(run_setup_script(check_interrupt, "handoff-run-with-bridge", scratch_directory,
                                   {"--in-namespaces", bridge, kPrivateBridgeAddress, "true"}));
  return {};
}

Result<> start_guest_client(RunContext& context) {
  const Fleet& fleet = context.scenario.fleet;
  if (fleet.bridge.empty()) {
    return {};
  }
  std::vector<std::string> names;
  for (const PlannedVm& vm : context.plan.vms) {
    if (vm.is_qemu) {
      names.push_back(vm.name);
    }
  }
  ASSIGN_OR_RETURN(context.guest_client, GuestClient::create(fleet.bridge, names, fleet.probe_interval));
  context.guest_client->start();
  return {};
}

void stop_guest_client(RunContext& context) {
  if (!context.guest_client) {
    return;
  }
  const auto record = context.record.lock();
  for (auto& [name, timeline] : context.guest_client->stop()) {
    if (timeline.samples().empty()) {
      record->add_errors(
          fmt::format("vm {} never answered on bridge {}", name, context.scenario.fleet.bridge));
    }
    (*record->mutable_qemu()->mutable_timelines())[name] = std::move(timeline);
  }
}

Result<> import_qemu_guest(RunContext& context, const std::string& image_name,
                           const std::string& scratch_directory) {
  context.report_progress("building and importing the QEMU guest");
  ASSIGN_OR_RETURN(context.qemu_guest_directory,
                   run_setup_script(make_interrupt_check(context), "handoff-build-guest", scratch_directory));
  return add_error_context(
      client::import_image(context.client, {image_name, context.qemu_guest_directory + "/root.img", "raw"}),
      "import " + image_name);
}

Result<GuestStatus> read_qemu_guest_status(const RunContext& context, const std::string& vm_name) {
  ASSIGN_OR_RETURN(const ConsoleVerdict verdict, read_verdict(context, vm_name));
  // The verifier is never idle, so it makes progress only if its read count increases.
  return GuestStatus{.line = quote_text(verdict.last_line),
                     .is_running = verdict.is_running,
                     .submitted_request_count = verdict.read_count + 1,
                     .in_flight_request_count = 1,
                     .has_written_initial_data = verdict.is_running};
}

Result<> finish_qemu_guests(RunContext& context) {
  return run_for_each_guest(context, kApiThreadCount, std::bind_front(finish_guest, std::ref(context)));
}

Result<> check_qemu_file_systems(RunContext& context, const std::string& scratch_directory) {
  return run_for_each_guest(context, kExportThreadCount,
                            std::bind_front(check_file_system, std::ref(context), scratch_directory));
}

}  // namespace handoff::bench
