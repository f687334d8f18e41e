#pragma once

// The objects of the inventory. Each has its stored `record`; the other members are derived or volatile.

#include <map>
#include <memory>
#include <set>

#include "api/node.pb.h"
#include "api/rollout.pb.h"
#include "base/io/sync.h"
#include "controller/state/address_check.h"
#include "controller/state/counter_rate.h"
#include "controller/state/host_health.h"
#include "controller/state/migration_limit.h"
#include "controller/state/records.pb.h"
#include "controller/state/report_history.h"
#include "controller/state/stored_entity.h"
#include "protocol/drain.pb.h"
#include "protocol/position.h"

namespace handoff::controller {

// What a group needs from a host.
struct ResourceRequest {
  int64_t vm_count = 0;
  int64_t disk_count = 0;
  int64_t memory_bytes = 0;
  std::vector<VolumeId> image_ids;
  // Of a QEMU VM.
  std::optional<wire::QemuMachine> machine;
  std::vector<wire::BridgeRequirement> bridges;
  // The VM does not run yet, so an attempt on a host whose last report lacks its bridges interrupts nothing.
  bool is_boot = false;
  // The source of a migration sends RAM in a stream that hosts of version 0.2.0 cannot receive.
  bool needs_memory_stream = false;
  // A disk has layers, which hosts of version 0.2.0 would ignore.
  bool has_layers = false;
  std::string vm_name;
  std::vector<std::string> anti_affinity_groups;
  // If not empty, the hosts of this zone are preferred.
  std::string zone;
};

struct VmCondition {
  wire::VmCondition condition;
  std::string reason;
};

struct HostLoad {
  int64_t vm_count = 0;
  int64_t disk_count = 0;
  int64_t memory_bytes = 0;
  // The key is the volume ID of a base image.
  std::map<VolumeId, int64_t> clone_counts;
  // The name of an anti-affinity group, and of a VM in it.
  std::set<std::pair<std::string, std::string>> anti_affinity_members;

  // A `sign` of -1 removes the demand.
  void add_demand(const ResourceRequest& demand, int sign = 1);
};

// The answer to a report of which every group was confirmed. Its host and those groups share it.
struct GroupConfirmation {
  std::vector<uint64_t> group_ids;
  // No record of those groups has been edited or erased since.
  bool is_current = true;
};

struct Host : StoredEntity<stored::Host> {
  v1::NodeState state = v1::NODE_STATE_DOWN;
  // The host has stopped reporting. A new leader starts with the state DOWN, but without this flag.
  bool is_timed_out = false;
  Condition timed_out;
  ReportHistory reports;
  // The last report that was accepted in this term, with the stable fields of the one of base_sequence.
  std::shared_ptr<wire::HostStatus> last_status;
  uint64_t base_sequence = 0;
  TimePoint last_status_time = TimePoint::min();
  // For last_status, or null.
  std::shared_ptr<GroupConfirmation> confirmation;
  HostHealth health;
  // As of the last report. It has a cause if and only if that report made the state UNHEALTHY.
  HostHealth::Diagnosis diagnosis;
  // GroupStatus.io_stall_reason of the stalled groups in the last report, by group ID.
  std::map<GroupId, std::string> stall_reasons;
  // Likewise, of the VMs whose condition is not normal.
  std::map<GroupId, VmCondition> vm_conditions;
  // Likewise, the epochs of the VMs whose guest has ended while the host still has the disks.
  std::map<GroupId, Epoch> ended_guest_epochs;
  // Likewise, the VMs that the host has released as a migration's source, and whose guest it may resume.
  std::set<GroupId> released_group_ids;
  // Likewise, the VMs that the host owns and whose guest has not ended.
  std::set<GroupId> running_group_ids;
  // The groups that were on the host when its process last changed, and that the new one has not served yet.
  std::set<GroupId> unconfirmed_group_ids;
  // As in the last report.
  std::vector<std::string> unmanaged_domains;
  wire::HostStatusId known_status;
  // Its time_ns, and when the commands that name that time have certainly expired.
  std::optional<int64_t> known_status_time_ns;
  TimePoint command_expiry_time;
  // See HostReportResponse.
  int64_t min_status_time_ns = 0;
  wire::CacheStats cache;
  CounterRate writeback;
  CounterRate storage_reads;
  ReportedCounter base_reads;
  // HostStatus.link_bytes_per_second. A reporting host lacks it only if its version is 0.2.0.
  std::optional<uint64_t> link_bytes_per_second;
  int64_t certificate_expiry_time_ns = 0;
  std::string software_version;
  std::string boot_id;
  // Absent until the host has reported to this leader.
  std::optional<wire::Platform> platform;
  // The groups that the host has or is about to receive, and the sum of their demands.
  std::set<GroupId> group_ids;
  HostLoad load;
  // Of the last report that agreed with the records, unless one of those groups has changed since.
  std::optional<size_t> matching_report_hash;
  MigrationCount incoming_migrations;
  MigrationCount outgoing_migrations;
  // The host recently failed to prepare a migration. It would otherwise keep the lowest load, and be
  // selected for every VM.
  TimePoint backoff_end_time = TimePoint::min();

  const std::string& get_name() const { return record.name(); }
  bool is_up() const { return state == v1::NODE_STATE_UP; }
  // Whether it executes commands, healthy or not.
  bool is_reporting() const { return is_up() || state == v1::NODE_STATE_UNHEALTHY; }
  // False for a host that has not reported to this leader.
  bool supports_layers() const { return link_bytes_per_second.has_value(); }
  // Returns why the state is not UP, or an empty string.
  std::string describe_state() const;
  void update_known_status(const wire::HostStatus& status);
};

// The key is the host's name.
using HostMap = EntityMap<std::string, std::shared_ptr<Host>>;
using HostNameSet = std::set<std::string>;

struct StorageServer : StoredEntity<stored::StorageServer> {
  v1::NodeState state = v1::NODE_STATE_DOWN;
  // Only those that arrive while its address is reachable, so an unreachable server is down.
  ReportHistory reports;
  AddressCheck address_check;
  CounterRate device_writes;
  // Its index in Inventory::replica_table, once it has been a member of a log.
  std::optional<uint32_t> table_index;
  // Its replicas must move to other servers.
  bool needs_replacement = false;
  // No unconfirmed replica waits for it.
  bool is_lost = false;
  // The logs that are not deleted and whose membership lists the server.
  std::set<LogId> log_ids;
  // How many of them hold the data of a volume, by shard index.
  std::map<uint64_t, size_t> data_log_counts;
  // Replicas that are being moved to the server.
  size_t learner_count = 0;
  uint64_t learner_bytes = 0;

  const wire::StorageServer& get_descriptor() const { return record.status().server(); }
  ServerId get_id() const { return ServerId(get_descriptor().server_id()); }
  const std::string& get_name() const { return get_descriptor().name(); }
  uint64_t get_shard_index(LogId log_id) const {
    return log_id % std::max(get_descriptor().shard_count(), 1U);
  }
  uint64_t get_live_bytes() const {
    return record.status().has_live_bytes() ? record.status().live_bytes() : record.status().used_bytes();
  }
  bool is_retired() const { return record.is_superseded() || record.status().is_quarantined(); }
  bool is_up() const { return state == v1::NODE_STATE_UP; }
};

struct Log : StoredEntity<stored::Log> {
  // The members whose replica is missing or behind. ReplicaTable::update_row must follow a change.
  std::vector<ServerId> lagging_server_ids;
  // Those of lagging_server_ids that are not known to lack their vote or a committed record.
  std::vector<ServerId> available_server_ids;
  // The servers whose log_ids contain this log.
  std::vector<ServerId> indexed_server_ids;
  // Its row in Inventory::replica_table, unless it is deleted.
  std::optional<uint32_t> row_index;
  // As a member last listed it.
  std::optional<uint64_t> live_bytes;
  // As a learner last listed it, under that membership number.
  uint64_t copied_bytes = 0;
  uint64_t copied_membership_number = 0;
  // The highest committed position that a scan of this controller has found.
  wire::Position seen_position;

  LogId get_id() const { return LogId(record.id()); }
};

// See stored::Layer.id.
using LayerId = VolumeId;

// What lies directly below a disk or a layer. At most one member is set.
struct ChainParent {
  LayerId layer_id;
  std::string image_name;

  friend bool operator==(const ChainParent&, const ChainParent&) = default;
};

ChainParent get_chain_parent(const auto& record) {
  return {LayerId(record.parent_layer_id()), record.base_image()};
}

void set_chain_parent(auto& record, const ChainParent& parent) {
  record.set_parent_layer_id(parent.layer_id);
  record.set_base_image(parent.image_name);
}

struct Layer : StoredEntity<stored::Layer> {
  ChainParent indexed_parent;
  ChainParent indexed_replaced_parent;
  // See pin_chain: of every layer of a pinned chain, and of its first one.
  mutable std::weak_ptr<void> chain_pin;
  mutable std::weak_ptr<void> snapshot_pin;

  LayerId get_id() const { return LayerId(record.id()); }
  bool is_sealed() const { return !record.volume().sealed_positions().empty(); }
  bool is_pinned() const { return !chain_pin.expired(); }
};

// The records that name a layer.
struct LayerReferences {
  std::string snapshot_name;
  std::set<std::string> disk_names;
  std::set<LayerId> child_ids;
  // The layers whose stored::ReplacedChain names it.
  std::set<LayerId> replacement_ids;

  size_t count_children() const { return disk_names.size() + child_ids.size() + replacement_ids.size(); }
  bool is_empty() const { return snapshot_name.empty() && count_children() == 0; }
};

using Snapshot = StoredEntity<stored::Snapshot>;

struct Image : StoredEntity<stored::Image> {
  // The disks and the layers that name it.
  std::set<std::string> clone_names;
  std::set<LayerId> layer_ids;

  bool is_complete() const { return !record.volume().sealed_positions().empty(); }
  bool is_referenced() const { return !clone_names.empty() || !layer_ids.empty(); }
};

struct Disk : StoredEntity<stored::Disk> {
  GroupId group_id;
  // Its part of Inventory::provisioned_bytes.
  uint64_t counted_size = 0;
  ChainParent indexed_parent;
};

struct Group : StoredEntity<stored::Group> {
  // Held by the operation that commands hosts about the group. A migration does not hold it.
  Semaphore mutex{1};
  bool is_erased = false;
  // The migration without an outcome. While there is one, only its task changes the owner.
  std::shared_ptr<const v1::Migration> migration;
  // Hosts whose reports disagree with the record.
  std::set<std::string> conflicting_hosts;
  // Includes every host whose released_group_ids contain the group.
  std::set<std::string> releasing_hosts;
  // The host for which TakeoverGate::check_host_waits failed in the last takeover, or empty.
  std::string awaited_host;
  // Why the VM does not run, and how often it has recently failed to start or crashed on each host.
  std::string reason;
  std::map<std::string, int> failure_counts;
  // The last boot in this term.
  std::string boot_host;
  TimePoint boot_time = TimePoint::min();
  // The length of the current series of crashes, and the end of its backoff.
  int crash_count = 0;
  TimePoint restart_time = TimePoint::min();
  // The hosts whose group_ids and load include this group.
  std::set<std::string> hosts;
  ResourceRequest demand;
  // As its host last reported it.
  wire::GroupLoad load;
  // Null unless it is current.
  std::shared_ptr<GroupConfirmation> confirmation;

  GroupId get_id() const { return GroupId(record.id()); }
  // Inventory calls it for every write access to the record.
  void revoke_confirmation() {
    if (confirmation) {
      std::exchange(confirmation, nullptr)->is_current = false;
    }
  }
  bool is_locked() const { return mutex.get_available_count() == 0; }
  bool is_busy() const { return is_locked() || migration; }
  // "vm" or "disk", and the name of the VM or of the standalone disk.
  std::string get_kind() const { return record.has_vm() ? "vm" : "disk"; }
  const std::string& get_name() const { return record.has_vm() ? record.vm().name() : record.disks(0); }
};

using DrainHost = StoredEntity<stored::DrainHost>;

// The record lacks the fields that are derived from `hosts`.
struct Drain : StoredEntity<v1::Drain> {
  EntityMap<std::string, DrainHost> hosts;

  DrainId get_id() const { return DrainId(record.id()); }
  // A drain that is cancelled or timed out is active until its migrations have ended.
  bool is_active() const { return record.end_time_ns() == 0; }
};

// record.lease_remaining_ns is the value at the last write.
struct Rollout : StoredEntity<v1::Rollout> {
  TimePoint lease_expiry_time;
  // The revision of the stored::RolloutHost of each of record.hosts. Empty while the catalog has the record
  // of version 0.2, which contains its hosts.
  std::vector<uint64_t> host_revisions{};

  // Whether a `handoff rollout` process holds the lease.
  bool has_runner() const;
};

using Command = StoredEntity<stored::Command>;

// Returns member_ids and next_member_ids without duplicates.
std::vector<ServerId> list_member_ids(const stored::Log& log);

inline bool is_pending(const v1::Migration& migration) {
  return migration.status().outcome() == wire::MIGRATION_OUTCOME_PENDING;
}

template <typename Range, typename Value>
bool contains_value(const Range& range, const Value& value) {
  return std::find(range.begin(), range.end(), value) != range.end();
}

// Whether the server is up, and its shard for log_id is not offline.
bool is_shard_online(const StorageServer& server, LogId log_id);

// As of the last report of `host`.
bool has_guest_ended(const Host& host, const Group& group);

}  // namespace handoff::controller
