#include "protocol/membership.h"

#include <set>

#include "base/common/names.h"
#include "protocol/disk_limits.h"
#include "protocol/extents.h"
#include "protocol/layers.h"
#include "protocol/limits.h"

namespace handoff::wire {
namespace {

constexpr int kMaxMemberCount = 7;

Result<> validate_servers(const google::protobuf::RepeatedPtrField<StorageServer>& servers) {
  std::set<ServerId> server_ids;
  for (const StorageServer& server : servers) {
    RETURN_IF_ERROR(validate_server(server));
    if (!server_ids.insert(ServerId(server.server_id())).second || servers.size() > kMaxMemberCount) {
      return make_error(ErrorCode::kInvalidArgument,
                        "a membership needs at most {} distinct servers: server_id={:x} count={}",
                        kMaxMemberCount, server.server_id(), servers.size());
    }
  }
  return {};
}

Result<> validate_volume(const VolumeLayout& volume, int max_log_count) {
  RETURN_IF_ERROR(validate_range({0, volume.size()}));
  if (volume.segment_size() == 0 || volume.segment_size() % kSegmentAlignment != 0 || volume.logs().empty() ||
      volume.logs_size() > max_log_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid volume layout: volume_id={} segment_size={} log_count={}", volume.volume_id(),
                      volume.segment_size(), volume.logs_size());
  }
  for (const LogLayout& log : volume.logs()) {
    RETURN_IF_ERROR(validate_membership(log.membership()));
  }
  return {};
}

Result<> validate_layers(const DiskLayout& disk) {
  if (disk.layers_size() > kMaxLayerCount) {
    return make_error(ErrorCode::kInvalidArgument, "disk {} has more than {} layers: layer_count={}",
                      quote_text(disk.name()), kMaxLayerCount, disk.layers_size());
  }
  std::set<uint64_t> volume_ids{disk.overlay().volume_id()};
  std::set<uint64_t> log_ids;
  for (const LogLayout& log : disk.overlay().logs()) {
    log_ids.insert(log.log_id());
  }
  const auto is_new_log = [&](const LogLayout& log) { return log_ids.insert(log.log_id()).second; };
  for (const VolumeLayout& layer : disk.layers()) {
    RETURN_IF_ERROR(validate_volume(layer, kMaxLogsPerDisk));
    if (!volume_ids.insert(layer.volume_id()).second || !std::ranges::all_of(layer.logs(), is_new_log)) {
      return make_error(ErrorCode::kInvalidArgument, "disk {} names a volume or a log twice: volume_id={}",
                        quote_text(disk.name()), layer.volume_id());
    }
    if (&layer != find_sealing_layer(disk) &&
        (layer.is_sealing() || layer.sealed_positions_size() != layer.logs_size())) {
      return make_error(ErrorCode::kInvalidArgument,
                        "a layer of disk {} is not sealed: volume_id={} position_count={} log_count={}",
                        quote_text(disk.name()), layer.volume_id(), layer.sealed_positions_size(),
                        layer.logs_size());
    }
  }
  return {};
}

}  // namespace

std::vector<StorageServer> list_servers(const Membership& membership) {
  std::vector<StorageServer> servers(membership.members().begin(), membership.members().end());
  for (const StorageServer& server : membership.next_members()) {
    if (std::ranges::find(servers, server.server_id(), &StorageServer::server_id) == servers.end()) {
      servers.push_back(server);
    }
  }
  return servers;
}

Endpoint get_log_endpoint(const StorageServer& server, LogId log_id) {
  return {server.address(), log_id % server.shard_count(), {Role::kStorage, server.name()}};
}

void assign_address_version(StorageServer& reported, const StorageServer& recorded, int64_t wall_time_ns) {
  const uint64_t version = recorded.address_version();
  const bool is_current =
      version != 0 && reported.address() == recorded.address() && reported.zone() == recorded.zone();
  reported.set_address_version(is_current ? version : std::max<int64_t>(version + 1, wall_time_ns));
}

uint64_t sum_address_versions(const Membership& membership) {
  uint64_t sum = 0;
  for (const StorageServer& server : membership.members()) {
    sum += server.address_version();
  }
  return sum;
}

Result<> validate_server(const StorageServer& server) {
  if (server.server_id() == 0 || server.shard_count() == 0 || server.address().empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid storage server: server_id={:x} shard_count={} address={:?}",
                      server.server_id(), server.shard_count(), server.address());
  }
  return {};
}

Result<> validate_membership(const Membership& membership) {
  if (membership.members().empty()) {
    return make_error(ErrorCode::kInvalidArgument, "membership has no members: number={}",
                      membership.number());
  }
  RETURN_IF_ERROR(validate_servers(membership.members()));
  return validate_servers(membership.next_members());
}

Result<> validate_layout(const GroupLayout& layout) {
  if ((layout.disks().empty() && !layout.has_hot_plug()) || layout.disks_size() > kMaxDisksPerGroup) {
    return make_error(ErrorCode::kInvalidArgument, "a group needs 1 to {} disks: group_id={} disk_count={}",
                      kMaxDisksPerGroup, layout.group_id(), layout.disks_size());
  }
  RETURN_IF_ERROR(validate_membership(layout.ownership_log().membership()));
  std::set<std::string> names;
  for (const DiskLayout& disk : layout.disks()) {
    if (layout.has_hot_plug() && !names.insert(disk.name().substr(0, kMaxNameLength)).second) {
      return make_error(ErrorCode::kInvalidArgument, "two disks of a group are named {}",
                        quote_text(disk.name()));
    }
    if (disk.has_limits()) {
      RETURN_IF_ERROR(validate_disk_limits(disk.limits().limits()));
    }
    RETURN_IF_ERROR(validate_volume(disk.overlay(), kMaxLogsPerDisk));
    RETURN_IF_ERROR(validate_layers(disk));
    if (disk.has_base()) {
      RETURN_IF_ERROR(validate_volume(disk.base(), kMaxLogsPerImage));
    }
  }
  return {};
}

}  // namespace handoff::wire
