#include "controller/catalog/catalog_cache.h"

#include "base/common/log.h"

namespace handoff::controller {
namespace {

constexpr char kMarkerKey[] = "/handoff/catalog";

}  // namespace

Task<Result<>> CatalogCache::load_records(MetadataStore& store, std::span<const std::string> key_prefixes) {
  CO_ASSIGN_OR_RETURN(const auto markers,
                      co_await store.read_page(kMarkerKey, std::string(kMarkerKey) + '\0'));
  if (!markers.empty() && !marker_.ParseFromString(markers.front().value)) {
    // The nodes then locate the log, as after the restore of a backup from before its creation.
    log_warning("ignoring a malformed record in etcd: key={}", kMarkerKey);
    marker_.Clear();
  }
  RecordPacer pacer;
  for (const std::string& prefix : key_prefixes) {
    CO_ASSIGN_OR_RETURN(std::vector<Entry> entries, co_await read_prefix(store, prefix));
    for (Entry& entry : entries) {
      records_.apply_mutation({std::move(entry.key), std::move(entry.value)});
      co_await pacer.count_record();
    }
  }
  co_return {};
}

Task<Result<>> CatalogCache::commit(std::vector<Mutation> mutations,
                                    std::optional<stored::CatalogMarker> marker) {
  std::span<Mutation> remaining = mutations;
  do {
    size_t count = 0;
    for (size_t size = 0; count < std::min(remaining.size(), kMaxRecordMutationCount); ++count) {
      size += remaining[count].get_size();
      if (count > 0 && size > kMaxTransactionSize) {
        break;
      }
    }
    std::vector<Mutation> transaction(remaining.begin(), remaining.begin() + count);
    if (marker) {
      transaction.push_back({kMarkerKey, marker->SerializeAsString()});
    }
    CO_RETURN_IF_ERROR(co_await election_.commit_as_leader(std::move(transaction)));
    marker_ = marker.value_or(marker_);
    for (Mutation& mutation : remaining.first(count)) {
      records_.apply_mutation(std::move(mutation));
    }
    remaining = remaining.subspan(count);
  } while (!remaining.empty());
  co_return {};
}

}  // namespace handoff::controller
