#pragma once

// The index entries of Engine::archive_attributes.

#include <map>

#include "storage/engine/key_value_store.h"

namespace handoff::engine {

std::vector<KeyValueUpdate> make_archive_updates(std::map<uint64_t, std::string> attributes);

Task<Result<std::optional<std::string>>> read_archive_entry(Runtime& runtime,
                                                            std::shared_ptr<const KeyValueSnapshot> snapshot,
                                                            uint64_t log_id);

}  // namespace handoff::engine
