#include <unistd.h>

#include "base/common/names.h"
#include "base/daemon/daemon.h"
#include "base/io/race.h"
#include "base/process/process_handle.h"
#include "base/uring/socket_address.h"
#include "storage/engine/index/rocksdb_store.h"
#include "storage/identity/machine_name.h"
#include "storage/server.h"

namespace handoff::storage {
namespace {

constexpr uint64_t kMinShardCapacity = 64 * kMiB;

Task<Result<>> run_server(daemon::Context& context, ServerOptions options) {
  const daemon::CommonOptions& common = context.get_options();
  if (!options.failure_domain.empty()) {
    CO_RETURN_IF_ERROR(validate_name("failure domain", options.failure_domain));
  }
  if (options.capacity_bytes != 0 && options.capacity_bytes < common.shard_count * kMinShardCapacity) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "--capacity must be at least {} MiB per shard: capacity={} shards={}",
                         kMinShardCapacity / kMiB, options.capacity_bytes, common.shard_count);
  }
  options.name = common.name;
  options.platform = common.platform;
  options.get_certificate_expiry_time_ns = [&context] { return context.get_certificate_expiry_time_ns(); };
  options.machine = read_machine_name();
  options.boot_id = uring::read_boot_id();
  CO_ASSIGN_OR_RETURN(options.machine_addresses, uring::list_interface_addresses());
  options.data_directory = common.data_directory;
  options.link_bytes_per_second = common.get_link_speed();
  options.listen_address = common.listen_address;
  options.advertise_address = common.advertise_address;
  options.controller_addresses = common.controller_addresses;
  options.max_open_segment_count = sysconf(_SC_OPEN_MAX) / 2;
  options.open_boot_record = open_shared_boot_record;
  options.open_index = engine::open_rocksdb_store;
  CO_ASSIGN_OR_RETURN(options.check_data_directory, make_directory_check(common.data_directory));

  Server server(context.get_runtimes(), std::move(options));
  const auto serve = [&]() -> Task<Result<>> {
    CO_RETURN_IF_ERROR(co_await server.start());
    context.set_metrics_collector([&server] { return server.collect_metrics(); });
    co_return co_await server.wait_for_refusal();
  };
  const auto wait_for_shutdown = [&context]() -> Task<Result<>> {
    co_await context.wait_for_shutdown();
    co_return {};
  };
  Result<> result = co_await race_tasks(wait_for_shutdown(), serve());
  context.set_metrics_collector(nullptr);
  co_await server.stop();
  co_return std::move(result);
}

void declare_options(daemon::OptionSet& set, ServerOptions& options) {
  set.add_size("capacity", options.capacity_bytes,
               "Size limit of the data log; 0 uses the file system's free space");
  set.add_custom("refuse-first", "growing", "Whose writes stop first as space runs out: growing or all",
                 [&options](const std::string& text) -> Result<> {
                   if (text != "growing" && text != "all") {
                     return make_error(ErrorCode::kInvalidArgument, "expected growing or all, not {}",
                                       quote_text(text));
                   }
                   options.limits_growth = text == "growing";
                   return {};
                 });
  set.add_string("failure-domain", options.failure_domain,
                 "A log's replicas are in distinct failure domains (default: this machine)");
  set.add_string("zone", options.zone, "With three or more zones, a log's replicas are in distinct ones",
                 [](const std::string& text) { return validate_name("zone", text); });
  set.add_bandwidth("scrub-rate", options.scrub_bytes_per_second,
                    "Lowest read rate of the background verification; 0 turns it off");
  set.add_duration("scrub-period", options.scrub_period,
                   "The background verification reads all data within this time");
  engine::DeviceLimits& limits = options.device_limits;
  set.add_bandwidth("device-bandwidth", limits.bytes_per_second, "Emulated device bandwidth; 0 is unlimited");
  set.add_integer("device-iops", limits.operations_per_second,
                  "Emulated device operations per second; 0 is unlimited");
  set.add_duration("sync-latency", limits.added_sync_latency, "Emulated latency added to each sync");
}

}  // namespace
}  // namespace handoff::storage

int main(int argc, char** argv) {
  using namespace handoff;
  storage::ServerOptions options;
  daemon::Definition definition{
      .program_name = "handoff-storage",
      .description = "Stores disk replicas, and enforces their epochs and leases.",
      .example =
          "handoff-storage --name storage-0 --data-dir /var/lib/handoff/storage --listen 127.0.0.1:7000 "
          "--controller 127.0.0.1:7401",
      .defaults = {.shard_count = 2},
      .run = [&options](daemon::Context& context) { return storage::run_server(context, options); }};
  storage::declare_options(definition.options, options);
  return daemon::run_daemon(argc, argv, definition);
}
