#pragma once

// What both ends of a memory channel share. docs/internals/wire-format.md has the protocol.

#include <boost/endian/arithmetic.hpp>

#include "base/common/link_priority.h"
#include "base/common/sizes.h"
#include "base/io/task_runner.h"
#include "host/attachment/environment.h"

namespace handoff::migration {

// "HRAM". An RPC frame starts with another value.
inline constexpr uint32_t kChannelMagic = 0x4852414d;
inline constexpr uint32_t kChannelVersion = 1;
// Each copy of a chunk stays in a core's level 2 cache.
inline constexpr size_t kMaxChunkSize = 256 * kKiB;

// The first bytes from the source. Chunks follow.
struct ChannelHeader {
  boost::endian::big_uint32_t magic = kChannelMagic;
  boost::endian::little_uint32_t version = kChannelVersion;
  boost::endian::little_uint64_t migration_id;
  boost::endian::little_uint64_t group_id;
  boost::endian::little_uint64_t destination_token;
};

struct ChunkHeader {
  // Of the hypervisor's bytes. At most kMaxChunkSize.
  boost::endian::little_uint32_t size;
  // Of the bytes that follow. If it is less than `size`, they are an LZ4 block.
  boost::endian::little_uint32_t payload_size;
  boost::endian::little_uint32_t is_final_pass;
};

// From the destination. Both fields are totals.
struct Acknowledgement {
  // The uncompressed bytes that its hypervisor's socket has accepted.
  boost::endian::little_uint64_t offset;
  // The time that those writes took.
  boost::endian::little_uint64_t write_duration_ns;
};

template <typename T>
Buffer encode_fields(const T& fields) {
  return Buffer::copy_from(std::as_bytes(std::span(&fields, 1)));
}

// The services of a host that memory channels use.
struct MemoryEnvironment {
  Network& network;
  TaskRunner& transfer_runner;
  LinkPriority& link_priority;
  // Null if the host does not compress.
  std::shared_ptr<CompressionBudget> compression_budget = nullptr;
  bool has_migration_network = false;

  // Returns where the channels to the host at `endpoint` connect: to migration_address, if both hosts are on
  // the migration network.
  Endpoint select_endpoint(Endpoint endpoint, const std::string& migration_address) const {
    if (has_migration_network && !migration_address.empty()) {
      endpoint.address = migration_address;
    }
    return endpoint;
  }
};

inline MemoryEnvironment get_memory_environment(const attachment::Environment& environment) {
  return {environment.runtime.get_network(), environment.transfer_runner,
          environment.cache_shard.get_link_priority(), environment.compression_budget,
          !environment.migration_address.empty()};
}

}  // namespace handoff::migration
