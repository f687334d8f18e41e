#include "storage/shard_report.h"

#include "protocol/enum_names.h"

namespace handoff::storage {
namespace {

constexpr size_t kMaxTotalCauseSize = 4 * kKiB;

void add_shard_metrics(MetricsSnapshot& metrics, const ShardReport& report) {
  const auto add_counter = [&](std::string_view name, std::string_view help, uint64_t value) {
    metrics.add_counter(fmt::format("handoff_storage_{}_total", name), help, static_cast<double>(value));
  };
  const auto add_gauge = [&](std::string_view name, std::string_view help, uint64_t value) {
    metrics.add_gauge(fmt::format("handoff_storage_{}", name), help, static_cast<double>(value));
  };
  const ShardStatistics& statistics = report.statistics;
  add_gauge("replicas", "Replicas, learners included.", report.replica_count);
  add_gauge("resident_tombstones", "Tombstones that are not yet archived.", report.resident_tombstone_count);
  add_gauge("used_bytes", "Size of the data log, garbage included.", report.engine.used_bytes);
  add_gauge("live_bytes", "Referenced data at the last checkpoint.", report.engine.live_bytes);
  add_gauge("lease_holders", "Lease table entries of all shards.", report.lease_holder_count);
  add_counter("appended_bytes", "Record payload accepted.", report.engine.appended_bytes);
  add_counter("read_bytes", "Data read from the engine.", report.engine.read_bytes);
  add_counter("device_written_bytes", "Bytes written to the data log.", report.engine.device_written_bytes);
  add_counter("relocated_bytes", "Data moved by garbage collection.", report.engine.relocated_bytes);
  add_counter("defragmented_bytes", "Data rewritten for locality.", report.engine.defragmented_bytes);
  add_counter("syncs", "Syncs of the data log.", report.witness.durable_counter() - report.recovered_counter);
  add_counter("stale_epoch_rejections", "Requests answered with STALE_EPOCH.",
              statistics.stale_epoch_rejection_count);
  add_counter("heartbeats", "Lease heartbeats received.", statistics.heartbeat_count);
  add_counter("catch_ups", "Snapshots installed from peers.", statistics.catch_up_count);
  add_counter("catch_up_bytes", "Extent data copied from peers.", statistics.catch_up_bytes);
  add_counter("forwarded_bytes", "Record payload copied to peers.", statistics.forwarded_bytes);
  add_counter("scrubbed_bytes", "Data verified by the scrubber.", statistics.scrubbed_bytes);
  add_counter("corrupt_ranges", "Ranges that failed their checksum.", statistics.corrupt_range_count);
  add_counter("divergent_ranges", "Ranges in which a replica lacked or contradicted its peers' data.",
              statistics.divergent_range_count);
  add_counter("repaired_ranges", "Corrupt or divergent ranges restored from a peer.",
              statistics.repaired_range_count);
  add_gauge("scrub_remaining_bytes", "Data that the running scrub pass has yet to read.",
            report.scrub.remaining_bytes);
  add_gauge("unverified_replicas", "Replicas whose copied data is not yet compared with two peers.",
            report.unverified_replica_count);
  add_gauge("damaged_logs", "Logs with sectors that no reachable peer could repair.",
            report.damaged_log_ids.size());
  for (size_t index = 0; index < wire::TrafficClass_ARRAYSIZE; ++index) {
    const auto add_latencies = [&](const char* name, const char* help, const auto& latencies) {
      metrics.add_duration_histogram(
          name, help, latencies[index],
          {{"class", wire::get_enum_name(static_cast<wire::TrafficClass>(index))}});
    };
    add_latencies("handoff_storage_append_seconds", "Time from an append's arrival until it is durable.",
                  statistics.append_latencies);
    add_latencies("handoff_storage_write_queue_seconds",
                  "Time until the write of an operation's batch starts.", report.engine.queue_latencies);
    add_latencies("handoff_storage_device_write_seconds", "Time from then until the operation is durable.",
                  report.engine.write_latencies);
  }
}

}  // namespace

void add_shard_totals(wire::StorageStatus& status, std::span<const ShardReport> reports) {
  for (const ShardReport& report : reports) {
    if (report.fault) {
      continue;
    }
    const engine::EngineStatistics& engine = report.engine;
    status.set_log_count(status.log_count() + report.replica_count);
    status.set_used_bytes(status.used_bytes() + engine.used_bytes);
    status.set_read_bytes(status.read_bytes() + engine.read_bytes);
    status.set_appended_bytes(status.appended_bytes() + engine.appended_bytes);
    status.set_device_written_bytes(status.device_written_bytes() + engine.device_written_bytes);
    status.set_stale_epoch_rejection_count(status.stale_epoch_rejection_count() +
                                           report.statistics.stale_epoch_rejection_count);
    status.set_corrupt_range_count(status.corrupt_range_count() + report.statistics.corrupt_range_count);
    status.set_repaired_range_count(status.repaired_range_count() + report.statistics.repaired_range_count);
    status.set_divergent_range_count(status.divergent_range_count() +
                                     report.statistics.divergent_range_count);
    status.set_unverified_replica_count(status.unverified_replica_count() + report.unverified_replica_count);
    status.set_scrub_remaining_bytes(status.scrub_remaining_bytes() + report.scrub.remaining_bytes);
    status.set_scrub_remaining_ns(
        std::max<uint64_t>(status.scrub_remaining_ns(), report.scrub.remaining_time.count()));
    status.mutable_damaged_log_ids()->Add(report.damaged_log_ids.begin(), report.damaged_log_ids.end());
    status.set_capacity_bytes(std::max(status.capacity_bytes(), engine.capacity_bytes));
    status.set_live_bytes(status.live_bytes() + engine.live_bytes);
    status.set_is_full(status.is_full() || report.is_full);
    status.set_max_shard_extent_count(std::max(status.max_shard_extent_count(), engine.data_extent_count));
    status.set_relocated_bytes(status.relocated_bytes() + engine.relocated_bytes);
    status.mutable_refused_log_ids()->Add(report.refused_log_ids.begin(), report.refused_log_ids.end());
  }
  status.set_refuses_only_growth(!status.is_full() && !status.refused_log_ids().empty());
  status.set_is_full(status.is_full() || status.refuses_only_growth());
}

void add_shard_states(wire::StorageStatus& status, std::span<const ShardReport> reports) {
  for (size_t index = 0; index < reports.size(); ++index) {
    const ShardReport& report = reports[index];
    status.add_durable_counters(report.witness.durable_counter());
    status.set_untrusted_replica_count(status.untrusted_replica_count() + report.untrusted_replica_count);
    if (!report.fault) {
      *status.add_witnesses() = report.witness;
      continue;
    }
    wire::OfflineShard& shard = *status.add_offline_shards();
    shard.set_shard_index(index);
    shard.set_is_missing(report.fault->code == ErrorCode::kNotFound);
    shard.set_is_damaged(shard.is_missing() || report.fault->code == ErrorCode::kCorruption);
    // The controller limits the size of a report, and a protobuf string must be valid UTF-8.
    std::string cause = report.fault->message.substr(0, kMaxTotalCauseSize / reports.size());
    std::ranges::replace_if(cause, [](char character) { return character < ' ' || character > '~'; }, '?');
    shard.set_cause(std::move(cause));
  }
}

MetricsSnapshot build_metrics(const wire::StorageStatus& status, std::span<const ShardReport> reports) {
  MetricsSnapshot metrics;
  for (const ShardReport& report : reports) {
    add_shard_metrics(metrics, report);
  }
  metrics.add_gauge("handoff_storage_full", "1 while the server refuses the data of some or all logs.",
                    status.is_full() ? 1 : 0);
  metrics.add_gauge("handoff_storage_refused_logs", "Logs that are refused for their growth.",
                    status.refused_log_ids_size());
  metrics.add_gauge("handoff_storage_capacity_bytes", "Limit of the data log.",
                    static_cast<double>(status.capacity_bytes()));
  metrics.add_gauge("handoff_storage_quarantined", "Shards that are offline.", status.offline_shards_size());
  metrics.add_gauge("handoff_storage_untrusted_replicas", "Replicas that are unconfirmed or quarantined.",
                    static_cast<double>(status.untrusted_replica_count()));
  metrics.add_gauge("handoff_storage_retained_identities",
                    "Replaced engines and earlier server IDs whose files are kept.",
                    status.retained_server_ids_size() + status.damaged_directories_size());
  return metrics;
}

}  // namespace handoff::storage
