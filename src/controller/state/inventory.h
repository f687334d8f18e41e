#pragma once

#include "controller/metadata/metadata_writer.h"
#include "controller/state/host_placement.h"
#include "controller/state/mac_address_index.h"
#include "controller/state/record_keys.h"
#include "controller/state/replica_table.h"

namespace handoff::controller {

inline constexpr uint32_t kFormatVersion = 2;
// The records of version 1 are the same, but only etcd has them.
inline constexpr uint32_t kMinFormatVersion = 1;

// The leader's copy of the catalog's records, with indexes. Records are read-only outside this class: each
// method that adds, edits or erases one also updates the indexes and queues the write. Code awaits sync()
// before it tells another process about a change. An object may be erased during any suspension, unless a
// group's lock protects it.
class Inventory {
  StoredEntity<stored::Cluster> cluster_;
  // Precedes host_selector, whose constructor adds to it.
  std::vector<std::weak_ptr<HostNameSet>> host_watches_;

 public:
  explicit Inventory(MetadataWriter& writer) : host_selector(hosts, watch_hosts()), writer_(writer) {}

  // One for each kind of record.
  static std::vector<std::string> list_key_prefixes();
  // Erases each unusable HistoryRecord, and fails at any other unusable record. `records` must not change
  // until it returns.
  Task<Result<>> load_records(const RecordMap& records);
  // The steps of load_records, for a standby. The first loads the kinds whose count grows with the fleet. The
  // second makes those equal to `records`, which differ only at changed_keys. It fails for a change that it
  // cannot apply, and the inventory is unusable then. The third loads the other kinds, without suspending.
  Task<Result<>> preload_records(const RecordMap& records);
  Task<Result<>> update_preloaded_records(const RecordMap& records, std::set<std::string> changed_keys);
  Task<Result<>> finish_loading(const RecordMap& records);

  // MetadataWriter describes these. Precondition of the first two: no RecordEditor exists.
  Task<> sync();
  Task<bool> try_sync(uint64_t batch_count);
  uint64_t get_batch_count() const { return writer_.get_batch_count(); }
  size_t get_queued_batch_count() const { return writer_.get_queued_batch_count(); }
  const Result<>& check_writable() const { return writer_.check_writable(); }
  // Commits a transaction, which proves that no other controller had taken over before this call.
  Task<> confirm_leadership() {
    save_record(cluster);
    return sync();
  }
  auto begin_batch() { return writer_.begin_batch(); }

  // These fail with kNotFound. find_image ignores an image whose import is incomplete.
  Result<std::shared_ptr<Host>> find_host(const std::string& name) const;
  Result<StorageServer*> find_server(const std::string& name);
  Result<Image*> find_image(const std::string& name);
  Result<Disk*> find_disk(const std::string& name);
  Result<std::shared_ptr<Group>> find_group(GroupId id) const;
  Result<std::shared_ptr<Group>> find_disk_group(const std::string& disk_name);
  Result<std::shared_ptr<Group>> find_vm(const std::string& name) const;
  Result<std::shared_ptr<const v1::Migration>> find_migration(MigrationId id) const;
  Result<std::shared_ptr<Drain>> find_drain(DrainId id) const;
  Result<Rollout*> find_rollout(const std::string& name);

  // Sorted by name. A superseded ID is included, as "<name> <ID>", only while it still has replicas.
  std::map<std::string, const StorageServer*> list_visible_servers() const;

  // For example: inventory.edit_record(group)->set_should_run(true). An iterator of StorageServer::log_ids or
  // Host::group_ids stays valid unless the edit removes its element from that node.
  template <typename Entity>
  auto edit_record(Entity& entity) {
    return create_editor(entity.record_, [this, &entity] { save_entity(entity); });
  }
  RecordEditor<v1::Migration> edit_record(const v1::Migration& migration);
  RecordEditor<stored::Cluster> edit_cluster();
  // Writes nothing if the editor leaves the record as it was.
  RecordEditor<stored::Group> edit_if_changed(Group& group);
  // For progress counters, and for changes that a failover may discard. They are stored with the record's
  // next edit. Precondition: no index covers the changed fields.
  template <typename Record>
  static Record& edit_without_saving(StoredEntity<Record>& entity) {
    return entity.record_;
  }
  static stored::Group& edit_without_saving(Group& group) {
    group.revoke_confirmation();
    return group.record_;
  }
  v1::Migration& edit_without_saving(const v1::Migration& migration);
  void save_pending_changes(auto& entity) { save_entity(entity); }

  // Returns a set to which notify_host_changed adds its argument.
  std::shared_ptr<HostNameSet> watch_hosts();
  // Must follow each change of a host that placement or a drain depends on. An edit calls it.
  void notify_host_changed(const std::string& name);

  // Records the members that have never reported, as servers that are down. The catalog lacks them only
  // after a lossy recovery. Precondition: `membership` is valid, and the caller is not inside a batch.
  void add_absent_servers(const wire::Membership& membership);
  // Returns host_cluster_id if servers have lost their identity files, and otherwise 0. A new ID would lock
  // out the hosts. Precondition: no server has reported an ID.
  ClusterId get_lost_cluster_id() const;
  // Replaces the host's record with a tombstone.
  void delete_host(const std::string& name);
  void erase_log(LogId log_id);
  void erase_image(const std::string& name);
  // Precondition: no record names the layer.
  void erase_layer(LayerId layer_id);
  const LayerReferences& get_references(LayerId layer_id) const;
  // `observer`, which may be null, gets each layer that was edited or erased, that has lost a reference, or
  // whose child was edited. It must not edit a record.
  void set_layer_observer(std::function<void(LayerId)> observer) { layer_observer_ = std::move(observer); }
  // Precondition: its layers exist, and belong to no other snapshot.
  void add_snapshot(stored::Snapshot record);
  void erase_snapshot(const std::string& name);
  // Precondition: the base image or the parent layer exists.
  void add_disk(stored::Disk record);
  void erase_disk(const std::string& name);
  // Precondition: the disks exist, and belong to no other group.
  std::shared_ptr<Group> add_group(stored::Group record);
  // `observer`, which may be null, is called after each edit of a group.
  void set_group_observer(std::function<void(const Group&)> observer) {
    group_observer_ = std::move(observer);
  }
  // Returns the groups that were added or erased since the last call.
  std::set<GroupId> take_added_and_erased_group_ids() {
    return std::exchange(added_and_erased_group_ids_, {});
  }
  // Copies status.group_loads to Group::load.
  void record_group_loads(const wire::HostStatus& status);
  void erase_group(Group& group);
  // Sets group.migration, which clear_migration resets.
  void add_migration(Group& group, v1::Migration record);
  void clear_migration(Group& group);
  void erase_migration(MigrationId migration_id);
  void erase_drain(DrainId drain_id);
  // Creates or replaces the rollout atomically, and writes only the hosts that have changed. Preconditions:
  // next.revision is higher, an existing rollout has as many hosts, and the caller is not inside a batch.
  void store_rollout(v1::Rollout next);
  void erase_rollout(const std::string& name);
  void erase_command(uint64_t command_id);
  template <HistoryRecord Record, typename Key>
  void erase_history_record(EntityMap<Key, StoredEntity<Record>>& entities, Key key) {
    erase_record(entities.extract(key).mapped().record);
  }
  void erase_oldest_record(auto& entities) { erase_history_record(entities, entities.begin()->first); }

  const stored::Cluster& cluster = cluster_.record;
  // The last cluster ID that a host has reported in this term, or 0.
  ClusterId host_cluster_id;
  // Until then, a host's last report shows that it belongs to a cluster with a catalog. No ID is generated.
  TimePoint host_catalog_expiry_time = TimePoint::min();
  HostMap hosts;
  // A host with one of these names is cordoned when it reports again.
  HostNameSet deleted_host_names;
  EntityMap<ServerId, StorageServer> servers;
  EntityMap<LogId, Log> logs;
  EntityMap<std::string, Image> images;
  EntityMap<LayerId, Layer> layers;
  EntityMap<std::string, Snapshot> snapshots;
  EntityMap<std::string, Disk> disks;
  EntityMap<GroupId, std::shared_ptr<Group>> groups;
  EntityMap<std::string, std::shared_ptr<Group>> vms;
  EntityMap<MigrationId, std::shared_ptr<const v1::Migration>> migrations;
  EntityMap<DrainId, std::shared_ptr<Drain>> drains;
  EntityMap<std::string, Rollout> rollouts;
  EntityMap<uint64_t, Command> commands;
  EntityMap<uint64_t, StoredEntity<v1::AuditEvent>> audit_events;
  EntityMap<uint64_t, StoredEntity<stored::LoadChunk>> load_chunks;
  // VmEventStore changes these two.
  EntityMap<GroupId, StoredEntity<stored::RecentVmEvents>> recent_vm_events;
  EntityMap<VmEventChunkId, StoredEntity<stored::VmEventChunk>> vm_event_chunks;

  // cluster.cluster_id is not yet durable, so no node may adopt it.
  bool has_unsynced_cluster_id = false;

  // The sum of the sizes of all disks.
  uint64_t provisioned_bytes = 0;
  // The groups with needs_confirmation.
  std::set<GroupId> unconfirmed_group_ids;
  // The VMs that should run, and have no owner, are being opened, or had crashed repeatedly at their last
  // edit.
  std::set<GroupId> unsettled_vm_ids;
  // The VMs with is_marked_for_start.
  std::set<GroupId> marked_vm_ids;
  // The names of the running VMs that the first build of version 0.1 has booted.
  std::set<std::string> outdated_guest_names;
  ReplicaTable replica_table{servers};
  MacAddressIndex mac_addresses;
  // Has the default policy.
  HostSelector host_selector;
  // Notified by notify_host_changed.
  Condition placement_changed;

 private:
  template <typename Record>
  RecordEditor<Record> create_editor(Record& record, std::function<void()> save) {
    ++editor_count_;
    return {record, [this, save = std::move(save)] {
              --editor_count_;
              save();
            }};
  }
  void check_no_editor_exists() const;
  void save_record(const auto& record) { writer_.write({format_key(record), record.SerializeAsString()}); }
  void erase_record(const auto& record) { writer_.write({format_key(record), std::nullopt}); }
  // For the entities that no index covers.
  void save_entity(const auto& entity) { save_record(entity.record); }
  void save_entity(Rollout& rollout) = delete;
  void save_entity(Host& host);
  void save_entity(Log& log);
  void save_entity(Layer& layer);
  void save_entity(Disk& disk);
  void save_entity(Group& group);

  template <typename Record>
  Result<> load_record(const std::string& key, const std::string& value);
  Task<Result<>> load_kinds(const RecordMap& records, bool are_preloaded);
  // Each kind refers only to the kinds before it.
  struct Kind;
  static std::vector<Kind> list_kinds();
  Result<> insert_record(stored::Cluster record);
  Result<> insert_record(stored::Host record);
  Result<> insert_record(stored::StorageServer record);
  Result<> insert_record(stored::Log record);
  Result<> insert_record(stored::Image record);
  Result<> insert_record(stored::Layer record);
  Result<> insert_record(stored::Snapshot record);
  Result<> insert_record(stored::Disk record);
  Result<> insert_record(stored::Group record);
  Result<> insert_record(v1::Migration record);
  Result<> insert_record(v1::Drain record);
  Result<> insert_record(stored::DrainHost record);
  Result<> insert_record(v1::Rollout record);
  Result<> insert_record(stored::RolloutHost record);
  Result<> insert_record(stored::Command record);
  Result<> insert_record(v1::AuditEvent record);
  Result<> insert_record(stored::LoadChunk record);
  Result<> insert_record(stored::RecentVmEvents record);
  Result<> insert_record(stored::VmEventChunk record);
  Result<> check_logs_exist(const stored::Volume& volume) const;
  Result<> check_chains() const;
  // Prepares for the insertion of the record's next value, or for its absence. `id` is the end of its key.
  template <typename Record>
  Result<> unload_record(const std::string& id, bool has_next_value);

  // Sets Group::demand, and the group of each disk.
  Result<> index_resources(Group& group);
  void index_log(Log& log);
  void set_log_servers(Log& log, std::vector<ServerId> server_ids);
  void index_disk(Disk& disk);
  void edit_references(LayerId layer_id, const std::function<void(LayerReferences&)>& edit);
  void notify_layer_changed(LayerId layer_id);
  void set_disk_parent(Disk& disk, ChainParent parent);
  void set_layer_parents(Layer& layer, ChainParent parent, ChainParent replaced_parent);
  // These undo insert_record, and queue no write.
  void remove_layer(LayerId layer_id);
  void remove_snapshot(const std::string& name);
  void remove_log(LogId log_id);
  void remove_disk(const std::string& name);
  void remove_group(Group& group);
  void index_group(Group& group);
  void set_group_hosts(Group& group, std::set<std::string> host_names);
  // A `sign` of -1 removes the group's demand from its hosts.
  void add_host_loads(const Group& group, int sign);

  MetadataWriter& writer_;
  int editor_count_ = 0;
  std::function<void(const Group&)> group_observer_;
  std::set<GroupId> added_and_erased_group_ids_;
  // Independent of `layers`, because a layer may be loaded before its parent.
  std::map<LayerId, LayerReferences> layer_references_;
  std::function<void(LayerId)> layer_observer_;
};

}  // namespace handoff::controller
