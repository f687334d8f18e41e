#include "cli/client/image_check.h"

#include <fstream>
#include <nlohmann/json.hpp>

#include "cli/client/image_tables.h"

namespace handoff::client {
namespace {

Task<Result<int>> run_qemu_img(const QemuImage& image, std::vector<std::string> arguments,
                               std::string output_path) {
  CO_ASSIGN_OR_RETURN(const auto process, image.start_program(std::move(arguments), output_path));
  CO_ASSIGN_OR_RETURN(const ExitStatus status, co_await process->wait_for_exit());
  co_return status.exit_code.value_or(-1);
}

Failure make_inconsistency_error(const QemuImage& image, const std::string& output_path) {
  std::string first_line;
  std::getline(std::ifstream(output_path), first_line);
  return make_error(ErrorCode::kInvalidArgument,
                    "the {} image is inconsistent or truncated; see 'qemu-img check': {}", image.format,
                    first_line);
}

Task<Result<>> check_metadata(const QemuImage& image, std::string output_path) {
  constexpr int kOnlyLeakedClusters = 3;
  constexpr int kFormatHasNoCheck = 63;
  CO_ASSIGN_OR_RETURN(const int exit_code, co_await run_qemu_img(image, {"qemu-img", "check"}, output_path));
  if (exit_code != 0 && exit_code != kOnlyLeakedClusters && exit_code != kFormatHasNoCheck) {
    co_return make_inconsistency_error(image, output_path);
  }
  co_return {};
}

// Returns the highest file offset to which an uncompressed extent is mapped.
Task<Result<uint64_t>> find_data_end(const QemuImage& image, std::string output_path) {
  using nlohmann::json;
  CO_ASSIGN_OR_RETURN(const int exit_code,
                      co_await run_qemu_img(image, {"qemu-img", "map", "--output=json"}, output_path));
  uint64_t data_end = 0;
  // The callback discards each extent, so that memory use does not grow with their number.
  const auto visit_value = [&](int, json::parse_event_t event, const json& extent) {
    if (event != json::parse_event_t::object_end) {
      return true;
    }
    if (extent.value("data", false) && extent.contains("offset")) {
      data_end = std::max(data_end, extent["offset"].get<uint64_t>() + extent["length"].get<uint64_t>());
    }
    return false;
  };
  if (exit_code != 0 || json::parse(std::ifstream(output_path), visit_value, false).is_discarded()) {
    co_return make_inconsistency_error(image, output_path);
  }
  co_return data_end;
}

}  // namespace

Result<std::unique_ptr<Subprocess>> QemuImage::start_program(std::vector<std::string> arguments,
                                                             const std::string& output_path) const {
  // For most creator applications, QEMU would derive a VHD's size from its CHS geometry, which is rounded
  // down.
  const std::string_view options = format == "vpc" ? R"("force_size_calc":"current_size",)" : "";
  arguments.push_back(
      fmt::format(R"(json:{{"driver":"{}",{}"backing":null,"file":{{"filename":"/proc/self/fd/{}"}}}})",
                  format, options, descriptor));
  return Subprocess::start(
      {.arguments = std::move(arguments), .output_path = output_path, .inherited_descriptors = {descriptor}});
}

Task<Result<bool>> has_changes_marker(QemuImage image, std::string scratch_directory) {
  using nlohmann::json;
  const std::string output_path = scratch_directory + "/info.json";
  CO_ASSIGN_OR_RETURN(const int exit_code,
                      co_await run_qemu_img(image, {"qemu-img", "info", "--output=json"}, output_path));
  const json info = json::parse(std::ifstream(output_path), nullptr, false);
  if (exit_code != 0 || !info.is_object()) {
    co_return make_inconsistency_error(image, output_path);
  }
  co_return std::ranges::any_of(
      info.value(json::json_pointer("/format-specific/data/bitmaps"), json::array()),
      [](const json& bitmap) { return bitmap.value("name", "") == kChangesMarker; });
}

Task<Result<>> check_image(QemuImage image, ImageSource& file, std::string scratch_directory) {
  CO_RETURN_IF_ERROR(check_image_tables(image.format, file));
  CO_ASSIGN_OR_RETURN(const uint64_t data_end,
                      co_await find_data_end(image, scratch_directory + "/map.json"));
  CO_RETURN_IF_ERROR(check_file_contains(file, {0, data_end}));
  CO_RETURN_IF_ERROR(co_await check_metadata(image, scratch_directory + "/check.log"));
  if (image.format != "qcow2") {
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const bool has_marker, co_await has_changes_marker(image, scratch_directory));
  if (has_marker) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the file has only the changes since a snapshot; name that snapshot's export with "
                         "'qemu-img rebase -u', and import the result of 'qemu-img convert'");
  }
  co_return {};
}

}  // namespace handoff::client
