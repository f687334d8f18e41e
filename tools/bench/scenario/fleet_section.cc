#include <set>

#include "base/common/names.h"
#include "base/common/sizes.h"
#include "tools/bench/scenario/sections.h"

namespace handoff::bench {
namespace {

using cluster::NodeRole;

// Converts the keys of [fleet.<role>] that are present to the daemon options of the same name.
class OptionReader {
 public:
  OptionReader(const config::Table& fleet_table, NodeRole role, Fleet& fleet)
      : table_(fleet_table.get_table(get_role_name(role))),
        options_(fleet.daemon_options[std::string(get_role_name(role))]) {}

  void read_size(const std::string& key, config::Range<uint64_t> range) {
    set_option(key, std::to_string(table_.get_size(key, range.min, range)));
  }
  void read_integer(const std::string& key, config::Range<uint64_t> range) {
    set_option(key, std::to_string(table_.get_integer(key, range.min, range)));
  }
  void read_duration(const std::string& key, config::Range<Duration> range) {
    set_option(key, fmt::format("{}ns", table_.get_duration(key, range.min, range).count()));
  }
  // Returns 0 if the key is absent.
  uint64_t read_bandwidth(const std::string& key) {
    const uint64_t bandwidth = table_.get_bandwidth(key, 0);
    set_option(key, std::to_string(bandwidth));
    return bandwidth;
  }

  // Returns the link bandwidth.
  uint64_t read_common_options() {
    read_integer("shards", {1, 256});
    set_option("platform", table_.get_enum<std::string>(
                               "platform", {{"physical", "physical"}, {"virtual", "virtual"}}, "physical"));
    read_duration("link_delay", {0s, 250ms});
    return read_bandwidth("link_bandwidth");
  }

 private:
  void set_option(std::string key, std::string value) {
    if (table_.contains(key)) {
      std::ranges::replace(key, '_', '-');
      options_[key] = std::move(value);
    }
  }

  const config::Table table_;
  cluster::DaemonOptions& options_;
};

void parse_daemon_options(const config::Table& table, Fleet& fleet) {
  OptionReader host(table, NodeRole::kHost, fleet);
  fleet.host_link_bandwidth = host.read_common_options();
  host.read_size("cache_size", {1 * kMiB, 16 * kTiB});
  host.read_size("max_dirty", {64 * kKiB, 16 * kTiB});
  host.read_size("max_dirty_per_disk", {64 * kKiB, 16 * kTiB});
  host.read_duration("max_dirty_age", {1ms, 24h});
  host.read_size("forwarding_threshold", {0, 16 * kTiB});
  host.read_duration("max_replica_wait", {1ms, 30s});
  host.read_size("vm_memory", {});
  host.read_integer("max_vms", {0, UINT32_MAX});

  OptionReader storage(table, NodeRole::kStorage, fleet);
  fleet.storage_link_bandwidth = storage.read_common_options();
  storage.read_size("capacity", {});
  storage.read_bandwidth("device_bandwidth");
  storage.read_integer("device_iops", {});
  storage.read_duration("sync_latency", {0s, 10s});

  OptionReader controller(table, NodeRole::kController, fleet);
  controller.read_duration("node_timeout", {2s, 24h});
  controller.read_duration("storage_down_timeout", {2s, 24h});
  controller.read_duration("replica_scan_interval", {1s, 24h});
}

}  // namespace

Fleet parse_fleet(const config::Table& table) {
  constexpr size_t kMaxCount = cluster::kMaxNodeCountPerRole;
  Fleet fleet;
  fleet.node_counts = {{NodeRole::kHost, table.get_integer("hosts", config::kRequired, {1, kMaxCount})},
                       {NodeRole::kStorage, table.get_integer("storage_servers", cluster::kMinStorageCount,
                                                              {cluster::kMinStorageCount, kMaxCount})},
                       {NodeRole::kController, table.get_integer("controllers", 1, {1, 9})},
                       {NodeRole::kEtcd, table.get_integer("etcd_members", 1, {1, 3})}};
  if (fleet.node_counts[NodeRole::kEtcd] == 2) {
    table.reject_key("etcd_members", "must be 1 or 3");
  }
  fleet.use_tls = table.get_bool("tls", true);
  fleet.zone_count = table.get_integer("zones", 0, {0, cluster::kMaxZoneCount});
  fleet.zone_delay = table.get_duration("zone_delay", 0s, {0s, 250ms});
  if (table.contains("zone_delay") && fleet.zone_count < 2) {
    table.reject_key("zone_delay", "requires at least 2 zones");
  }
  fleet.uses_qemu10 = table.get_bool("qemu10", false);
  fleet.bridge = table.get_string("bridge", "");
  if (const Result<> valid = validate_name("bridge", fleet.bridge); table.contains("bridge") && !valid) {
    table.reject_key("bridge", valid.error().message);
  }
  fleet.probe_interval = table.get_duration("probe_interval", 5ms, {1ms, 1s});
  fleet.precopy_duration = table.get_duration("precopy_duration", 0s, kDurationRange);
  fleet.host_names = table.get_strings("host_names");
  const size_t distinct_count = std::set(fleet.host_names.begin(), fleet.host_names.end()).size();
  if (distinct_count != fleet.host_names.size() ||
      (distinct_count > 0 && distinct_count != fleet.get_host_count())) {
    table.reject_key("host_names", fmt::format("expected {} distinct names", fleet.get_host_count()));
  }
  parse_daemon_options(table, fleet);
  return fleet;
}

}  // namespace handoff::bench
