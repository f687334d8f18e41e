#include "storage/catch_up/export_client.h"

#include "storage/messages/peer_methods.h"
#include "storage/messages/record_codec.h"

namespace handoff::storage {
namespace {

// Well below the idle timeout of ExportService.
constexpr Duration kRenewalInterval = 5s;

}  // namespace

Task<Result<>> ExportClient::begin_export() {
  wire::BeginExportRequest request;
  request.set_log_id(log_id_);
  CO_ASSIGN_OR_RETURN(
      auto reply, co_await context_.call_peer(source_, log_id_, wire::kBeginExport, request, timeout_class_));
  snapshot_ = std::move(reply.message);
  co_return {};
}

Task<> ExportClient::renew_export_periodically() {
  while (true) {
    co_await sleep_for(kRenewalInterval);
    // No version follows this sequence, so the peer reads nothing.
    std::ignore = co_await read_page({.after_sequence = Sequence(UINT64_MAX)}, wire::TRAFFIC_CLASS_GUEST);
  }
}

Task<> ExportClient::end_export() {
  wire::EndExportRequest request;
  request.set_export_id(snapshot_.export_id());
  // If the call fails, the export expires.
  return [](auto call) -> Task<> {
    std::ignore = co_await call;
  }(context_.call_peer(source_, log_id_, wire::kEndExport, request, wire::TRAFFIC_CLASS_GUEST));
}

AppliedHistory ExportClient::get_history() const {
  return {wire::decode_position(snapshot_.committed()), wire::decode_positions(snapshot_.epoch_ends())};
}

Task<Result<ExportPage>> ExportClient::read_page(engine::PageQuery query, wire::TrafficClass traffic_class,
                                                 VersionScope scope) {
  wire::ReadExportPageRequest request;
  request.set_export_id(snapshot_.export_id());
  request.set_after_sequence(query.after_sequence);
  request.set_offset(query.range.offset);
  request.set_length(query.range.length);
  request.set_traffic_class(traffic_class);
  request.set_includes_unapplied_versions(scope == VersionScope::kAll);
  request.set_omits_data(query.max_data_size == 0);
  request.set_max_data_size(request.omits_data() ? context_.engine.get_batch_target_size()
                                                 : query.max_data_size);
  CO_ASSIGN_OR_RETURN(const auto reply,
                      co_await context_.call_peer(source_, log_id_, wire::kReadExportPage, request,
                                                  std::max(traffic_class, timeout_class_)));
  if (reply.message.next_offset() <= request.offset()) {
    co_return make_error(ErrorCode::kProtocolError, "export made no progress: offset={} next_offset={}",
                         request.offset(), reply.message.next_offset());
  }
  ExportPage page{{.next_offset = std::min(reply.message.next_offset(), query.range.end())},
                  wire::decode_position(reply.message.committed())};
  if (request.omits_data() && reply.payload.empty()) {
    CO_ASSIGN_OR_RETURN(page.data.extents, decode_page_extents(reply.message));
  } else {
    CO_ASSIGN_OR_RETURN(page.data, decode_page(reply));
  }
  co_return page;
}

Task<Result<std::vector<engine::Record>>> ExportClient::read_tail() {
  std::vector<engine::Record> tail;
  wire::Position previous = wire::decode_position(snapshot_.committed());
  const wire::Position last = wire::decode_position(snapshot_.last());
  while (previous != last) {
    wire::ReadExportTailRequest request;
    request.set_export_id(snapshot_.export_id());
    request.set_first_sequence(previous.sequence + 1);
    CO_ASSIGN_OR_RETURN(const auto reply, co_await context_.call_peer(source_, log_id_, wire::kReadExportTail,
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

}  // namespace handoff::storage
