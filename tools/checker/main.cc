#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <nlohmann/json.hpp>

#include "tools/checker/checker.h"

namespace handoff::checker {
namespace {

constexpr int kUsageExitCode = 2;

struct Arguments {
  std::vector<std::string> paths;
  CheckOptions options;
  // Disk names and raw image files.
  std::vector<std::pair<std::string, std::string>> audit_files;
  bool is_after_crash = false;
  bool is_json = false;
};

void declare_arguments(CLI::App& app, Arguments& arguments) {
  app.add_option("PATH", arguments.paths, "History files, or directories that contain them")->required();
  app.add_flag("--json", arguments.is_json, "Print one JSON document");
  app.add_option_function<uint32_t>(
         "--clock-tolerance-ms",
         [&](uint32_t value) { arguments.options.clock_tolerance = std::chrono::milliseconds(value); },
         "Largest difference between the clocks of two hosts")
      ->default_str(std::to_string(arguments.options.clock_tolerance / std::chrono::milliseconds(1)));
  app.add_flag("--allow-io-errors", arguments.options.allow_io_errors, "Failed requests are not violations");
  app.add_option(
         "--fresh-disk", arguments.options.fresh_disks,
         "Also verify the unwritten sectors of a disk on a generated image; IMAGE_ID is 0 without one")
      ->type_name("DISK IMAGE_ID")
      ->allow_extra_args(false);
  app.add_option("--audit", arguments.audit_files, "Check a disk's final contents, given as a raw image file")
      ->type_name("DISK FILE")
      ->allow_extra_args(false);
  app.add_flag("--after-crash", arguments.is_after_crash, "The audit requires only flushed writes");
}

ViolationList audit_file(const CheckReport& report, const std::string& disk_name, const std::string& path,
                         AuditMode mode) {
  ViolationList violations;
  const auto audit =
      std::ranges::find(report.audits, disk_name, [](const DiskAudit& disk) { return disk.get_disk().name; });
  if (audit == report.audits.end()) {
    violations.add_violation({.disk_name = disk_name, .detail = "the audited disk has no complete history"});
    return violations;
  }
  std::ifstream file(path, std::ios::binary);
  for (const AuditRange& range : audit->get_written_ranges()) {
    std::vector<char> data(range.length);
    if (!file.seekg(static_cast<std::streamoff>(range.offset)).read(data.data(), std::ssize(data))) {
      violations.add_violation(
          {.disk_name = disk_name,
           .detail = fmt::format("cannot read {}: offset={} length={}", path, range.offset, range.length)});
      break;
    }
    violations.merge(audit->check_contents(range.offset, std::as_bytes(std::span(data)), mode));
  }
  return violations;
}

std::string format_json(const CheckReport& report) {
  using Json = nlohmann::ordered_json;
  Json counts = Json::object();
  for (const auto& [kind, count] : report.violations.get_counts()) {
    counts[std::string(get_violation_name(kind))] = count;
  }
  Json examples = Json::array();
  for (const Violation& violation : report.violations.get_examples()) {
    examples.push_back({{"kind", get_violation_name(violation.kind)},
                        {"vm", violation.vm_name},
                        {"disk", violation.disk_name},
                        {"sector", violation.sector ? Json(*violation.sector) : Json()},
                        {"expected", violation.expected},
                        {"found", violation.found},
                        {"detail", violation.detail}});
  }
  const Json document{{"vm_count", report.vm_count},
                      {"boot_count", report.boot_count},
                      {"request_count", report.request_count},
                      {"checked_read_count", report.checked_read_count},
                      {"violation_count", report.violations.get_total_count()},
                      {"violation_counts", counts},
                      {"violations", examples}};
  return document.dump(2, ' ', false, Json::error_handler_t::replace);
}

std::string format_text(const CheckReport& report) {
  return fmt::format("{}{} violations in {} requests ({} reads checked) of {} VMs and {} boots",
                     format_violations(report.violations), report.violations.get_total_count(),
                     report.request_count, report.checked_read_count, report.vm_count, report.boot_count);
}

int run_checker(const Arguments& arguments) {
  CheckReport report = check_history(History::load_files(arguments.paths), arguments.options);
  for (const auto& [disk_name, path] : arguments.audit_files) {
    report.violations.merge(audit_file(report, disk_name, path,
                                       arguments.is_after_crash ? AuditMode::kCrash : AuditMode::kCleanStop));
  }
  fmt::print("{}\n", arguments.is_json ? format_json(report) : format_text(report));
  return report.violations.get_total_count() == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace handoff::checker

int main(int argc, char** argv) {
  CLI::App app("Checks the recorded I/O of stand-in guests. Exits with 1 on a violation.", "handoff-checker");
  handoff::checker::Arguments arguments;
  handoff::checker::declare_arguments(app, arguments);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : handoff::checker::kUsageExitCode;
  }
  return handoff::checker::run_checker(arguments);
}
