#include "client/image_format.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <span>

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
  // A negative offset counts from the end of the file.
  int offset;
  std::string_view bytes;
  // nullptr if QEMU itself refuses the format's differencing images.
  std::string_view (*find_reference)(std::string_view header) = nullptr;

  bool matches_file(const ImageFile& file) const {
    const std::string_view part = offset >= 0 ? file.header : file.footer;
    const size_t start = offset >= 0 ? offset : part.size() + offset;
    return start < part.size() && part.substr(start).starts_with(bytes);
  }
};

// The first match wins.
constexpr auto kImageSignatures = std::to_array<Signature>({
    {"qcow", 0, "QFI\xfb\0\0\0\1"sv, find_qcow_reference},
    {"qcow2", 0, "QFI\xfb", find_qcow_reference},
    {"qed", 0, "QED\0"sv, find_qed_reference},
    {"vdi", 64, "\x7f\x10\xda\xbe"},
    {"vhdx", 0, "vhdxfile"},
    {"vmdk", 0, "KDMV", find_vmdk_reference},
    {"vmdk", 0, "COWD", find_vmdk_reference},
    {"vmdk", 0, "# Disk DescriptorFile", find_vmdk_reference},
    {"vpc", 0, "conectix", find_vhd_reference},
    {"vpc", -512, "conectix"},
    {kRawFormat, 0, ""},
});

// Containers that are not decoded, and whose bytes are not those of the disk inside.
constexpr auto kContainerSignatures = std::to_array<Signature>({
    {"7z", 0, "7z\xbc\xaf\x27\x1c"},
    {"bochs", 0, "Bochs Virtual HD Image"},
    {"bzip2", 0, "BZh"},
    {"cpio", 0, "07070"},
    {"dmg", -512, "koly"},
    {"gzip", 0, "\x1f\x8b\x08"},
    {"lz4", 0, "\x04\x22\x4d\x18"},
    {"lzip", 0, "LZIP"},
    {"lzma", 0, "\x5d\0\0"sv},
    {"lzop", 0, "\x89LZO"},
    {"parallels", 0, "WithoutFreeSpace"},
    {"parallels", 0, "WithouFreSpacExt"},
    {"rar", 0, "Rar!\x1a\x07"},
    {"tar", 257, "ustar"},
    {"vma", 0, "VMA\0"sv},
    {"xz", 0, "\xfd\x37zXZ\0"sv},
    {"zip", 0, "PK\x03\x04"},
    {"zstd", 0, "\x28\xb5\x2f\xfd"},
});

const Signature* find_signature(std::span<const Signature> signatures, const ImageFile& file,
                                std::string_view format = "") {
  const auto match = std::ranges::find_if(signatures, [&](const Signature& signature) {
    return (format.empty() || signature.format == format) && signature.matches_file(file);
  });
  return match == signatures.end() ? nullptr : &*match;
}

// A raw file can hold any signature, so the contents alone never select another format.
Result<std::string_view> infer_format(const ImageFile& file) {
  const std::string_view named_format = get_format_of_path(file.path);
  const std::string_view signature_format = find_signature(kImageSignatures, file)->format;
  if (const Signature* const container = find_signature(kContainerSignatures, file);
      container != nullptr && signature_format == kRawFormat) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the file has a {} signature; extract or convert the disk image first, or pass --format "
        "raw to import these bytes unchanged",
        container->format);
  }
  if (signature_format != named_format) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the format is ambiguous, because the file name implies {0} and the contents look like "
                      "{1}; pass --format {0} or --format {1}",
                      named_format, signature_format);
  }
  return named_format;
}

}  // namespace

std::vector<std::string> list_image_formats() {
  std::vector<std::string> formats;
  for (const Signature& signature : kImageSignatures) {
    if (formats.empty() || formats.back() != signature.format) {
      formats.emplace_back(signature.format);
    }
  }
  return formats;
}

std::string_view get_format_of_path(std::string_view path) {
  const std::string extension = absl::AsciiStrToLower(std::filesystem::path(path).extension().string());
  for (const Signature& signature : kImageSignatures) {
    if (extension == fmt::format(".{}", signature.format)) {
      return signature.format;
    }
  }
  return extension == ".vhd" ? "vpc" : kRawFormat;
}

Result<std::string_view> identify_image_format(const ImageFile& file, std::string_view requested_format) {
  if (requested_format.empty()) {
    ASSIGN_OR_RETURN(requested_format, infer_format(file));
  }
  const Signature* const signature = find_signature(kImageSignatures, file, requested_format);
  if (signature == nullptr) {
    return make_error(ErrorCode::kInvalidArgument, "the file does not have the format {}",
                      quote_text(requested_format));
  }
  std::string padded_header(file.header);
  padded_header.resize(kImageHeaderSize);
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
