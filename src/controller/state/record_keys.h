#pragma once

// The key of each record is /handoff/<kind>/<ID>. Every name has passed validate_name.

#include <fmt/core.h>

#include "api/rollout.pb.h"
#include "base/common/identifiers.h"
#include "controller/state/records.pb.h"

namespace handoff::controller {

template <typename Record>
inline constexpr std::nullptr_t kRecordKind = nullptr;
template <>
inline constexpr std::string_view kRecordKind<stored::Cluster> = "cluster";
template <>
inline constexpr std::string_view kRecordKind<stored::Host> = "hosts";
template <>
inline constexpr std::string_view kRecordKind<stored::StorageServer> = "servers";
template <>
inline constexpr std::string_view kRecordKind<stored::Log> = "logs";
template <>
inline constexpr std::string_view kRecordKind<stored::Image> = "images";
template <>
inline constexpr std::string_view kRecordKind<stored::Layer> = "layers";
template <>
inline constexpr std::string_view kRecordKind<stored::Snapshot> = "snapshots";
template <>
inline constexpr std::string_view kRecordKind<stored::Disk> = "disks";
template <>
inline constexpr std::string_view kRecordKind<stored::Group> = "groups";
template <>
inline constexpr std::string_view kRecordKind<v1::Migration> = "migrations";
template <>
inline constexpr std::string_view kRecordKind<v1::Drain> = "drains";
template <>
inline constexpr std::string_view kRecordKind<stored::DrainHost> = "drain-hosts";
template <>
inline constexpr std::string_view kRecordKind<v1::Rollout> = "rollouts";
template <>
inline constexpr std::string_view kRecordKind<stored::RolloutHost> = "rollout-hosts";
template <>
inline constexpr std::string_view kRecordKind<stored::Command> = "commands";
template <>
inline constexpr std::string_view kRecordKind<v1::AuditEvent> = "audit";
template <>
inline constexpr std::string_view kRecordKind<stored::LoadChunk> = "load";
template <>
inline constexpr std::string_view kRecordKind<stored::RecentVmEvents> = "vm-events";
template <>
inline constexpr std::string_view kRecordKind<stored::VmEventChunk> = "vm-event-chunks";

// No decision depends on these records.
template <typename Record>
concept HistoryRecord =
    std::same_as<Record, v1::AuditEvent> || std::same_as<Record, stored::LoadChunk> ||
    std::same_as<Record, stored::RecentVmEvents> || std::same_as<Record, stored::VmEventChunk>;

inline constexpr uint64_t kVmEventChunkCount = 32;

// The VM's group, and the index in its ring of chunks.
using VmEventChunkId = std::pair<GroupId, uint64_t>;

inline VmEventChunkId make_chunk_id(GroupId group_id, uint64_t sequence) {
  return {group_id, sequence % kVmEventChunkCount};
}

inline std::string format_record_id(const stored::Cluster& /*record*/) { return "state"; }
inline std::string format_record_id(const stored::StorageServer& record) {
  return std::to_string(record.status().server().server_id());
}
inline std::string format_record_id(const stored::DrainHost& record) {
  return fmt::format("{}/{}", record.drain_id(), record.status().name());
}
inline std::string format_record_id(const stored::RolloutHost& record) {
  return fmt::format("{}/{:010}/{:020}", record.rollout(), record.index(), record.revision());
}
inline std::string format_record_id(const stored::Command& record) {
  return std::to_string(record.status().id());
}
inline std::string format_record_id(const stored::VmEventChunk& record) {
  const auto [group_id, index] = make_chunk_id(GroupId(record.group_id()), record.sequence());
  return fmt::format("{}/{}", group_id, index);
}
template <typename Record>
std::string format_record_id(const Record& record) {
  if constexpr (requires { record.id(); }) {
    return std::to_string(record.id());
  } else {
    return record.name();
  }
}

template <typename Record>
std::string format_key_prefix() {
  return fmt::format("/handoff/{}/", kRecordKind<Record>);
}

template <typename Record>
std::string format_key(const Record& record) {
  return format_key_prefix<Record>() + format_record_id(record);
}

}  // namespace handoff::controller
