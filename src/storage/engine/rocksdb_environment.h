#pragma once

#include <rocksdb/env.h>

namespace handoff::engine {

// Returns the default environment, except that opening a file blocks while the process has no free file
// descriptor. RocksDB would treat that error as permanent.
rocksdb::Env* get_rocksdb_environment();

}  // namespace handoff::engine
