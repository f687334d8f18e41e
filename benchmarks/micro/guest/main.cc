// Measures the cost of handoff-guest, of its history and of the checker, against disks in memory.

#include <google/protobuf/text_format.h>

#include <thread>

#include "base/process/proc_files.h"
#include "tests/support/guest_process_host.h"
#include "tools/checker/checker.h"
#include "tools/checker/measurement/measurement.h"

namespace handoff::test {
namespace {

double get_cpu_seconds(pid_t pid) {
  clockid_t clock_id = 0;
  timespec time{};
  HANDOFF_CHECK(clock_getcpuclockid(pid, &clock_id) == 0 && clock_gettime(clock_id, &time) == 0, "pid={}",
                pid);
  return to_seconds(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

void report_history(const std::string& directory, double run_seconds, double cpu_seconds) {
  const auto start_time = std::chrono::steady_clock::now();
  const checker::History history = checker::History::load_files({directory});
  const checker::CheckReport report = check_history(history);
  const Duration check_duration = std::chrono::steady_clock::now() - start_time;
  HANDOFF_CHECK(report.violations.get_total_count() == 0, "{}", format_violations(report.violations));

  double history_bytes = 0;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    history_bytes += entry.is_regular_file() ? static_cast<double>(entry.file_size()) : 0;
  }
  const checker::Measurements result = measure_guests(history, checker::select_vms(history.get_vm_names()));
  const auto request_count = static_cast<double>(report.request_count);
  fmt::print(
      "requests={:.0f} requests/s={:.0f} MiB/s={:.0f} guest_cores={:.3f} guest_us/request={:.2f} "
      "history_bytes/request={:.1f} check_seconds={:.2f}\n",
      request_count, request_count / run_seconds,
      static_cast<double>(result.read_bytes + result.written_bytes) / kMiB / run_seconds,
      cpu_seconds / run_seconds, cpu_seconds * 1e6 / request_count, history_bytes / request_count,
      to_seconds(check_duration));
}

void run_benchmark(size_t vm_count, std::chrono::seconds duration, const wire::WorkloadSpec& spec) {
  GuestProcessHost host;
  const auto start_time = std::chrono::steady_clock::now();
  for (size_t vm_index = 0; vm_index < vm_count; ++vm_index) {
    require_success(host.boot_vm(vm_index, spec));
  }
  std::this_thread::sleep_for(duration);
  const pid_t pid = host.get_guest_pid();
  fmt::print("guest_anonymous_kib={} ", uring::read_status_field(pid, "RssAnon").value_or(0));
  for (size_t vm_index = 0; vm_index < vm_count; ++vm_index) {
    require_success(
        host.call_vm(vm_index, [](hypervisor::VirtualMachine& vm) { return vm.stop_for_switchover({}); }));
  }
  report_history(host.get_directory(), to_seconds(std::chrono::steady_clock::now() - start_time),
                 get_cpu_seconds(pid));
}

}  // namespace
}  // namespace handoff::test

int main(int argc, char** argv) {
  handoff::wire::WorkloadSpec spec;
  if (argc != 4 || std::atoi(argv[1]) < 1 || !google::protobuf::TextFormat::ParseFromString(argv[3], &spec)) {
    fmt::print(stderr, "usage: guest_benchmark VM_COUNT SECONDS 'requests_per_second: 1000 ...'\n");
    return 2;
  }
  handoff::test::run_benchmark(std::atoi(argv[1]), std::chrono::seconds(std::atoi(argv[2])), spec);
}
