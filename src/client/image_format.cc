#include "client/image_format.h"

#include <algorithm>
#include <array>

#include "common/names.h"

namespace handoff::client {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kBackingFile = "a backing file";
constexpr std::string_view kExtentFiles = "extent files";

bool is_zero_field(std::string_view header, size_t offset) {
  return header.substr(offset, sizeof(uint64_t)).find_first_not_of('\0') == std::string_view::npos;
}

// Each of the following returns what the image refers to, or an empty string.

std::string_view find_qcow_reference(std::string_view header) {
  constexpr size_t kVersionLowByte = 7;
  constexpr size_t kBackingFileOffsetField = 8;
  constexpr size_t kIncompatibleFeaturesLowByte = 79;
  constexpr char kExternalDataFileBit = 1 << 2;
  if (!is_zero_field(header, kBackingFileOffsetField)) {
    return kBackingFile;
  }
  const bool has_data_file =
      header[kVersionLowByte] >= 3 && (header[kIncompatibleFeaturesLowByte] & kExternalDataFileBit) != 0;
  return has_data_file ? "an external data file" : "";
}

std::string_view find_qed_reference(std::string_view header) {
  constexpr size_t kFeaturesLowByte = 16;
  constexpr char kBackingFileBit = 1;
  return (header[kFeaturesLowByte] & kBackingFileBit) != 0 ? kBackingFile : "";
}

// QEMU follows the extent list of the embedded descriptor only if the capacity is 0.
std::string_view find_vmdk_reference(std::string_view header) {
  constexpr size_t kCapacityField = 12;
  if (!header.starts_with("KDMV") || is_zero_field(header, kCapacityField)) {
    return kExtentFiles;
  }
  return header.find("parentFileNameHint") != std::string_view::npos ? kBackingFile : "";
}

std::string_view find_vhd_reference(std::string_view header) {
  constexpr size_t kDiskTypeLowByte = 63;
  constexpr char kDifferencingDisk = 4;
  return header[kDiskTypeLowByte] == kDifferencingDisk ? kBackingFile : "";
}

struct Signature {
  std::string_view format;
  size_t offset;
  std::string_view bytes;
  // nullptr if QEMU itself refuses the format's differencing images.
  std::string_view (*find_reference)(std::string_view header) = nullptr;
};

// The first match wins.
constexpr auto kSignatures = std::to_array<Signature>({
    {"qcow", 0, "QFI\xfb\0\0\0\1"sv, find_qcow_reference},
    {"qcow2", 0, "QFI\xfb", find_qcow_reference},
    {"qed", 0, "QED\0"sv, find_qed_reference},
    {"vdi", 64, "\x7f\x10\xda\xbe"},
    {"vhdx", 0, "vhdxfile"},
    {"vmdk", 0, "KDMV", find_vmdk_reference},
    {"vmdk", 0, "COWD", find_vmdk_reference},
    {"vmdk", 0, "# Disk DescriptorFile", find_vmdk_reference},
    {"vpc", 0, "conectix", find_vhd_reference},
    {kRawFormat, 0, ""},
});

}  // namespace

std::vector<std::string> list_image_formats() {
  std::vector<std::string> formats;
  for (const Signature& signature : kSignatures) {
    if (formats.empty() || formats.back() != signature.format) {
      formats.emplace_back(signature.format);
    }
  }
  return formats;
}

Result<std::string_view> identify_image_format(std::string_view header, std::string_view requested_format) {
  std::string padded_header(header);
  padded_header.resize(kImageHeaderSize);
  const auto* signature = std::ranges::find_if(kSignatures, [&](const Signature& candidate) {
    return (requested_format.empty() || candidate.format == requested_format) &&
           padded_header.compare(candidate.offset, candidate.bytes.size(), candidate.bytes) == 0;
  });
  if (signature == kSignatures.end()) {
    return make_error(ErrorCode::kInvalidArgument, "the file does not have the format {}",
                      quote_text(requested_format));
  }
  const std::string_view reference =
      signature->find_reference != nullptr ? signature->find_reference(padded_header) : "";
  if (!reference.empty()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the {} image refers to {}; if you trust it, make it self-contained with 'qemu-img convert'",
        signature->format, reference);
  }
  return signature->format;
}

}  // namespace handoff::client
