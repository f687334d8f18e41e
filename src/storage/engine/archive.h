#pragma once

// The index entries of Engine::archive_attributes.

#include <map>

#include "base/common/identifiers.h"
#include "storage/engine/index/key_value_store.h"

namespace handoff::engine {

std::vector<KeyValueUpdate> make_archive_updates(std::map<LogId, std::string> attributes);

Task<Result<std::optional<std::string>>> read_archive_entry(Runtime& runtime,
                                                            std::shared_ptr<const KeyValueSnapshot> snapshot,
                                                            LogId log_id);

}  // namespace handoff::engine
