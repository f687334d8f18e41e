#include "host/hypervisor/qemu/run_state_trace.h"

#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/process/proc_files.h"
#include "base/uring/system_call.h"
#include "host/hypervisor/qemu/instance_directory.h"

namespace handoff::qemu {
namespace {

constexpr char kTracePointName[] = "vm_state_notify";
constexpr char kTraceFileOption[] = "-D";

// Returns -1 if the process has no trace file.
int open_trace_file(pid_t pid) {
  const std::vector<std::string> arguments = uring::read_process_strings(pid, "cmdline");
  const auto option = std::ranges::find(arguments, kTraceFileOption);
  if (arguments.end() - option < 2) {
    return -1;
  }
  const std::string path = absl::StrReplaceAll(option[1], {{"/proc/self/", fmt::format("/proc/{}/", pid)}});
  return open(path.c_str(), O_RDONLY | O_NONBLOCK | O_NOCTTY | O_CLOEXEC);
}

}  // namespace

std::vector<std::string> make_trace_arguments(std::string path) {
  return {"-trace", kTracePointName, kTraceFileOption, std::move(path)};
}

Result<uring::SharedDescriptor> create_anonymous_trace_file() {
  auto file = std::make_shared<uring::Descriptor>(memfd_create("qemu-trace", MFD_CLOEXEC));
  RETURN_IF_ERROR(uring::check_system_call(file->get(), "create", "QEMU's trace file"));
  return file;
}

std::string get_inherited_path(const uring::Descriptor& file) {
  return fmt::format("/proc/self/fd/{}", file.get());
}

RunStateTrace::RunStateTrace(pid_t pid) : file_(open_trace_file(pid)) {}

// A line is "vm_state_notify running 0 reason 7 (finish-migrate)", possibly after a timestamp.
TracedRunState RunStateTrace::read_run_state() const {
  const std::string text = read_cached_tail(file_);
  const size_t offset = text.rfind(kTracePointName);
  if (offset == std::string::npos) {
    return TracedRunState::kUnknown;
  }
  const std::string_view fields = std::string_view(text).substr(offset + std::size(kTracePointName) - 1);
  if (fields.starts_with(" running 0")) {
    return TracedRunState::kStopped;
  }
  return fields.starts_with(" running 1") ? TracedRunState::kRunning : TracedRunState::kUnknown;
}

}  // namespace handoff::qemu
