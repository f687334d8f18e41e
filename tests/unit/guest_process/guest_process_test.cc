#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>

#include "tests/support/guest_process_host.h"
#include "tests/support/simulator/assertions.h"
#include "tools/checker/format/sector.h"

namespace handoff::test {
namespace {

using hypervisor::VirtualMachine;
using testing::HasSubstr;

struct ProgramResult {
  int exit_code;
  std::string output;
};

std::string read_text(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  return {std::istreambuf_iterator<char>(file), {}};
}

// arguments[0] names a program in the directory of this test.
ProgramResult run_program(std::vector<std::string> arguments) {
  const TemporaryDirectory directory;
  const std::string output_path = directory.get_child_path("output");
  arguments[0] = std::filesystem::read_symlink("/proc/self/exe").replace_filename(arguments[0]);
  const Result<ExitStatus> status =
      require_success(ShardGroup::start({}))->run_and_wait(0, [&]() -> Task<Result<ExitStatus>> {
        CO_ASSIGN_OR_RETURN(const auto process, Subprocess::start({arguments, output_path}));
        co_return co_await process->wait_for_exit();
      });
  return {require_success(status).exit_code.value_or(-1), read_text(output_path)};
}

// Guarantees at least one acknowledged write.
Task<Result<>> stop_and_resume(VirtualMachine& vm) {
  CO_RETURN_IF_ERROR(co_await vm.stop_for_switchover({}));
  co_return co_await vm.resume();
}

TEST(GuestProcessTest, ReportsExitsAndRestartsAfterSigkill) {
  GuestProcessHost host;
  wire::WorkloadSpec spec;
  spec.set_requests_per_second(2000);
  spec.set_fua_share(0.5);
  for (int boot_index = 0; boot_index < 5; ++boot_index) {
    for (size_t vm_index = 0; vm_index < 4; ++vm_index) {
      ASSERT_OK(host.boot_vm(vm_index, spec));
      ASSERT_OK(host.call_vm(vm_index, stop_and_resume));
    }
    ASSERT_EQ(kill(host.get_guest_pid(), SIGKILL), 0);
    for (size_t vm_index = 0; vm_index < 4; ++vm_index) {
      EXPECT_THAT(host.call_vm(vm_index, std::mem_fn(&VirtualMachine::wait_for_exit)).reason,
                  HasSubstr("guest process is lost"));
    }
  }
  const ProgramResult result = run_program({"handoff-checker", "--json", host.get_directory()});
  EXPECT_EQ(result.exit_code, 0) << result.output;
  EXPECT_EQ(nlohmann::json::parse(result.output)["boot_count"], 20);
  EXPECT_GE(nlohmann::json::parse(result.output)["checked_read_count"], 20);
}

TEST(GuestProcessTest, CheckerAuditsImageFile) {
  GuestProcessHost host;
  ASSERT_OK(host.boot_vm(0, {}));
  ASSERT_OK(host.call_vm(0, stop_and_resume));
  ASSERT_OK(host.call_vm(0, [](VirtualMachine& vm) { return vm.stop_for_switchover({}); }));
  const std::string path = host.get_directory() + "/disk.raw";
  const auto audit_contents = [&](const Buffer& contents) {
    std::ofstream(path) << contents.as_string_view();
    return run_program(
        {"handoff-checker", "--fresh-disk", "vm-0", "0", "--audit", "vm-0", path, host.get_directory()});
  };
  EXPECT_THAT(audit_contents(host.read_disk(0)), testing::FieldsAre(0, testing::StartsWith("0 violations")));
  EXPECT_THAT(audit_contents(Buffer::copy_from(std::string(GuestProcessHost::kDiskSize, 'x'))),
              testing::FieldsAre(1, HasSubstr("corrupt_sector: vm=vm-0")));
  EXPECT_THAT(audit_contents({}), testing::FieldsAre(1, HasSubstr("cannot read")));
  EXPECT_EQ(run_program({"handoff-checker"}).exit_code, 2);
}

TEST(GuestProcessTest, ReportsProgramThatCannotServe) {
  const TemporaryDirectory directory;
  EXPECT_ERROR(GuestProcessHost(directory.get_child_path("missing")).boot_vm(1, {}), ErrorCode::kNotFound);
  EXPECT_ERROR(GuestProcessHost("/bin/false").boot_vm(1, {}), ErrorCode::kInternal);
}

TEST(GuestProcessTest, GeneratesVerifiableImage) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_child_path("image.raw");
  ASSERT_EQ(run_program({"handoff-guest", "generate-image", path, "--size=1.5MiB", "--image-id=4"}).exit_code,
            0);
  EXPECT_EQ(run_program({"handoff-guest", "generate-image", path, "--size=100"}).exit_code, 1);
  EXPECT_THAT(checker::decode_sectors(Buffer::copy_from(read_text(path)).as_span(), 0),
              testing::ElementsAre(checker::SectorRun{checker::ContentKind::kImageData, 3072, 4}));
}

}  // namespace
}  // namespace handoff::test
