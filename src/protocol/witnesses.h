#pragma once

// What hosts, peers and the controller remember of a storage server's durable counters.

#include "base/common/clock.h"
#include "base/common/identifiers.h"
#include "base/io/file_system.h"
#include "protocol/durable_counters.h"
#include "protocol/witness.pb.h"

namespace handoff::wire {

// A stored witness is at most this much older than the one in memory.
inline constexpr Duration kWitnessSaveInterval = 5s;

// The high bits of a durable counter are the shard's generation, which each quarantine raises. A witness
// that keeps only the highest counter therefore forgets the state that the quarantine has disowned.
inline constexpr int kGenerationShift = 48;
inline constexpr uint64_t kMaxGeneration = UINT64_MAX >> kGenerationShift;
constexpr uint64_t get_generation(uint64_t durable_counter) { return durable_counter >> kGenerationShift; }

using Witnesses = google::protobuf::RepeatedPtrField<ServerWitness>;

// Returns one witness for each shard. A start_id of 0 stands for an unknown start.
Witnesses make_witnesses(const CounterList& counters, StartId start_id = StartId());
Result<> validate_witnesses(const Witnesses& witnesses, uint32_t shard_count);

// Adds a witness of the same server. Of each shard, the starts with the highest counters are kept: a
// rolled-back server that has overtaken its lost counter must not erase the evidence.
// Returns whether `witnesses` changed.
bool merge_witness(Witnesses& witnesses, const ServerWitness& witness);

Task<Result<>> write_witness_file(FileSystem& file_system, std::string path,
                                  const google::protobuf::MessageLite& contents);
// A missing or corrupt file leaves `contents` empty.
Task<> read_witness_file(FileSystem& file_system, std::string path, google::protobuf::MessageLite& contents);

}  // namespace handoff::wire
