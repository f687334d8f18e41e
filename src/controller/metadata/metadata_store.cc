#include "controller/metadata/metadata_store.h"

#include <algorithm>

namespace handoff::controller {

Task<Result<std::vector<Entry>>> read_prefix(MetadataStore& store, std::string prefix) {
  std::string end_key = prefix;
  ++end_key.back();
  std::vector<Entry> entries;
  while (true) {
    const std::string first_key = entries.empty() ? prefix : entries.back().key + '\0';
    CO_ASSIGN_OR_RETURN(std::vector<Entry> page, co_await store.read_page(first_key, end_key));
    if (page.empty()) {
      co_return entries;
    }
    std::ranges::move(page, std::back_inserter(entries));
  }
}

}  // namespace handoff::controller
