#include "storage/catch_up/intact_copies.h"

#include "base/common/log.h"
#include "base/common/ranges.h"
#include "protocol/methods/repair_methods.h"
#include "storage/catch_up/lost_writes.h"

namespace handoff::storage {
namespace {

Task<Result<>> request_sector_recovery(ShardContext& context, const Replica& replica,
                                       wire::StorageServer source, ByteRange range) {
  const std::vector<wire::StorageServer> servers = wire::list_servers(replica.get_attributes().membership());
  const auto local_server = std::ranges::find(servers, context.server_id, &wire::StorageServer::server_id);
  // A learner does not know its own address.
  if (local_server == servers.end()) {
    co_return {};
  }
  wire::RecoverSectorsRequest request;
  request.set_log_id(replica.get_log_id());
  *request.mutable_source() = *local_server;
  while (range.length > 0) {
    request.set_offset(range.offset);
    request.set_length(range.length);
    CO_ASSIGN_OR_RETURN(const auto reply,
                        co_await context.call_peer(source, replica.get_log_id(), wire::kRecoverSectors,
                                                   request, wire::TRAFFIC_CLASS_REPAIR));
    range = make_range(std::max(reply.message.next_offset(), range.offset + kSectorSize), range.end());
  }
  co_return {};
}

// Reads the data of `source` in `range`, one page at a time, and returns the extents of which it has no
// intact copy.
Task<Result<std::vector<engine::VersionedExtent>>> list_lost_extents(const Replica& replica,
                                                                     ExportClient& source, ByteRange range,
                                                                     wire::TrafficClass traffic_class) {
  flow::Window window(get_repair_share(traffic_class));
  std::vector<engine::VersionedExtent> lost_extents;
  while (range.length > 0) {
    if (replica.is_tombstone()) {
      co_return make_error(ErrorCode::kNotFound, "replica was removed during the transfer: log_id={}",
                           replica.get_log_id());
    }
    const uint64_t page_size =
        std::clamp(window.get_size(), flow::kMinTransferSize, wire::kMaxRecordPayloadSize);
    flow::Window::Permit transfer = co_await window.acquire(page_size);
    CO_ASSIGN_OR_RETURN(ExportPage page, co_await source.read_page(
                                             {.range = range, .max_data_size = page_size}, traffic_class));
    transfer.complete();
    for (engine::VersionedExtent& extent : page.data.extents) {
      extent.range = intersect_ranges(extent.range, range);
      if (extent.kind == ExtentKind::kLost && extent.range.length > 0) {
        lost_extents.push_back(extent);
      }
    }
    range = make_range(page.next_offset, range.end());
  }
  co_return std::move(lost_extents);
}

}  // namespace

Task<Result<>> preserve_intact_copies(ShardContext& context, const Replica& replica, ExportClient& source,
                                      wire::TrafficClass traffic_class) {
  CO_ASSIGN_OR_RETURN(const auto lost_extents,
                      co_await list_lost_extents(replica, source, kWholeDisk, traffic_class));
  std::vector<engine::VersionedExtent> remaining_extents;
  for (const engine::VersionedExtent& lost : lost_extents) {
    if (lost.sequence <= replica.get_log().get_last_position().sequence) {
      CO_RETURN_IF_ERROR(co_await request_sector_recovery(context, replica, source.get_source(), lost.range));
      CO_ASSIGN_OR_RETURN(const auto extents,
                          co_await list_lost_extents(replica, source, lost.range, traffic_class));
      remaining_extents.insert(remaining_extents.end(), extents.begin(), extents.end());
    }
  }
  CO_ASSIGN_OR_RETURN(const auto path, co_await save_intact_copies(context, replica.get_log_id(),
                                                                   std::move(remaining_extents)));
  if (path) {
    log_error("saved sectors of which the source has no intact copy: log_id={} path={}", replica.get_log_id(),
              *path);
  }
  co_return {};
}

}  // namespace handoff::storage
