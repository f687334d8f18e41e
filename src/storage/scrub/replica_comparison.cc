#include "storage/scrub/replica_comparison.h"

#include "base/common/log.h"
#include "base/common/ranges.h"
#include "protocol/extents.h"
#include "protocol/methods/repair_methods.h"
#include "protocol/methods/storage_methods.h"
#include "storage/messages/peer_methods.h"
#include "storage/messages/record_codec.h"
#include "storage/scrub/page_reader.h"

namespace handoff::storage {
namespace {

// The wait for the remaining peers, once enough have answered.
constexpr Duration kGracePeriod = 200ms;

// Calls every peer. Returns when all have answered, or when get_grace_period(results) has passed, which is
// evaluated after each answer.
template <typename T, typename Call, typename GetGracePeriod>
Task<std::vector<Result<T>>> call_peers(std::vector<wire::StorageServer> peers, Call call,
                                        GetGracePeriod get_grace_period) {
  std::vector<Result<T>> results(peers.size(), Result<T>(make_error(ErrorCode::kTimeout, "no response")));
  size_t pending_count = peers.size();
  Condition replied;
  TaskScope scope;
  for (size_t index = 0; index < peers.size(); ++index) {
    scope.spawn([&, index]() -> Task<> {
      results[index] = co_await call(peers[index]);
      --pending_count;
      replied.notify_all();
    });
  }
  TimePoint deadline = kNoDeadline;
  while (pending_count > 0 && co_await replied.wait_until(deadline)) {
    if (const std::optional<Duration> grace_period = get_grace_period(results)) {
      deadline = std::min(deadline, get_time() + *grace_period);
    }
  }
  scope.cancel_all();
  co_return results;
}

}  // namespace

ReplicaComparison::ReplicaComparison(ShardContext& context, Replica& replica, ComparisonOptions options)
    : context_(context),
      replica_(replica),
      options_(options),
      window_(get_repair_share(options.traffic_class)) {
  for (wire::StorageServer& server : wire::list_servers(replica.get_attributes().membership())) {
    (server.server_id() == context.server_id ? local_server_ : peers_.emplace_back()) = std::move(server);
  }
  required_peer_count_ = std::min(kRequiredPeerCount, peers_.size());
  server_count_ = peers_.size() + 1;
}

Task<> ReplicaComparison::probe_peers() {
  wire::ProbeRequest request;
  request.set_log_id(replica_.get_log_id());
  const std::vector<wire::StorageServer> peers = peers_;
  const auto probe_peer = [&](const wire::StorageServer& peer) {
    return context_.call_peer(peer, LogId(request.log_id()), wire::kProbe, request,
                              wire::TRAFFIC_CLASS_GUEST);
  };
  const auto replies =
      co_await call_peers<rpc::Reply<wire::LogResponse>>(peers, probe_peer, [&](const auto& results) {
        const size_t count =
            std::ranges::count_if(results, [](const auto& result) { return result.has_value(); });
        return count >= required_peer_count_ ? std::optional(kGracePeriod) : std::nullopt;
      });
  for (size_t index = 0; index < peers.size(); ++index) {
    if (!replies[index]) {
      exclude_peer(peers[index], wire::FINDING_KIND_NOT_COMPARED, replies[index].error().message);
    }
  }
}

Task<Result<uint64_t>> ReplicaComparison::repair_prefix(ByteRange& range) {
  // One page is in flight at a time, so it has the size of the window.
  page_size_ = std::clamp(window_.get_size(), flow::kMinTransferSize, wire::kMaxRecordPayloadSize);
  flow::Window::Permit transfer = co_await window_.acquire(page_size_);
  Semaphore::Permit permit = co_await replica_.get_repair_mutex().acquire();
  ByteRange prefix = range;
  CO_ASSIGN_OR_RETURN(const Pages pages, co_await collect_pages(prefix, /*should_wait_for_all=*/true));
  uint64_t cost = 0;
  for (const ReplicaPage& page : pages) {
    cost = std::max(cost, page.sector_checksums.size() * kSectorSize);
  }
  transfer.set_size(wire::compute_transfer_cost(cost, pages.front().extents.size()));
  transfer.complete();
  PageDifferences result = find_differences(pages, prefix, get_legacy_scope(pages));
  // The catch-up of a lagging peer, which is compared without its newer versions, copies what it lacks.
  std::erase_if(result.differences, [&](const Difference& difference) {
    return difference.kind == wire::FINDING_KIND_MISSING && pages[difference.page_index].is_lagging;
  });
  const std::vector<Difference>& differences = result.differences;
  is_undecided_ |= result.is_undecided;
  has_legacy_conflict_ |= result.has_legacy_conflict || result.conflict_sequence > 0;
  replica_.record_conflict(result.conflict_sequence);
  record_findings(pages, differences);
  std::vector<ByteRange> damaged_ranges = std::move(result.deferred_lost_ranges);
  const Result<> repaired = co_await repair_local_replica(pages, differences, damaged_ranges);
  record_damage(pages, prefix, differences, std::move(damaged_ranges));
  CO_RETURN_IF_ERROR(repaired);
  CO_RETURN_IF_ERROR(
      co_await write_conflict_markers(result.conflict_markers, pages.front().history.position.sequence));
  permit.reset();
  if (options_.should_forward) {
    co_await forward_differences(pages, differences, result.conflict_sequence);
  }
  range = make_range(prefix.end(), range.end());
  co_return cost;
}

Task<Result<std::vector<Difference>>> ReplicaComparison::check_prefix(ByteRange& range) {
  ByteRange prefix = range;
  const std::vector<wire::StorageServer> peers = peers_;
  // Such a read needs every replica, and a catch-up that no quorum needs has no time limit.
  allows_lagging_peers_ = replica_.get_attributes().legacy_sequence() > 0;
  Pages pages;
  CO_ASSIGN_OR_RETURN(PageDifferences result,
                      co_await compare_for_read(pages, prefix, /*should_wait_for_all=*/false));
  if (result.is_undecided) {
    peers_ = peers;
    allows_lagging_peers_ = true;
    CO_ASSIGN_OR_RETURN(result, co_await compare_for_read(pages, prefix, /*should_wait_for_all=*/true));
  }
  const bool lacks_peer =
      result.is_undecided ||
      (std::ranges::count(pages, false, &ReplicaPage::is_lagging) == 1 && required_peer_count_ > 0);
  if (result.is_first_page_outdated || result.has_undecided_difference || lacks_peer) {
    co_return make_error(ErrorCode::kUnavailable, "no peer confirms the range: log_id={} offset={}",
                         replica_.get_log_id(), prefix.offset);
  }
  // The read itself fails for the last two kinds.
  std::erase_if(result.differences, [](const Difference& difference) {
    return difference.page_index != 0 || difference.kind == wire::FINDING_KIND_LOST ||
           difference.kind == wire::FINDING_KIND_CORRUPT;
  });
  CO_RETURN_IF_ERROR(co_await copy_from_lagging_peers(pages, result.differences));
  range = make_range(prefix.end(), range.end());
  co_return std::move(result.differences);
}

Task<Result<PageDifferences>> ReplicaComparison::compare_for_read(Pages& pages, ByteRange& range,
                                                                  bool should_wait_for_all) {
  CO_ASSIGN_OR_RETURN(pages, co_await collect_pages(range, should_wait_for_all));
  // A lagging peer confirms nothing. It only completes the set of replicas that a legacy sector needs.
  if (!has_all_replicas(pages)) {
    std::erase_if(pages, [](const ReplicaPage& page) { return page.is_lagging; });
  }
  co_return find_differences(pages, range, get_legacy_scope(pages));
}

LegacyScope ReplicaComparison::get_legacy_scope(const Pages& pages) const {
  const Sequence sequence =
      std::ranges::max_element(pages, {}, &ReplicaPage::legacy_sequence)->legacy_sequence;
  return {Sequence(sequence > options_.after_sequence ? sequence : 0), has_all_replicas(pages)};
}

wire::ReadPageRequest ReplicaComparison::make_request(ByteRange range) const {
  wire::ReadPageRequest request;
  request.set_log_id(replica_.get_log_id());
  *request.mutable_minimum() = wire::encode_position(options_.minimum);
  request.set_offset(range.offset);
  request.set_length(range.length);
  request.set_after_sequence(options_.after_sequence);
  request.set_content(options_.content);
  request.set_traffic_class(options_.traffic_class);
  request.set_max_data_size(page_size_);
  return request;
}

Task<Result<ReplicaPage>> ReplicaComparison::fetch_page(wire::StorageServer peer,
                                                        wire::ReadPageRequest request) {
  request.set_allows_lagging(allows_lagging_peers_);
  CO_ASSIGN_OR_RETURN(const auto reply,
                      co_await context_.call_peer(peer, LogId(request.log_id()), wire::kReadPage, request,
                                                  request.traffic_class()));
  co_return decode_replica_page(std::move(peer), request, reply.message);
}

Task<Result<ReplicaComparison::Pages>> ReplicaComparison::collect_pages(ByteRange& range,
                                                                        bool should_wait_for_all) {
  const wire::ReadPageRequest request = make_request(range);
  const Future<Result<rpc::Reply<wire::ExtentPage>>> local_reply;
  TaskScope scope;
  scope.spawn(
      [&]() -> Task<> { local_reply.set_value(co_await read_replica_page(context_, replica_, request)); });
  const auto get_grace_period = [&](const std::vector<Result<ReplicaPage>>& results) {
    std::optional<Duration> grace_period;
    for (const Result<ReplicaPage>& page : results) {
      if (page && !page->is_lagging && !should_wait_for_all) {
        grace_period = page->is_verified ? Duration() : grace_period.value_or(kGracePeriod);
      }
    }
    return grace_period;
  };
  const std::vector<wire::StorageServer> peers = peers_;
  auto results = co_await call_peers<ReplicaPage>(
      peers, [&](const wire::StorageServer& peer) { return fetch_page(peer, request); }, get_grace_period);
  CO_ASSIGN_OR_RETURN(const auto reply, co_await local_reply.wait());
  Pages pages(1);
  CO_ASSIGN_OR_RETURN(pages.front(), decode_replica_page(local_server_, request, reply.message));
  // The local replica has the minimum. A quarantine only keeps it from confirming the versions of a peer.
  pages.front().is_lagging = false;
  for (size_t index = 0; index < peers.size(); ++index) {
    if (results[index]) {
      pages.push_back(std::move(*results[index]));
    } else {
      const ErrorCode code = results[index].error().code;
      has_interrupted_peer_ |= code == ErrorCode::kUnavailable || code == ErrorCode::kTimeout;
      exclude_peer(peers[index], wire::FINDING_KIND_NOT_COMPARED, results[index].error().message);
    }
  }
  CO_RETURN_IF_ERROR(exclude_forked_pages(pages));
  for (const ReplicaPage& page : pages) {
    range = make_range(range.offset, std::min(range.end(), page.next_offset));
  }
  co_return std::move(pages);
}

// The versions of a forked replica mean something else. Its next catch-up replaces all of its data.
Result<> ReplicaComparison::exclude_forked_pages(Pages& pages) {
  const AppliedHistory latest = std::ranges::max_element(pages, {}, [](const ReplicaPage& page) {
                                  return page.history.position;
                                })->history;
  if (latest.may_exclude_position(pages.front().history.position)) {
    return make_error(ErrorCode::kFailedPrecondition, "replica has forked from its peers: log_id={}",
                      replica_.get_log_id());
  }
  for (ReplicaPage& page : pages) {
    // Its catch-up starts by emptying it, so it has no version to wait for.
    if (page.is_lagging && latest.may_exclude_position(page.history.position)) {
      page = {.server = page.server, .next_offset = page.next_offset, .is_lagging = true};
    }
  }
  std::erase_if(pages, [&](const ReplicaPage& page) {
    const bool is_forked = latest.may_exclude_position(page.history.position);
    if (is_forked) {
      exclude_peer(page.server, wire::FINDING_KIND_FORKED, "");
    }
    return is_forked;
  });
  return {};
}

void ReplicaComparison::exclude_peer(const wire::StorageServer& peer, wire::FindingKind kind,
                                     const std::string& cause) {
  wire::ComparisonFinding finding;
  finding.set_kind(kind);
  finding.set_server_name(peer.name());
  finding.set_cause(cause);
  wire::add_finding(findings_, finding);
  std::erase_if(peers_,
                [&](const wire::StorageServer& other) { return other.server_id() == peer.server_id(); });
}

void ReplicaComparison::record_findings(const Pages& pages, std::span<const Difference> differences) {
  wire::ComparisonFinding finding;
  for (const Difference& difference : differences) {
    finding.set_kind(difference.kind);
    finding.set_server_name(difference.is_repairable() ? pages[difference.page_index].server.name() : "");
    finding.set_first_offset(difference.range.offset);
    finding.set_byte_count(difference.range.length);
    wire::add_finding(findings_, finding);
  }
}

void ReplicaComparison::record_damage(const Pages& pages, ByteRange range,
                                      std::span<const Difference> differences,
                                      std::vector<ByteRange> damaged_ranges) {
  if (replica_.is_tombstone()) {
    return;
  }
  bool has_conflict = false;
  for (const Difference& difference : differences) {
    if (!difference.is_repairable()) {
      damaged_ranges.push_back(difference.range);
      has_conflict |= difference.kind == wire::FINDING_KIND_CONFLICT;
    }
  }
  const auto has_other_metadata = [&](const ReplicaPage& page) {
    return page.history.position == pages.front().history.position &&
           page.metadata_checksum != pages.front().metadata_checksum;
  };
  if (range.offset == 0 && std::ranges::any_of(pages, has_other_metadata)) {
    wire::ComparisonFinding finding;
    finding.set_kind(wire::FINDING_KIND_CONFLICT);
    finding.set_cause("the metadata values differ");
    wire::add_finding(findings_, finding);
    damaged_ranges.push_back({0, kSectorSize});
    has_conflict = true;
  }
  const LogId log_id = replica_.get_log_id();
  if (!damaged_ranges.empty() && !context_.damaged_ranges.find_span(log_id)) {
    log_error(
        "a range is corrupt or in conflict, and no reachable peer can repair it: log_id={} offset={} "
        "length={}",
        log_id, damaged_ranges.front().offset, damaged_ranges.front().length);
  }
  if (options_.content == wire::PAGE_CONTENT_CHECKSUMS && options_.after_sequence == 0 &&
      (has_all_replicas(pages) || !replica_.has_conflict())) {
    context_.damaged_ranges.remove_ranges(log_id, range);
  }
  for (const ByteRange damaged_range : damaged_ranges) {
    context_.damaged_ranges.add_range(log_id, damaged_range);
  }
  replica_.store_damage(has_conflict);
}

}  // namespace handoff::storage
