#pragma once

// Measures the path between two hosts with memory channels that carry zeros.

#include "host/migration/memory_channel.h"
#include "protocol/drain.pb.h"

namespace handoff::migration {

// In the header of a probe's channel. No migration has this ID.
inline constexpr MigrationId kProbeMigrationId{};

// Returns bytes per second, at most request.max_bytes_per_second. Fails if the destination takes no data.
Task<Result<uint64_t>> measure_link(Runtime& runtime, MemoryEnvironment environment,
                                    wire::MeasureDrainRequest request);

// Acknowledges and discards the chunks of `channel`, whose header has been read, for a bounded time.
Task<> receive_link_probe(MemoryEnvironment environment, std::unique_ptr<Stream> channel);

}  // namespace handoff::migration
