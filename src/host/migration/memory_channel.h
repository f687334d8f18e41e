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
  boost::endian::little_uint32_t size;
  boost::endian::little_uint32_t is_final_pass;
};

// From the destination: how many bytes of the chunks its hypervisor's socket has accepted in total.
using Acknowledgement = boost::endian::little_uint64_t;

template <typename T>
Buffer encode_fields(const T& fields) {
  return Buffer::copy_from(std::as_bytes(std::span(&fields, 1)));
}

// The services of a host that memory channels use.
struct MemoryEnvironment {
  Network& network;
  TaskRunner& transfer_runner;
  LinkPriority& link_priority;
};

inline MemoryEnvironment get_memory_environment(const attachment::Environment& environment) {
  return {environment.runtime.get_network(), environment.transfer_runner,
          environment.cache_shard.get_link_priority()};
}

}  // namespace handoff::migration
