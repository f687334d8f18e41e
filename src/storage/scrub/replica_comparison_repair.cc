// How ReplicaComparison repairs the differences that it has found, locally and on the peers.

#include "base/common/log.h"
#include "base/common/ranges.h"
#include "protocol/enum_names.h"
#include "protocol/extents.h"
#include "protocol/methods/repair_methods.h"
#include "protocol/methods/storage_methods.h"
#include "storage/messages/peer_methods.h"
#include "storage/messages/record_codec.h"
#include "storage/scrub/replica_comparison.h"

namespace handoff::storage {
namespace {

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
