#include "storage/catch_up/exported_tail.h"

#include "base/common/ranges.h"
#include "storage/engine/format/record_format.h"
#include "storage/messages/peer_methods.h"
#include "storage/messages/record_codec.h"
#include "storage/scrub/page_comparison.h"

namespace handoff::storage {
namespace {

// Replaces the parts of the record's lost extents for which `copy` has data of the record's sequence.
void fill_lost_extents(engine::Record& record, const engine::ExtentData& copy) {
  const Buffer copy_payload = concatenate_buffers(copy.payload);
  std::vector<Extent> extents;
  BufferList payload;
  const auto add_extent = [&](ByteRange range, ExtentKind kind) {
    if (!extents.empty() && extents.back().kind == kind && extents.back().range.end() == range.offset) {
      extents.back().range.length += range.length;
    } else if (range.length > 0) {
      extents.push_back({range, kind});
    }
  };
  uint64_t payload_offset = 0;
  for (const Extent& extent : record.header.extents) {
    ByteRange remainder = extent.range;
    if (extent.kind == ExtentKind::kData) {
      payload.push_back(record.payload.slice(payload_offset, extent.range.length));
      payload_offset += extent.range.length;
    } else if (extent.kind == ExtentKind::kLost) {
      uint64_t copy_offset = 0;
      for (const engine::VersionedExtent& other : copy.extents) {
        const ByteRange part = intersect_ranges(remainder, other.range);
        if (part.length > 0 && other.kind == ExtentKind::kData &&
            other.sequence == record.header.position.sequence) {
          add_extent(make_range(remainder.offset, part.offset), ExtentKind::kLost);
          add_extent(part, ExtentKind::kData);
          payload.push_back(copy_payload.slice(copy_offset + part.offset - other.range.offset, part.length));
          remainder = make_range(part.end(), remainder.end());
        }
        copy_offset += get_data_size({&other, 1});
      }
    }
    add_extent(remainder, extent.kind);
  }
  if (extents.size() <= wire::kMaxRecordExtentCount) {
    record.header.extents = std::move(extents);
    record.payload = concatenate_buffers(payload);
  }
}

// For a peer that has applied the record. A sector that it has overwritten since stays lost.
Task<Result<>> restore_from_pages(ShardContext& context, uint64_t log_id, wire::StorageServer peer,
                                  uint64_t export_id, engine::Record& record) {
  wire::ReadExportPageRequest request;
  request.set_export_id(export_id);
  request.set_after_sequence(record.header.position.sequence - 1);
  request.set_traffic_class(wire::TRAFFIC_CLASS_GUEST);
  request.set_max_data_size(wire::kMaxRecordPayloadSize);
  for (uint64_t offset = 0;;) {
    const auto lost = std::ranges::find_if(record.header.extents, [&](const Extent& extent) {
      return extent.kind == ExtentKind::kLost && extent.range.end() > offset;
    });
    if (lost == record.header.extents.end()) {
      co_return {};
    }
    request.set_offset(std::max(offset, lost->range.offset));
    CO_ASSIGN_OR_RETURN(const auto reply, co_await context.call_peer(peer, log_id, wire::kReadExportPage,
                                                                     request, request.traffic_class()));
    offset = reply.message.next_offset();
    if (offset <= request.offset()) {
      co_return make_error(ErrorCode::kProtocolError, "export made no progress: offset={} next_offset={}",
                           request.offset(), offset);
    }
    CO_ASSIGN_OR_RETURN(const engine::ExtentData page, decode_page(reply));
    fill_lost_extents(record, page);
  }
}

Task<Result<>> restore_from_export(ShardContext& context, uint64_t log_id, wire::StorageServer peer,
                                   wire::BeginExportResponse snapshot, std::vector<engine::Record>& tail) {
  const AppliedHistory history{wire::decode_position(snapshot.committed()),
                               wire::decode_positions(snapshot.epoch_ends())};
  CO_ASSIGN_OR_RETURN(const auto copies, co_await fetch_exported_tail(context, log_id, peer, snapshot));
  for (engine::Record& record : tail) {
    if (!has_lost_extent(record)) {
      continue;
    }
    const auto copy = std::ranges::find(copies, record.header.position,
                                        [](const engine::Record& other) { return other.header.position; });
    if (copy != copies.end()) {
      fill_lost_extents(record, {engine::get_versioned_extents(copy->header), {copy->payload}});
    } else if (history.includes_position(record.header.position)) {
      CO_RETURN_IF_ERROR(co_await restore_from_pages(context, log_id, peer, snapshot.export_id(), record));
    }
  }
  co_return {};
}

}  // namespace

// A source without the field has no epoch ends if version 0.1 wrote all of its records.
uint64_t get_legacy_sequence(const wire::BeginExportResponse& snapshot) {
  if (snapshot.has_legacy_sequence()) {
    return snapshot.legacy_sequence();
  }
  return snapshot.epoch_ends().empty() ? snapshot.committed().sequence() : 0;
}

bool has_lost_extent(const engine::Record& record) {
  return std::ranges::count(record.header.extents, ExtentKind::kLost, &Extent::kind) > 0;
}

Task<Result<std::vector<engine::Record>>> fetch_exported_tail(ShardContext& context, uint64_t log_id,
                                                              wire::StorageServer source,
                                                              wire::BeginExportResponse snapshot) {
  std::vector<engine::Record> tail;
  wire::Position previous = wire::decode_position(snapshot.committed());
  const wire::Position last = wire::decode_position(snapshot.last());
  while (previous != last) {
    wire::ReadExportTailRequest request;
    request.set_export_id(snapshot.export_id());
    request.set_first_sequence(previous.sequence + 1);
    CO_ASSIGN_OR_RETURN(const auto reply, co_await context.call_peer(source, log_id, wire::kReadExportTail,
                                                                     request, wire::TRAFFIC_CLASS_GUEST));
    CO_ASSIGN_OR_RETURN(
        auto records,
        decode_records(reply.message.records(), concatenate_buffers(reply.payload), previous, last.epoch));
    if (records.empty()) {
      co_return make_error(ErrorCode::kProtocolError,
                           "exported tail ends early: sequence={} expected_sequence={}", previous.sequence,
                           last.sequence);
    }
    previous = records.back().header.position;
    std::ranges::move(records, std::back_inserter(tail));
  }
  co_return std::move(tail);
}

Task<Result<>> restore_tail(ShardContext& context, const Replica& replica, wire::StorageServer source,
                            std::vector<engine::Record>& tail) {
  const uint64_t log_id = replica.get_log_id();
  wire::BeginExportRequest request;
  request.set_log_id(log_id);
  for (const wire::StorageServer& peer : wire::list_servers(replica.get_attributes().membership())) {
    if (peer.server_id() == context.server_id || peer.server_id() == source.server_id() ||
        std::ranges::none_of(tail, has_lost_extent)) {
      continue;
    }
    const auto begun =
        co_await context.call_peer(peer, log_id, wire::kBeginExport, request, wire::TRAFFIC_CLASS_GUEST);
    if (!begun) {
      continue;
    }
    // After an error, the export expires.
    CO_RETURN_IF_ERROR(co_await restore_from_export(context, log_id, peer, begun->message, tail));
    wire::EndExportRequest end;
    end.set_export_id(begun->message.export_id());
    std::ignore = co_await context.call_peer(peer, log_id, wire::kEndExport, end, wire::TRAFFIC_CLASS_GUEST);
  }
  co_return {};
}

}  // namespace handoff::storage
