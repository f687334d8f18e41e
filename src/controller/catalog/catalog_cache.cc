#include "controller/catalog/catalog_cache.h"

#include "base/common/log.h"

namespace handoff::controller {

stored::CatalogMarker parse_catalog_marker(const std::optional<std::string>& value) {
  stored::CatalogMarker marker;
  if (value && !marker.ParseFromString(*value)) {
    // The nodes then locate the log, as after the restore of a backup from before its creation.
    log_warning("ignoring a malformed record in etcd: key={}", kCatalogMarkerKey);
    marker.Clear();
  }
  return marker;
}

Task<Result<stored::CatalogMarker>> read_catalog_marker(MetadataStore& store) {
  CO_ASSIGN_OR_RETURN(const auto entries,
                      co_await store.read_page(kCatalogMarkerKey, std::string(kCatalogMarkerKey) + '\0'));
  co_return parse_catalog_marker(entries.empty() ? std::nullopt : std::optional(entries.front().value));
}

Task<Result<CachedRecords>> read_cached_records(MetadataStore& store,
                                                std::span<const std::string> key_prefixes) {
  CachedRecords contents;
  CO_ASSIGN_OR_RETURN(contents.marker, co_await read_catalog_marker(store));
  RecordPacer pacer;
  for (const std::string& prefix : key_prefixes) {
    CO_ASSIGN_OR_RETURN(std::vector<Entry> entries, co_await read_prefix(store, prefix));
    for (Entry& entry : entries) {
      contents.records.apply_mutation({std::move(entry.key), std::move(entry.value)});
      co_await pacer.count_record();
    }
  }
  co_return std::move(contents);
}

// The finding is stored, because the new Raft log will reach the marker's index.
Task<Result<>> CatalogCache::detect_restore(MetadataStore& store) {
  CO_ASSIGN_OR_RETURN(min_raft_index_, co_await store.read_raft_index());
  stored::CatalogMarker marker = contents_.marker;
  if (min_raft_index_ >= marker.min_raft_index()) {
    co_return {};
  }
  log_warning("etcd was restored from a backup: raft_index={} min_raft_index={}", min_raft_index_,
              marker.min_raft_index());
  marker.set_is_restored(true);
  co_return co_await commit({}, std::move(marker));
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
    ++min_raft_index_;
    if (marker) {
      marker->set_min_raft_index(min_raft_index_);
      transaction.push_back({kCatalogMarkerKey, marker->SerializeAsString()});
    }
    CO_RETURN_IF_ERROR(co_await election_.commit_as_leader(std::move(transaction)));
    contents_.marker = marker.value_or(contents_.marker);
    for (Mutation& mutation : remaining.first(count)) {
      contents_.records.apply_mutation(std::move(mutation));
    }
    remaining = remaining.subspan(count);
  } while (!remaining.empty());
  co_return {};
}

}  // namespace handoff::controller
