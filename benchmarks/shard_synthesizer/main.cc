// Fills logs of a stopped storage shard with zeros, without storing them: the index entries and their
// checksums are real, and the segments are sparse files.
// Usage: shard_synthesizer SHARD_DIRECTORY TABLE_DIRECTORY LOG_SIZE EXTENT_SIZE LOG_ID...
// LOG_SIZE is a multiple of EXTENT_SIZE, which is a power of two from 512 to 1 MiB. Each log must have a
// record, and be in the last checkpoint. TABLE_DIRECTORY keeps the index's table files, which all shards of a
// file system share as hard links. Two runs must not create the same table at once.

#include <fcntl.h>
#include <rocksdb/db.h>
#include <rocksdb/sst_file_writer.h>
#include <unistd.h>

#include <atomic>
#include <filesystem>
#include <thread>

#include "base/common/log.h"
#include "base/memory/checksum.h"
#include "storage/engine/format/record_format.h"
#include "storage/engine/index/range_versions.h"

namespace handoff::engine {
namespace {

using Entries = std::map<std::string, std::string>;

constexpr uint64_t kSegmentSize = 64 * kMiB;
// Batch headers take the rest of a segment.
constexpr uint64_t kLiveBytesPerSegment = 63 * kMiB;
// Above those of a new shard.
constexpr MapId kFirstMapId = 1'000'000;
constexpr SegmentId kFirstSegmentId = 1'000'000;

void require_ok(const rocksdb::Status& status) { HANDOFF_CHECK(status.ok(), "{}", status.ToString()); }

rocksdb::Options make_options() {
  rocksdb::Options options;
  options.create_if_missing = true;
  options.compression = rocksdb::kNoCompression;
  options.level_compaction_dynamic_level_bytes = true;
  return options;
}

std::unique_ptr<rocksdb::DB> open_database(const std::string& directory) {
  rocksdb::DB* database = nullptr;
  require_ok(rocksdb::DB::Open(make_options(), directory, &database));
  return std::unique_ptr<rocksdb::DB>(database);
}

Entries read_entries(const std::string& directory) {
  const auto database = open_database(directory);
  const std::unique_ptr<rocksdb::Iterator> iterator(database->NewIterator({}));
  Entries entries;
  for (iterator->SeekToFirst(); iterator->Valid(); iterator->Next()) {
    entries[iterator->key().ToString()] = iterator->value().ToString();
  }
  require_ok(iterator->status());
  return entries;
}

struct LogShape {
  uint64_t size;
  uint64_t extent_size;

  SegmentId get_segment_count() const { return (size + kLiveBytesPerSegment - 1) / kLiveBytesPerSegment; }
  SegmentId get_first_segment_id(size_t log_index) const {
    return kFirstSegmentId + log_index * get_segment_count();
  }
};

void write_table(LogShape shape, const std::string& path, size_t log_index) {
  rocksdb::SstFileWriter writer({}, make_options());
  require_ok(writer.Open(path + ".tmp"));
  StoredExtent extent{{{0, shape.extent_size}, ExtentKind::kData, Sequence(1)}};
  extent.checksums.assign(align_up(shape.extent_size, kBlockSize) / kBlockSize,
                          compute_crc32c(std::vector<std::byte>(kBlockSize)));
  format::ExtentValue value;
  for (uint64_t offset = 0; offset < shape.size; offset += shape.extent_size) {
    extent.address = make_address(shape.get_first_segment_id(log_index) + offset / kLiveBytesPerSegment,
                                  offset % kLiveBytesPerSegment);
    encode_extent_value(extent, value);
    require_ok(writer.Put(encode_extent_key(kFirstMapId + log_index, offset + shape.extent_size),
                          value.SerializeAsString()));
  }
  require_ok(writer.Finish());
  std::filesystem::rename(path + ".tmp", path);
}

// Returns a new link to the table file of each log.
std::vector<std::string> link_tables(LogShape shape, const std::string& table_directory,
                                     const std::string& link_directory, size_t log_count) {
  std::vector<std::string> links(log_count);
  std::atomic<size_t> next_index = 0;
  std::vector<std::jthread> threads(std::max(std::thread::hardware_concurrency() / 2, 1U));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (size_t index = next_index++; index < log_count; index = next_index++) {
        const std::string path = fmt::format("{}/{}.sst", table_directory, index);
        if (!std::filesystem::exists(path)) {
          write_table(shape, path, index);
        }
        links[index] = fmt::format("{}/{}.link", link_directory, index);
        std::filesystem::create_hard_link(path, links[index]);
      }
    });
  }
  threads.clear();
  return links;
}

void add_segments(LogShape shape, const std::string& data_directory, size_t log_index, Entries& entries) {
  for (SegmentId index = 0; index < shape.get_segment_count(); ++index) {
    const SegmentId segment_id = shape.get_first_segment_id(log_index) + index;
    const std::string path = fmt::format("{}/{:010}.segment", data_directory, segment_id);
    const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL, 0600);
    HANDOFF_CHECK(descriptor >= 0 && ftruncate(descriptor, kSegmentSize) == 0 && close(descriptor) == 0,
                  "cannot create a segment: path={} errno={}", path, errno);
    format::SegmentValue value;
    value.set_indexed_bytes(std::min(kLiveBytesPerSegment, shape.size - index * kLiveBytesPerSegment));
    entries[encode_key(KeyType::kSegment, segment_id)] = value.SerializeAsString();
  }
}

void replace_map(LogShape shape, LogId log_id, MapId map_id, Entries& entries) {
  format::LogValue log;
  const auto entry = entries.find(encode_key(KeyType::kLog, log_id));
  HANDOFF_CHECK(entry != entries.end() && log.ParseFromString(entry->second),
                "the checkpoint lacks a log: log_id={}", log_id);
  log.set_map_ids(0, map_id);
  entry->second = log.SerializeAsString();
  format::MapValue usage;
  usage.set_data_bytes(shape.size);
  usage.set_extent_count(shape.size / shape.extent_size);
  entries[encode_key(KeyType::kMapUsage, map_id)] = usage.SerializeAsString();
  format::RangeValue version;
  version.set_max_sequence(1);
  for (uint64_t offset = kVersionedRangeSize; offset < shape.size + kVersionedRangeSize;
       offset += kVersionedRangeSize) {
    entries[encode_extent_key(map_id, offset, KeyType::kRange)] = version.SerializeAsString();
  }
}

void synthesize_shard(LogShape shape, const std::string& shard_directory, const std::string& table_directory,
                      const std::vector<LogId>& log_ids) {
  const std::string index_directory = shard_directory + "/index";
  Entries entries = read_entries(index_directory);
  for (size_t index = 0; index < log_ids.size(); ++index) {
    replace_map(shape, log_ids[index], kFirstMapId + index, entries);
    add_segments(shape, shard_directory + "/data", index, entries);
  }
  format::Checkpoint root;
  std::string& root_value = entries.at(encode_key(KeyType::kCheckpoint, 0));
  HANDOFF_CHECK(root.ParseFromString(root_value), "the checkpoint is invalid: directory={}", index_directory);
  root.set_last_map_id(kFirstMapId + log_ids.size());
  root.set_replay_address(make_address(shape.get_first_segment_id(log_ids.size()), 0));
  root_value = root.SerializeAsString();

  // Only an empty database takes the tables into its last level, where no compaction rewrites them.
  require_ok(rocksdb::DestroyDB(index_directory, make_options()));
  const auto database = open_database(index_directory);
  rocksdb::IngestExternalFileOptions options;
  options.move_files = true;
  options.write_global_seqno = false;
  require_ok(database->IngestExternalFile(
      link_tables(shape, table_directory, shard_directory, log_ids.size()), options));
  rocksdb::WriteBatch batch;
  for (const auto& [key, value] : entries) {
    require_ok(batch.Put(key, value));
  }
  require_ok(database->Write({}, &batch));
  require_ok(database->Flush({}));
}

}  // namespace
}  // namespace handoff::engine

int main(int argument_count, char** arguments) {
  if (argument_count < 6) {
    fmt::print(stderr,
               "usage: shard_synthesizer SHARD_DIRECTORY TABLE_DIRECTORY LOG_SIZE EXTENT_SIZE LOG_ID...\n");
    return 2;
  }
  std::vector<handoff::LogId> log_ids;
  for (int index = 5; index < argument_count; ++index) {
    log_ids.emplace_back(std::stoull(arguments[index]));
  }
  handoff::engine::synthesize_shard({std::stoull(arguments[3]), std::stoull(arguments[4])}, arguments[1],
                                    arguments[2], log_ids);
}
