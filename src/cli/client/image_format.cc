#include "cli/client/image_format.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <filesystem>
#include <numeric>
#include <regex>
#include <span>

#include "base/common/names.h"

namespace handoff::client {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kBackingFile = "a backing file";
constexpr std::string_view kExtentFiles = "extent files";

bool is_zero_field(std::string_view header, size_t offset) {
  return header.substr(offset, sizeof(uint64_t)).find_first_not_of('\0') == std::string_view::npos;
}

uint64_t sum_bytes(std::string_view bytes) {
  return std::transform_reduce(bytes.begin(), bytes.end(), uint64_t{0}, std::plus(),
                               [](char byte) { return static_cast<uint8_t>(byte); });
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

// VirtualBox identifies a parent by its UUID alone. QEMU reads such an image as if the parent held only
// zeros.
bool has_vmdk_parent_id(std::string_view header) {
  static const std::regex kParentId(
      R"re(\n[ \t]{0,8}(parentCID ?= ?(?!f{8})[0-9a-f]|ddb\.uuid\.parent ?= ?"[-0{]{0,36}[1-9a-f]))re",
      std::regex::icase);
  // The embedded descriptor follows the first sector.
  const std::string_view descriptor =
      header.substr(kSectorSize, header.find('\0', kSectorSize) - kSectorSize);
  return std::regex_search(descriptor.begin(), descriptor.end(), kParentId);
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
    {"ar", 0, "!<arch>\n"},
    {"bochs", 0, "Bochs Virtual HD Image"},
    {"bzip2", 0, "BZh"},
    {"cab", 0, "MSCF\0\0\0\0"sv},
    {"compress", 0, "\x1f\x9d\x90"},
    {"cpio", 0, "07070"},
    {"dmg", -512, "koly"},
    {"gzip", 0, "\x1f\x8b\x08"},
    {"lrzip", 0, "LRZI"},
    {"lz4", 0, "\x04\x22\x4d\x18"},
    {"lz4", 0, "\x02\x21\x4c\x18"},
    {"lzip", 0, "LZIP"},
    {"lzma", 0, "\x5d\0\0"sv},
    {"lzop", 0, "\x89LZO"},
    {"parallels", 0, "WithoutFreeSpace"},
    {"parallels", 0, "WithouFreSpacExt"},
    {"rar", 0, "Rar!\x1a\x07"},
    {"snappy", 0, "\xff\x06\0\0sNaPpY"sv},
    {"tar", 257, "ustar"},
    {"vma", 0, "VMA\0"sv},
    {"wim", 0, "MSWIM\0\0\0"sv},
    {"xar", 0, "xar!"},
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

// Some containers have no signature at all.
constexpr auto kContainerExtensions = std::to_array<std::string_view>(
    {".7z",   ".age",  ".br",  ".bz2", ".cab", ".cpio", ".gpg", ".gz",   ".lrz", ".lz",
     ".lz4",  ".lzma", ".lzo", ".ova", ".rar", ".sz",   ".tar", ".tbz2", ".tgz", ".txz",
     ".tzst", ".vma",  ".xva", ".xz",  ".z",   ".zip",  ".zst", ".zstd"});

std::string get_extension(std::string_view path) {
  return absl::AsciiStrToLower(std::filesystem::path(path).extension().string());
}

// Every tar format has an octal sum of its first header, in which the sum's own field counts as spaces.
bool has_tar_checksum(std::string_view header) {
  constexpr size_t kChecksumField = 148;
  constexpr size_t kChecksumSize = 8;
  if (header.size() < kSectorSize) {
    return false;
  }
  std::string block(header.substr(0, kSectorSize));
  const uint64_t checksum = std::strtoull(block.substr(kChecksumField, kChecksumSize).c_str(), nullptr, 8);
  block.replace(kChecksumField, kChecksumSize, kChecksumSize, ' ');
  return checksum == sum_bytes(block);
}

// Its magic number has only 16 bits, in either byte order, so the first file name must match its size too.
bool has_binary_cpio_header(std::string_view header) {
  constexpr size_t kNameSizeField = 20;
  constexpr size_t kNameField = 26;
  const bool is_little_endian = header.starts_with("\xc7\x71");
  if (header.size() <= kNameField || (!is_little_endian && !header.starts_with("\x71\xc7"))) {
    return false;
  }
  const size_t low_byte = static_cast<uint8_t>(header[kNameSizeField + (is_little_endian ? 0 : 1)]);
  const size_t high_byte = static_cast<uint8_t>(header[kNameSizeField + (is_little_endian ? 1 : 0)]);
  return header.find('\0', kNameField) == kNameField + (high_byte << 8 | low_byte) - 1;
}

// Returns the archive or compression format that the file's first or last bytes show, or an empty string.
std::string_view find_container_format(const ImageFile& file) {
  if (const Signature* const container = find_signature(kContainerSignatures, file)) {
    return container->format;
  }
  // zstd and lz4 have the same 16 magic numbers for a skippable frame.
  if (file.header.size() > 4 && (file.header[0] & 0xf0) == 0x50 &&
      file.header.substr(1, 3) == "\x2a\x4d\x18") {
    return "zstd or lz4";
  }
  return has_tar_checksum(file.header) ? "tar" : has_binary_cpio_header(file.header) ? "cpio" : "";
}

// A raw file can hold any signature, so the contents alone never select another format.
Result<std::string_view> infer_format(const ImageFile& file) {
  const std::string_view named_format = get_format_of_path(file.path);
  const std::string_view signature_format = find_signature(kImageSignatures, file)->format;
  constexpr std::string_view kRemedy =
      "extract or convert the disk image first, or pass --format raw to import these bytes unchanged";
  if (signature_format == kRawFormat) {
    if (const std::string_view container = find_container_format(file); !container.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "the file has a {} signature; {}", container, kRemedy);
    }
    if (std::ranges::count(kContainerExtensions, get_extension(file.path)) > 0) {
      return make_error(ErrorCode::kInvalidArgument, "the file name implies an archive or compression; {}",
                        kRemedy);
    }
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
  const std::string extension = get_extension(path);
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
  if (signature->format == "vmdk" && has_vmdk_parent_id(padded_header)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the vmdk image is a differencing image without its parent's file name; merge it with "
                      "its parent in the program that created it, such as with 'VBoxManage clonemedium'");
  }
  return signature->format;
}

Result<std::optional<uint64_t>> read_fixed_vhd_size(const ImageFile& file) {
  constexpr size_t kSizeField = 48;
  constexpr size_t kDiskTypeField = 60;
  constexpr size_t kChecksumField = 64;
  constexpr size_t kUniqueIdField = 68;
  constexpr uint32_t kFixedDisk = 2;
  const auto* const footer = reinterpret_cast<const unsigned char*>(file.footer.data());
  if (file.footer.size() != kSectorSize || !file.footer.starts_with("conectix") ||
      ~boost::endian::load_big_u32(footer + kChecksumField) !=
          sum_bytes(file.footer) - sum_bytes(file.footer.substr(kChecksumField, sizeof(uint32_t)))) {
    return make_error(ErrorCode::kInvalidArgument, "the vpc image is truncated, or its footer is corrupt");
  }
  if (boost::endian::load_big_u32(footer + kDiskTypeField) == kFixedDisk) {
    return boost::endian::load_big_u64(footer + kSizeField);
  }
  for (const auto& [offset, length] : {std::pair{kSizeField, 8}, {kDiskTypeField, 4}, {kUniqueIdField, 16}}) {
    if (file.header.substr(offset, length) != file.footer.substr(offset, length)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the vpc image's header differs from its footer: offset={}", offset);
    }
  }
  return std::nullopt;
}

}  // namespace handoff::client
