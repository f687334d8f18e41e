#pragma once

#include "storage/engine/index/key_value_store.h"

namespace handoff::sim {

// A KeyValueStoreOpener for millions of entries. Unlike open_simulated_store, a write costs only as much as
// its updates, but nothing is durable, so the server must not restart.
Task<Result<std::unique_ptr<engine::KeyValueStore>>> open_memory_store(Runtime& runtime,
                                                                       std::string directory);

}  // namespace handoff::sim
