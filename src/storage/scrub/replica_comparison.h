#pragma once

#include "storage/replica/replica_table.h"
#include "storage/scrub/page_comparison.h"

namespace handoff::storage {

struct ComparisonOptions {
  // A peer that lacks this committed position is left out.
  wire::Position minimum;
  Sequence after_sequence;
  wire::PageContent content = wire::PAGE_CONTENT_CHECKSUMS;
  wire::TrafficClass traffic_class = wire::TRAFFIC_CLASS_REPAIR;
  // Makes a peer that is wrong repair itself.
  bool should_forward = true;
};

// Compares the local replica of one log with the other members, page by page. A peer that fails is left out
// from then on. Errors concern the local replica.
class ReplicaComparison {
 public:
  // The number of peers whose agreement verifies a replica.
  static constexpr size_t kRequiredPeerCount = 2;

  ReplicaComparison(ShardContext& context, Replica& replica, ComparisonOptions options);

  // Leaves out the peers that are down, sooner than a page would.
  Task<> probe_peers();
  // Compares a non-empty prefix of `range`, repairs it, and removes it from `range`. Returns the cost of the
  // largest page.
  Task<Result<uint64_t>> repair_prefix(ByteRange& range);
  // Compares a non-empty prefix of `range` with the peers that answer first, and removes it from `range`.
  // Returns where the local replica would answer wrongly or is in conflict, or kUnavailable if a peer may
  // have newer data. For data of version 0.1, a lagging peer is compared at its own position, and the local
  // replica copies the versions that only such a peer has.
  Task<Result<std::vector<Difference>>> check_prefix(ByteRange& range);

  bool has_required_peers() const { return peers_.size() >= required_peer_count_; }
  // A peer that had answered probe_peers was left out after an error that a later attempt may not have.
  bool has_interrupted_peer() const { return has_interrupted_peer_; }
  // As in PageDifferences, for any call of repair_prefix.
  bool is_undecided() const { return is_undecided_; }
  bool has_legacy_conflict() const { return has_legacy_conflict_; }
  const std::vector<wire::ComparisonFinding>& get_findings() const { return findings_; }

 private:
  // The first is the local one.
  using Pages = std::vector<ReplicaPage>;

  wire::ReadPageRequest make_request(ByteRange range) const;
  Task<Result<ReplicaPage>> fetch_page(wire::StorageServer peer, wire::ReadPageRequest request);
  // Shortens `range` to what all pages cover.
  Task<Result<Pages>> collect_pages(ByteRange& range, bool should_wait_for_all);
  Task<Result<PageDifferences>> compare_for_read(Pages& pages, ByteRange& range, bool should_wait_for_all);
  Task<Result<>> copy_from_lagging_peers(const Pages& pages, std::span<const Difference> differences);
  Result<> exclude_forked_pages(Pages& pages);
  void exclude_peer(const wire::StorageServer& peer, wire::FindingKind kind, const std::string& cause);
  LegacyScope get_legacy_scope(const Pages& pages) const;
  bool has_all_replicas(const Pages& pages) const { return pages.size() == server_count_; }
  void record_findings(const Pages& pages, std::span<const Difference> differences);
  // Makes damaged_ranges the replica's damage within `range`, to the extent that `pages` confirm it.
  void record_damage(const Pages& pages, ByteRange range, std::span<const Difference> differences,
                     std::vector<ByteRange> damaged_ranges);
  // Returns the ranges in which the source has no intact copy either.
  Task<Result<std::vector<ByteRange>>> copy_differences(const Pages& pages, size_t source_index,
                                                        std::vector<Difference> differences);
  // Adds what it could not repair to damaged_ranges.
  Task<Result<>> repair_local_replica(const Pages& pages, std::span<const Difference> differences,
                                      std::vector<ByteRange>& damaged_ranges);
  Task<Result<>> write_conflict_markers(std::span<const engine::VersionedExtent> markers, Sequence sequence);
  Task<> forward_differences(const Pages& pages, std::span<const Difference> differences,
                             Sequence conflict_sequence);

  ShardContext& context_;
  Replica& replica_;
  ComparisonOptions options_;
  flow::Window window_;
  // repair_prefix sets it from window_. The reads of check_prefix are not paced.
  uint64_t page_size_ = wire::kMaxRecordPayloadSize;
  wire::StorageServer local_server_;
  std::vector<wire::StorageServer> peers_;
  size_t required_peer_count_;
  // The peers and the local replica.
  size_t server_count_;
  // A peer that has failed to repair itself is not asked again, because each request could take a timeout.
  std::set<ServerId> unrepaired_peer_ids_;
  bool allows_lagging_peers_ = false;
  bool has_interrupted_peer_ = false;
  bool is_undecided_ = false;
  bool has_legacy_conflict_ = false;
  std::vector<wire::ComparisonFinding> findings_;
};

}  // namespace handoff::storage
