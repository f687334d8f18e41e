#include "cli/client/image_tables.h"

#include <zlib.h>
#include <zstd.h>

#include <boost/endian/conversion.hpp>
#include <functional>

namespace handoff::client {
namespace {

using boost::endian::order;
using EntryVisitor = std::function<Result<>(uint64_t entry)>;

template <typename Integer, order ByteOrder = order::big>
uint64_t load_field(const Buffer& buffer, size_t offset) {
  return boost::endian::endian_load<Integer, sizeof(Integer), ByteOrder>(
      reinterpret_cast<const unsigned char*>(buffer.data()) + offset);
}

Result<Buffer> read_metadata(ImageSource& file, ByteRange range) {
  RETURN_IF_ERROR(check_file_contains(file, range));
  return file.read_range(range);
}

// Passes the nonzero entries of a table to visit_entry.
template <typename Integer, order ByteOrder = order::big>
Result<> visit_table(ImageSource& file, uint64_t offset, uint64_t entry_count,
                     const EntryVisitor& visit_entry) {
  ASSIGN_OR_RETURN(const Buffer table, read_metadata(file, {offset, entry_count * sizeof(Integer)}));
  for (size_t entry_offset = 0; entry_offset < table.size(); entry_offset += sizeof(Integer)) {
    if (const uint64_t entry = load_field<Integer, ByteOrder>(table, entry_offset); entry != 0) {
      RETURN_IF_ERROR(visit_entry(entry));
    }
  }
  return {};
}

uint64_t get_bits(uint64_t value, uint64_t first_bit, uint64_t bit_count) {
  return value >> first_bit & ((uint64_t{1} << bit_count) - 1);
}

uint64_t divide_rounding_up(uint64_t value, uint64_t divisor) { return align_up(value, divisor) / divisor; }

Result<> check_qcow_tables(ImageSource& file) {
  ASSIGN_OR_RETURN(const Buffer header, read_metadata(file, {0, 48}));
  const uint64_t disk_size = load_field<uint64_t>(header, 24);
  const uint64_t cluster_bits = load_field<uint8_t>(header, 32);
  const uint64_t l2_entry_count = uint64_t{1} << load_field<uint8_t>(header, 33);
  const uint64_t l1_offset = load_field<uint64_t>(header, 40);
  const auto check_cluster = [&](uint64_t entry) {
    const bool is_compressed = get_bits(entry, 63, 1) != 0;
    const uint64_t offset_bits = 63 - cluster_bits;
    const ByteRange range{get_bits(entry, 0, offset_bits), get_bits(entry, offset_bits, cluster_bits)};
    return is_compressed ? check_file_contains(file, range) : Result<>();
  };
  return visit_table<uint64_t>(file, l1_offset, divide_rounding_up(disk_size, l2_entry_count << cluster_bits),
                               [&](uint64_t l2_offset) {
                                 return visit_table<uint64_t>(file, l2_offset, l2_entry_count, check_cluster);
                               });
}

bool is_deflate_stream_complete(const Buffer& data, uint64_t max_output_size) {
  z_stream stream{};
  std::vector<Bytef> output(max_output_size);
  stream.next_in = reinterpret_cast<Bytef*>(const_cast<std::byte*>(data.data()));
  stream.avail_in = data.size();
  stream.next_out = output.data();
  stream.avail_out = output.size();
  const bool is_complete =
      inflateInit2(&stream, -MAX_WBITS) == Z_OK && inflate(&stream, Z_FINISH) == Z_STREAM_END;
  inflateEnd(&stream);
  return is_complete;
}

// The table gives the end of a compressed cluster only as a sector, within which a complete file can end.
// QEMU would decode zeros in place of missing bytes.
Result<> check_compressed_cluster(ImageSource& file, ByteRange range, uint64_t cluster_size, bool is_zstd) {
  if (range.offset < file.get_size() && range.end() > file.get_size() &&
      range.end() - kSectorSize < file.get_size()) {
    ASSIGN_OR_RETURN(const Buffer data, file.read_range({range.offset, file.get_size() - range.offset}));
    if (is_zstd ? ZSTD_isError(ZSTD_findFrameCompressedSize(data.data(), data.size())) == 0
                : is_deflate_stream_complete(data, cluster_size)) {
      return {};
    }
  }
  return check_file_contains(file, range);
}

Result<> check_qcow2_tables(ImageSource& file) {
  constexpr uint64_t kCorruptFeature = 1 << 1;
  constexpr uint64_t kZstdFeature = 1 << 3;
  constexpr uint64_t kExtendedL2Feature = 1 << 4;
  ASSIGN_OR_RETURN(const Buffer header, read_metadata(file, {0, 80}));
  const bool has_features = load_field<uint32_t>(header, 4) >= 3;
  const uint64_t incompatible_features = has_features ? load_field<uint64_t>(header, 72) : 0;
  if ((incompatible_features & kCorruptFeature) != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the qcow2 image is marked as corrupt; see 'qemu-img check'");
  }
  const uint64_t cluster_bits = load_field<uint32_t>(header, 20);
  const uint64_t l1_entry_count = load_field<uint32_t>(header, 36);
  const uint64_t l1_offset = load_field<uint64_t>(header, 40);
  const size_t l2_entry_size = (incompatible_features & kExtendedL2Feature) != 0 ? 16 : 8;
  const uint64_t offset_bits = 62 - (cluster_bits - 8);
  return visit_table<uint64_t>(file, l1_offset, l1_entry_count, [&](uint64_t l1_entry) -> Result<> {
    const uint64_t l2_offset = get_bits(l1_entry, 9, 47) << 9;
    ASSIGN_OR_RETURN(const Buffer table, read_metadata(file, {l2_offset, uint64_t{1} << cluster_bits}));
    for (size_t entry_offset = 0; l2_offset != 0 && entry_offset < table.size();
         entry_offset += l2_entry_size) {
      const uint64_t entry = load_field<uint64_t>(table, entry_offset);
      if (const bool is_compressed = get_bits(entry, 62, 1) != 0; is_compressed) {
        const uint64_t sector_count = get_bits(entry, offset_bits, cluster_bits - 8) + 1;
        const uint64_t offset = get_bits(entry, 0, offset_bits);
        RETURN_IF_ERROR(check_compressed_cluster(
            file, {offset, sector_count * kSectorSize - offset % kSectorSize}, uint64_t{1} << cluster_bits,
            (incompatible_features & kZstdFeature) != 0));
      }
    }
    return {};
  });
}

// Compressed grains have checksums of their own.
Result<> check_vmdk_tables(ImageSource& file) {
  constexpr uint64_t kDirectoryInFooter = UINT64_MAX;
  ASSIGN_OR_RETURN(const Buffer header, read_metadata(file, {0, 64}));
  const uint64_t disk_sectors = load_field<uint64_t, order::little>(header, 12);
  const uint64_t grain_sectors = load_field<uint64_t, order::little>(header, 20);
  const uint64_t table_entry_count = load_field<uint32_t, order::little>(header, 44);
  const uint64_t directory_sector = load_field<uint64_t, order::little>(header, 56);
  if (directory_sector == kDirectoryInFooter) {
    // QEMU has found the footer and the end-of-stream marker.
    return {};
  }
  return visit_table<uint32_t, order::little>(
      file, directory_sector * kSectorSize,
      divide_rounding_up(disk_sectors, table_entry_count * grain_sectors), [&](uint64_t table_sector) {
        return check_file_contains(file, {table_sector * kSectorSize, table_entry_count * sizeof(uint32_t)});
      });
}

}  // namespace

Result<> check_file_contains(const ImageSource& file, ByteRange range) {
  if (range.offset > file.get_size() || range.length > file.get_size() - range.offset) {
    return make_error(ErrorCode::kInvalidArgument, "the image is truncated: file_size={} required_size={}",
                      file.get_size(), range.end());
  }
  return {};
}

Result<> check_image_tables(std::string_view format, ImageSource& file) {
  if (format == "qcow") {
    return check_qcow_tables(file);
  }
  if (format == "qcow2") {
    return check_qcow2_tables(file);
  }
  if (format == "vhdx") {
    // QEMU compares the block allocation table with the file size rounded up to a sector.
    return check_file_contains(file, {0, align_up(file.get_size(), kSectorSize)});
  }
  return format == "vmdk" ? check_vmdk_tables(file) : Result<>();
}

}  // namespace handoff::client
