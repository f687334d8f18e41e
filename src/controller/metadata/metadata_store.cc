#include "controller/metadata/metadata_store.h"

#include <algorithm>

namespace handoff::controller {
namespace {

// A smaller page has ended its range, or has so large values that they determine the cost.
constexpr size_t kMinFullPageEntryCount = 100;

}  // namespace

std::string get_prefix_end(std::string prefix) {
  ++prefix.back();
  return prefix;
}

// etcd visits every key of a range, whatever the page's limit, so requests for the whole remainder would take
// quadratic time. The requests after a page first exhaust each prefix that its keys share, longest first.
Task<Result<std::vector<Entry>>> read_prefix(MetadataStore& store, std::string prefix) {
  std::vector<std::string> end_keys{get_prefix_end(prefix)};
  std::string first_key = std::move(prefix);
  std::vector<Entry> entries;
  while (!end_keys.empty()) {
    CO_ASSIGN_OR_RETURN(std::vector<Entry> page, co_await store.read_page(first_key, end_keys.back()));
    if (page.empty()) {
      first_key = std::move(end_keys.back());
      end_keys.pop_back();
      continue;
    }
    const std::string& last_key = page.back().key;
    first_key = last_key + '\0';
    const size_t shared_length = std::ranges::mismatch(last_key, page.front().key).in1 - last_key.begin();
    for (size_t length = 1; page.size() >= kMinFullPageEntryCount && length <= shared_length; ++length) {
      if (std::string end_key = get_prefix_end(last_key.substr(0, length));
          first_key < end_key && end_key < end_keys.back()) {
        end_keys.push_back(std::move(end_key));
      }
    }
    std::ranges::move(page, std::back_inserter(entries));
  }
  co_return entries;
}

}  // namespace handoff::controller
