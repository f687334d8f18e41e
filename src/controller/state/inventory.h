#pragma once

#include "controller/metadata/metadata_writer.h"
#include "controller/state/host_placement.h"
#include "controller/state/mac_address_index.h"
#include "controller/state/record_keys.h"

namespace handoff::controller {

inline constexpr uint32_t kFormatVersion = 2;
// The records of version 1 are the same, but only etcd has them.
inline constexpr uint32_t kMinFormatVersion = 1;

// The leader's copy of the catalog's records, with indexes. Code changes a record in place and then calls its
// save method, which updates the indexes and queues the write. It awaits sync() before it tells another
// process about the change. An object may be erased during any suspension, unless a group's lock protects it.
class Inventory {
  // Precedes host_selector, whose constructor adds to it.
  std::vector<std::weak_ptr<HostNameSet>> host_watches_;

 public:
  explicit Inventory(MetadataWriter& writer) : host_selector(hosts, watch_hosts()), writer_(writer) {}

  // One for each kind of record.
  static std::vector<std::string> list_key_prefixes();
  // `records` must not change until it returns.
  Task<Result<>> load_records(const RecordMap& records);

  // MetadataWriter describes these.
  Task<> sync() { return writer_.sync(); }
  Task<bool> try_sync(uint64_t batch_count) { return writer_.try_sync(batch_count); }
  uint64_t get_batch_count() const { return writer_.get_batch_count(); }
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
  Result<std::shared_ptr<Group>> find_group(uint64_t id) const;
  Result<std::shared_ptr<Group>> find_disk_group(const std::string& disk_name);
  Result<std::shared_ptr<Group>> find_vm(const std::string& name) const;
  Result<std::shared_ptr<v1::Migration>> find_migration(uint64_t id) const;
  Result<std::shared_ptr<Drain>> find_drain(uint64_t id) const;
  Result<Rollout*> find_rollout(const std::string& name);

  // Sorted by name. A superseded ID is included, as "<name> <ID>", only while it still has replicas.
  std::map<std::string, const StorageServer*> list_visible_servers() const;

  // For the records that no index covers.
  void save_record(const auto& record) { writer_.write({format_key(record), record.SerializeAsString()}); }
  void erase_record(const auto& record) { writer_.write({format_key(record), std::nullopt}); }

  // Returns a set to which notify_host_changed adds its argument.
  std::shared_ptr<HostNameSet> watch_hosts();
  // Must follow each change of a host that placement or a drain depends on. The save methods call it.
  void notify_host_changed(const std::string& name);

  // Records the members that have never reported, as servers that are down. The catalog lacks them only
  // after a lossy recovery. Precondition: `membership` is valid, and the caller is not inside a batch.
  void add_absent_servers(const wire::Membership& membership);
  // Returns host_cluster_id if servers have lost their identity files, and otherwise 0. A new ID would lock
  // out the hosts. Precondition: no server has reported an ID.
  uint64_t get_lost_cluster_id() const;
  void save_host(const Host& host);
  void save_log(Log& log);
  // Precondition: the base image exists.
  void add_disk(stored::Disk record);
  void erase_disk(const std::string& name);
  // Precondition: the disks exist, and belong to no other group.
  std::shared_ptr<Group> add_group(stored::Group record);
  void save_group(Group& group);
  void erase_group(Group& group);
  // Updates Group::hosts after a change of Group::migration.
  void index_group(Group& group);

  stored::Cluster cluster;
  // The last cluster ID that a host has reported in this term, or 0.
  uint64_t host_cluster_id = 0;
  // Until then, a host's last report shows that it belongs to a cluster with a catalog. No ID is generated.
  TimePoint host_catalog_expiry_time = TimePoint::min();
  HostMap hosts;
  // Such a host rejoins cordoned.
  HostNameSet deleted_host_names;
  std::map<uint64_t, StorageServer> servers;
  std::map<uint64_t, Log> logs;
  std::map<std::string, Image> images;
  std::map<std::string, Disk> disks;
  std::map<uint64_t, std::shared_ptr<Group>> groups;
  std::map<std::string, std::shared_ptr<Group>> vms;
  std::map<uint64_t, std::shared_ptr<v1::Migration>> migrations;
  std::map<uint64_t, std::shared_ptr<Drain>> drains;
  std::map<std::string, Rollout> rollouts;
  std::map<uint64_t, stored::Command> commands;

  // cluster.cluster_id is not yet durable, so no node may adopt it.
  bool has_unsynced_cluster_id = false;

  MacAddressIndex mac_addresses;
  // Has the default policy.
  HostSelector host_selector;
  // Notified by notify_host_changed.
  Condition placement_changed;

 private:
  template <typename Record>
  Task<Result<>> load_kind(const RecordMap& records);
  // Each kind refers only to the kinds before it.
  struct Kind;
  static std::vector<Kind> list_kinds();
  Result<> insert_record(stored::Cluster record);
  Result<> insert_record(stored::Host record);
  Result<> insert_record(stored::StorageServer record);
  Result<> insert_record(stored::Log record);
  Result<> insert_record(stored::Image record);
  Result<> insert_record(stored::Disk record);
  Result<> insert_record(stored::Group record);
  Result<> insert_record(v1::Migration record);
  Result<> insert_record(v1::Drain record);
  Result<> insert_record(stored::DrainHost record);
  Result<> insert_record(v1::Rollout record);
  Result<> insert_record(stored::Command record);
  Result<> check_logs_exist(const stored::Volume& volume) const;

  void index_log(Log& log);
  void set_group_hosts(Group& group, std::set<std::string> host_names);

  MetadataWriter& writer_;
};

}  // namespace handoff::controller
