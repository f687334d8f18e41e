#pragma once

// The methods that storage servers call on each other. Method IDs are part of the wire format.

#include "base/rpc/method.h"
#include "storage/messages/peer.pb.h"

namespace handoff::wire {

inline constexpr rpc::Method<BeginExportRequest, BeginExportResponse> kBeginExport{
    150, "BeginExport", {Role::kStorage}};
inline constexpr rpc::Method<ReadExportPageRequest, ExtentPage> kReadExportPage{
    151, "ReadExportPage", {Role::kStorage}, rpc::TimeoutKind::kIdle};
inline constexpr rpc::Method<ReadExportTailRequest, ReadTailResponse> kReadExportTail{
    152, "ReadExportTail", {Role::kStorage}, rpc::TimeoutKind::kIdle};
inline constexpr rpc::Method<EndExportRequest, EndExportResponse> kEndExport{
    153, "EndExport", {Role::kStorage}};
// 154 is retired.
inline constexpr rpc::Method<ReadPageRequest, ExtentPage> kReadPage{
    160, "ReadPage", {Role::kStorage}, rpc::TimeoutKind::kIdle};
inline constexpr rpc::Method<RecordCountersRequest, RecordCountersResponse> kRecordCounters{
    155, "RecordCounters", {Role::kStorage}};
inline constexpr rpc::Method<StagePayloadRequest, StagePayloadResponse> kStagePayload{
    156, "StagePayload", {Role::kStorage}};

}  // namespace handoff::wire
