#pragma once

#include "storage/engine/index/key_value_store.h"

namespace handoff::engine {

// A deterministic KeyValueStoreOpener. The durable state is on the runtime's FileSystem, so simulated
// power loss, wipe and rollback apply to it.
Task<Result<std::unique_ptr<KeyValueStore>>> open_simulated_store(Runtime& runtime, std::string directory);

}  // namespace handoff::engine
