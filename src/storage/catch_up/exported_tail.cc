#include "storage/catch_up/exported_tail.h"

#include "base/common/ranges.h"
#include "protocol/extents.h"
#include "storage/catch_up/export_client.h"
#include "storage/engine/format/record_format.h"
#include "storage/messages/record_codec.h"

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
Task<Result<>> restore_from_pages(ExportClient& peer, engine::Record& record) {
  for (uint64_t offset = 0;;) {
    const auto lost = std::ranges::find_if(record.header.extents, [&](const Extent& extent) {
      return extent.kind == ExtentKind::kLost && extent.range.end() > offset;
    });
    if (lost == record.header.extents.end()) {
      co_return {};
    }
    const engine::PageQuery query{make_range(std::max(offset, lost->range.offset), kMaxDiskSize),
                                  record.header.position.sequence - 1, wire::kMaxRecordPayloadSize};
    CO_ASSIGN_OR_RETURN(const ExportPage page, co_await peer.read_page(query, wire::TRAFFIC_CLASS_GUEST));
    offset = page.next_offset;
    fill_lost_extents(record, page.data);
  }
}

Task<Result<>> restore_from_export(ExportClient& peer, std::vector<engine::Record>& tail) {
  const AppliedHistory history = peer.get_history();
  CO_ASSIGN_OR_RETURN(const auto copies, co_await peer.read_tail());
  for (engine::Record& record : tail) {
    if (!has_lost_data(record)) {
      continue;
    }
    const auto copy = std::ranges::find(copies, record.header.position,
                                        [](const engine::Record& other) { return other.header.position; });
    if (copy != copies.end()) {
      fill_lost_extents(record, {engine::get_versioned_extents(copy->header), {copy->payload}});
    } else if (history.includes_position(record.header.position)) {
      CO_RETURN_IF_ERROR(co_await restore_from_pages(peer, record));
    }
  }
  co_return {};
}

}  // namespace

bool has_lost_data(const engine::Record& record) { return has_lost_extent(record.header.extents); }

Task<Result<>> restore_tail(ShardContext& context, const Replica& replica, wire::StorageServer source,
                            std::vector<engine::Record>& tail) {
  for (const wire::StorageServer& peer : wire::list_servers(replica.get_attributes().membership())) {
    if (peer.server_id() == context.server_id || peer.server_id() == source.server_id() ||
        std::ranges::none_of(tail, has_lost_data)) {
      continue;
    }
    ExportClient client(context, replica.get_log_id(), peer, wire::TRAFFIC_CLASS_GUEST);
    if (co_await client.begin_export()) {
      // After an error, the export expires.
      CO_RETURN_IF_ERROR(co_await restore_from_export(client, tail));
      co_await client.end_export();
    }
  }
  co_return {};
}

}  // namespace handoff::storage
