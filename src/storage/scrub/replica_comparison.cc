#include "storage/scrub/replica_comparison.h"

#include "base/common/log.h"
#include "base/common/ranges.h"
#include "base/memory/checksum.h"
#include "protocol/enum_names.h"
#include "protocol/extents.h"
#include "protocol/methods/repair_methods.h"
#include "protocol/methods/storage_methods.h"
#include "storage/messages/peer_methods.h"
#include "storage/messages/record_codec.h"

namespace handoff::storage {
namespace {

// The wait for the remaining peers, once enough have answered.
constexpr Duration kGracePeriod = 200ms;
// The wait for records that are in flight.
constexpr Duration kPositionTimeout = 1s;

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

// Returns the parts of `page` that repair `differences`, and adds those that the page has lost to
// lost_ranges.
engine::ExtentData select_repairs(const engine::ExtentData& page, std::span<const Difference> differences,
                                  std::vector<ByteRange>& lost_ranges) {
  const Buffer payload = concatenate_buffers(page.payload);
  engine::ExtentData selected;
  uint64_t payload_offset = 0;
  for (const engine::VersionedExtent& extent : page.extents) {
    while (!differences.empty() && differences.front().range.end() <= extent.range.offset) {
      differences = differences.subspan(1);
    }
    for (const Difference& difference : differences) {
      const ByteRange part = intersect_ranges(extent.range, difference.range);
      if (part.length == 0) {
        break;
      }
      if (extent.kind == ExtentKind::kData) {
        selected.payload.push_back(
            payload.slice(payload_offset + part.offset - extent.range.offset, part.length));
      } else if (extent.kind == ExtentKind::kLost) {
        lost_ranges.push_back(part);
      }
      // An error must replace an outdated version, but not bytes that the device may return later.
      if (extent.kind != ExtentKind::kLost || difference.kind == wire::FINDING_KIND_MISSING) {
        selected.extents.push_back({part, extent.kind, extent.sequence, extent.epoch});
      }
    }
    payload_offset += get_data_size({&extent, 1});
  }
  return selected;
}

}  // namespace

Task<Result<rpc::Reply<wire::ExtentPage>>> read_replica_page(ShardContext& context, Replica& replica,
                                                             wire::ReadPageRequest request) {
  const ByteRange range{request.offset(), request.length()};
  CO_RETURN_IF_ERROR(wire::validate_range(range));
  const wire::Position minimum = wire::decode_position(request.minimum());
  const TimePoint deadline = get_time() + kPositionTimeout;
  while (replica.is_tombstone() || (!replica.make_readable(minimum) && !request.allows_lagging())) {
    if (get_time() >= deadline) {
      co_return make_error(ErrorCode::kFailedPrecondition, "replica is behind: log_id={} position=({}, {})",
                           request.log_id(), minimum.epoch, minimum.sequence);
    }
    co_await sleep_for(10ms);
  }
  wire::ExtentPage header;
  const engine::LogState& log = replica.get_log();
  *header.mutable_committed() = wire::encode_position(log.applied);
  *header.mutable_epoch_ends() = wire::encode_positions(log.epoch_ends);
  header.set_metadata_crc32c(compute_crc32c(std::as_bytes(std::span(log.metadata))));
  header.set_is_lagging(!replica.contains_position(minimum) || replica.is_partly_copied() ||
                        replica.is_quarantined());
  header.set_is_verified(replica.is_verified() && !header.is_lagging());
  const ReplicaAttributes& attributes = replica.get_attributes();
  header.set_legacy_sequence(attributes.legacy_sequence());
  header.set_original_sequence(std::max(attributes.upgrade_sequence(), attributes.verified_sequence()));
  header.set_copied_sequence(attributes.copied_sequence());

  const uint64_t max_data_size =
      request.content() == wire::PAGE_CONTENT_VERSIONS ? 0 : std::max(request.max_data_size(), kBlockSize);
  CO_ASSIGN_OR_RETURN(engine::LogPage page, co_await context.engine.read_page(
                                                LogId(request.log_id()),
                                                {range, Sequence(request.after_sequence()), max_data_size}));
  header.set_next_offset(page.next_offset);
  const uint64_t data_size = get_total_size(page.data.payload);
  if (request.content() == wire::PAGE_CONTENT_CHECKSUMS) {
    for (const Buffer& buffer : std::exchange(page.data.payload, {})) {
      for (uint64_t offset = 0; offset < buffer.size(); offset += kSectorSize) {
        header.add_sector_crc32cs(compute_crc32c(buffer.as_span().subspan(offset, kSectorSize)));
      }
    }
    for (const engine::CorruptBlock& block : page.corrupt_blocks) {
      (*header.mutable_corrupt_block_crc32cs())[block.offset] = block.checksum;
    }
    context.statistics.scrubbed_bytes += data_size;
  }
  rpc::Reply<wire::ExtentPage> reply = encode_page(std::move(page.data));
  reply.message.MergeFrom(header);
  co_return std::move(reply);
}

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
  if (result.is_first_page_overtaken || result.has_undecided_difference || lacks_peer) {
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

// repair_prefix would leave these peers out.
Task<Result<>> ReplicaComparison::copy_from_lagging_peers(const Pages& pages,
                                                          std::span<const Difference> differences) {
  for (size_t index = 1; index < pages.size(); ++index) {
    std::vector<Difference> selected;
    std::ranges::copy_if(differences, std::back_inserter(selected), [&](const Difference& difference) {
      return pages[index].is_lagging && difference.is_repairable() && difference.source_index == index;
    });
    if (selected.empty()) {
      continue;
    }
    const Semaphore::Permit permit = co_await replica_.get_repair_mutex().acquire();
    const size_t range_count = selected.size();
    CO_ASSIGN_OR_RETURN(const auto lost_ranges, co_await copy_differences(pages, index, std::move(selected)));
    context_.statistics.divergent_range_count += range_count;
    context_.statistics.repaired_range_count += range_count - std::min(range_count, lost_ranges.size());
    log_warning("repaired a replica from a lagging peer: log_id={} range_count={} source={}",
                replica_.get_log_id(), range_count, pages[index].server.name());
  }
  co_return {};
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

Task<Result<std::vector<ByteRange>>> ReplicaComparison::copy_differences(
    const Pages& pages, size_t source_index, std::vector<Difference> differences) {
  const wire::StorageServer& source = pages[source_index].server;
  const bool is_lagging = pages[source_index].is_lagging;
  std::vector<ByteRange> lost_ranges;
  for (std::span<const Difference> remaining = differences; !remaining.empty();) {
    const ByteRange range = make_range(remaining.front().range.offset, remaining.back().range.end());
    // A lagging source lacks the writes that have followed the comparison, so those must stay.
    const wire::Position position = is_lagging ? pages.front().history.position : replica_.get_log().applied;
    wire::ReadPageRequest request = make_request(range);
    *request.mutable_minimum() = wire::encode_position(position);
    request.set_allows_lagging(is_lagging);
    request.set_content(wire::PAGE_CONTENT_DATA);
    request.set_traffic_class(wire::TRAFFIC_CLASS_REPAIR);
    CO_ASSIGN_OR_RETURN(const auto reply,
                        co_await context_.call_peer(source, LogId(request.log_id()), wire::kReadPage, request,
                                                    request.traffic_class()));
    CO_ASSIGN_OR_RETURN(const ReplicaPage page, decode_replica_page(source, request, reply.message));
    CO_ASSIGN_OR_RETURN(const engine::ExtentData data, decode_page(reply));
    // Splitting the page at the differences must not exceed the extent limit of a repair.
    uint64_t next_offset = page.next_offset;
    engine::ExtentData repairs = select_repairs(data, remaining, lost_ranges);
    const auto is_copied = [&](const auto& extent) {
      return extent.sequence > page.history.position.sequence;
    };
    if (page.is_lagging && (page.history.position != pages[source_index].history.position ||
                            std::ranges::any_of(repairs.extents, is_copied))) {
      co_return make_error(ErrorCode::kUnavailable, "a lagging source has changed: log_id={} source={}",
                           request.log_id(), source.name());
    }
    if (repairs.extents.size() > wire::kMaxRecordExtentCount) {
      next_offset = repairs.extents[wire::kMaxRecordExtentCount].range.offset;
      repairs.extents.resize(wire::kMaxRecordExtentCount);
      repairs.payload = {concatenate_buffers(repairs.payload).slice(0, get_data_size(repairs.extents))};
    }
    CO_RETURN_IF_ERROR(co_await context_.engine.repair_extents(LogId(request.log_id()), std::move(repairs),
                                                               position.sequence));
    while (!remaining.empty() && remaining.front().range.end() <= next_offset) {
      remaining = remaining.subspan(1);
    }
    if (!remaining.empty()) {
      ByteRange& first = differences[differences.size() - remaining.size()].range;
      first = make_range(std::max(first.offset, next_offset), first.end());
    }
  }
  co_return std::move(lost_ranges);
}

Task<Result<>> ReplicaComparison::repair_local_replica(const Pages& pages,
                                                       std::span<const Difference> differences,
                                                       std::vector<ByteRange>& damaged_ranges) {
  const LogId log_id = replica_.get_log_id();
  std::map<size_t, std::vector<Difference>> differences_by_source;
  for (const Difference& difference : differences) {
    if (difference.is_repairable() && difference.page_index == 0) {
      differences_by_source[difference.source_index].push_back(difference);
      ++(difference.kind == wire::FINDING_KIND_CORRUPT ? context_.statistics.corrupt_range_count
                                                       : context_.statistics.divergent_range_count);
      // The replica may lack more than this range.
      if (difference.kind == wire::FINDING_KIND_MISSING && replica_.is_verified()) {
        replica_.mark_unverified();
      }
    }
  }
  Result<> result;
  for (const auto& [source_index, repairs] : differences_by_source) {
    const wire::StorageServer& source = pages[source_index].server;
    const auto lost_ranges = co_await copy_differences(pages, source_index, repairs);
    if (!lost_ranges) {
      for (const Difference& difference : repairs) {
        damaged_ranges.push_back(difference.range);
      }
      result = Failure(lost_ranges.error());
      continue;
    }
    context_.statistics.repaired_range_count +=
        repairs.size() - std::min(repairs.size(), lost_ranges->size());
    log_warning(
        "repaired a replica: log_id={} cause={} offset={} range_count={} lost_range_count={} source={}",
        log_id, wire::get_enum_name(repairs.front().kind), repairs.front().range.offset, repairs.size(),
        lost_ranges->size(), source.name());
    std::ranges::copy(*lost_ranges, std::back_inserter(damaged_ranges));
  }
  co_return result;
}

Task<Result<>> ReplicaComparison::write_conflict_markers(std::span<const engine::VersionedExtent> markers,
                                                         Sequence sequence) {
  while (!markers.empty()) {
    const auto batch = markers.first(std::min<size_t>(markers.size(), wire::kMaxRecordExtentCount));
    engine::ExtentData data{.extents = {batch.begin(), batch.end()}};
    CO_RETURN_IF_ERROR(
        co_await context_.engine.repair_extents(replica_.get_log_id(), std::move(data), sequence));
    markers = markers.subspan(batch.size());
  }
  co_return {};
}

Task<> ReplicaComparison::forward_differences(const Pages& pages, std::span<const Difference> differences,
                                              Sequence conflict_sequence) {
  for (size_t index = 1; index < pages.size(); ++index) {
    std::optional<ByteRange> span;
    for (const Difference& difference : differences) {
      const bool is_conflict = difference.kind == wire::FINDING_KIND_CONFLICT;
      // An unverified replica finds its missing versions by itself, and one with legacy data its conflicts.
      if (is_conflict ? pages[index].legacy_sequence < conflict_sequence
                      : difference.page_index == index &&
                            (pages[index].is_verified || difference.kind != wire::FINDING_KIND_MISSING)) {
        span = make_range(span.value_or(difference.range).offset, difference.range.end());
      }
    }
    if (!span || unrepaired_peer_ids_.contains(ServerId(pages[index].server.server_id()))) {
      continue;
    }
    wire::CompareReplicasRequest request;
    request.set_log_id(replica_.get_log_id());
    *request.mutable_minimum() = wire::encode_position(options_.minimum);
    request.set_offset(span->offset);
    request.set_length(span->length);
    request.set_is_forwarded(true);
    if (const auto reply =
            co_await context_.call_peer(pages[index].server, LogId(request.log_id()), wire::kCompareReplicas,
                                        request, wire::TRAFFIC_CLASS_REPAIR);
        !reply) {
      unrepaired_peer_ids_.insert(ServerId(pages[index].server.server_id()));
      log_warning("a peer did not repair its replica: log_id={} offset={} peer={} error={}", request.log_id(),
                  span->offset, pages[index].server.name(), reply.error().message);
    }
  }
}

}  // namespace handoff::storage
