#pragma once

#include "storage/engine/index/key_value_store.h"

namespace handoff::engine {

// The production KeyValueStoreOpener. It fails if another process has `directory` open.
Task<Result<std::unique_ptr<KeyValueStore>>> open_rocksdb_store(Runtime& runtime, std::string directory);

}  // namespace handoff::engine
