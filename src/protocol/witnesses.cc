#include "protocol/witnesses.h"

#include "base/common/log.h"
#include "base/io/file_util.h"
#include "base/memory/checksum.h"

namespace handoff::wire {
namespace {

constexpr int kMaxStartCountPerShard = 4;

uint32_t compute_checksum(const WitnessFile& file) {
  return compute_crc32c(std::as_bytes(std::span(file.contents())));
}

}  // namespace

Witnesses make_witnesses(const CounterList& counters, StartId start_id) {
  Witnesses witnesses;
  for (int index = 0; index < counters.size(); ++index) {
    ServerWitness& witness = *witnesses.Add();
    witness.set_shard_index(index);
    witness.set_durable_counter(counters[index]);
    witness.set_start_id(start_id);
  }
  return witnesses;
}

Result<> validate_witnesses(const Witnesses& witnesses, uint32_t shard_count) {
  for (const ServerWitness& witness : witnesses) {
    if (witness.shard_index() >= shard_count) {
      return make_error(ErrorCode::kLimitExceeded, "a witness names no shard: shard_index={} shard_count={}",
                        witness.shard_index(), shard_count);
    }
  }
  return {};
}

bool merge_witness(Witnesses& witnesses, const ServerWitness& witness) {
  ServerWitness* replaced = nullptr;
  int start_count = 0;
  for (ServerWitness& known : witnesses) {
    if (known.shard_index() != witness.shard_index()) {
      continue;
    }
    if (known.start_id() == witness.start_id()) {
      replaced = &known;
      start_count = kMaxStartCountPerShard;
      break;
    }
    ++start_count;
    if (replaced == nullptr || known.durable_counter() < replaced->durable_counter()) {
      replaced = &known;
    }
  }
  if (start_count < kMaxStartCountPerShard) {
    replaced = witnesses.Add();
  } else if (witness.durable_counter() <= replaced->durable_counter()) {
    return false;
  }
  *replaced = witness;
  return true;
}

Task<Result<>> write_witness_file(FileSystem& file_system, std::string path,
                                  const google::protobuf::MessageLite& contents) {
  WitnessFile file;
  file.set_contents(contents.SerializeAsString());
  file.set_contents_crc32c(compute_checksum(file));
  return replace_file(file_system, std::move(path), Buffer::copy_from(file.SerializeAsString()));
}

Task<> read_witness_file(FileSystem& file_system, std::string path, google::protobuf::MessageLite& contents) {
  const Result<Buffer> bytes = co_await read_file(file_system, path);
  if (!bytes && bytes.error().code == ErrorCode::kNotFound) {
    co_return;
  }
  WitnessFile file;
  if (!bytes || !file.ParseFromArray(bytes->data(), static_cast<int>(bytes->size())) ||
      compute_checksum(file) != file.contents_crc32c() || !contents.ParseFromString(file.contents())) {
    contents.Clear();
    log_warning("ignoring the witnessed counters: path={} error={}", path,
                bytes ? "the file is malformed or fails its checksum" : bytes.error().message);
  }
}

}  // namespace handoff::wire
