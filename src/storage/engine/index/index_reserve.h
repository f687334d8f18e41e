#pragma once

#include "storage/engine/index/key_value_store.h"

namespace handoff::engine {

// A file that only holds space. It is deleted when the index finds the file system full.
inline std::string get_index_reserve_path(const std::string& data_directory) {
  return data_directory + "/index-reserve";
}

// Opening the index writes files, and waits for space. This gives it the reserve if the file system is full.
Task<Result<std::unique_ptr<KeyValueStore>>> open_index_using_reserve(Runtime& runtime,
                                                                      KeyValueStoreOpener open_store,
                                                                      std::string index_directory,
                                                                      std::string data_directory);

}  // namespace handoff::engine
