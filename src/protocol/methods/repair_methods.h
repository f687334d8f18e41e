#pragma once

// Method IDs are part of the wire format.

#include <algorithm>
#include <vector>

#include "base/rpc/method.h"
#include "protocol/repair.pb.h"

namespace handoff::wire {

inline constexpr rpc::Method<CompareReplicasRequest, CompareReplicasResponse> kCompareReplicas{
    114, "CompareReplicas", {Role::kController, Role::kStorage}};
inline constexpr rpc::Method<ResolvePartialCopyRequest, ResolvePartialCopyResponse> kResolvePartialCopy{
    120, "ResolvePartialCopy", {Role::kController}};
inline constexpr rpc::Method<TestWriteRequest, TestWriteResponse> kTestWrite{
    121, "TestWrite", {Role::kController}};
inline constexpr rpc::Method<SetLabelRequest, LogResponse> kSetLabel{122, "SetLabel", {Role::kController}};
inline constexpr rpc::Method<RecoverSectorsRequest, RecoverSectorsResponse> kRecoverSectors{
    123, "RecoverSectors", {Role::kController, Role::kStorage}};

// Adds `finding` to the one of the same kind and server, if there is one.
inline void add_finding(std::vector<ComparisonFinding>& findings, const ComparisonFinding& finding) {
  const auto existing = std::ranges::find_if(findings, [&](const ComparisonFinding& other) {
    return other.kind() == finding.kind() && other.server_name() == finding.server_name();
  });
  if (existing == findings.end()) {
    findings.push_back(finding);
  } else {
    const bool is_adjacent = existing->scattered_byte_count() == 0 &&
                             existing->first_offset() + existing->byte_count() == finding.first_offset();
    existing->set_scattered_byte_count(existing->scattered_byte_count() +
                                       (is_adjacent ? finding.scattered_byte_count() : finding.byte_count()));
    existing->set_byte_count(existing->byte_count() + finding.byte_count());
  }
}

}  // namespace handoff::wire
