#include "cli/commands/disk_traffic_commands.h"

#include "base/common/units.h"
#include "base/config/range.h"
#include "cli/commands/standard_commands.h"
#include "protocol/disk_limits.h"
#include "protocol/disk_traffic.h"

namespace handoff::cli {
namespace {

// Such as "read-iops" or "bandwidth".
std::string get_rate_option_name(const wire::DiskRateKind& kind) {
  const char* const direction = !kind.counts_writes ? "read-" : (!kind.counts_reads ? "write-" : "");
  return fmt::format("{}{}", direction, kind.counts_bytes ? "bandwidth" : "iops");
}

Parameters make_rate_parameters() {
  Parameters rates;
  Parameters burst_rates;
  for (const wire::DiskRateKind& kind : wire::kDiskRateKinds) {
    const std::string name = get_rate_option_name(kind);
    const ValueType type = kind.counts_bytes ? kBandwidthType : make_value_type("N", parse_integer);
    const char* const requests =
        !kind.counts_writes ? "reads" : (!kind.counts_reads ? "writes" : "reads and writes");
    rates.push_back(
        {"--" + name, type,
         fmt::format("Limit of the {} of {}", kind.counts_bytes ? "data rate" : "rate", requests)});
    burst_rates.push_back({"--burst-" + name, type, fmt::format("Replaces --{} during a burst", name)});
  }
  return concatenate_parameters(std::move(rates), burst_rates);
}

Result<Output> limit_disk(Invocation& invocation) {
  v1::SetDiskLimitsRequest request;
  request.set_name(invocation.get_string("NAME"));
  request.set_replaces_all(invocation.has_argument("--replace"));
  for (const wire::DiskRateKind& kind : wire::kDiskRateKinds) {
    const auto get_rate = [&](const std::string& prefix) {
      const std::string option = prefix + get_rate_option_name(kind);
      return kind.counts_bytes ? invocation.get_bandwidth(option) : invocation.get_integer(option);
    };
    wire::set_disk_rate(*request.mutable_limits(), kind, {get_rate("--"), get_rate("--burst-")});
  }
  if (const std::optional<Duration> duration = invocation.get_duration("--burst-duration")) {
    request.mutable_limits()->set_burst_duration_ns(duration->count());
  }
  const bool is_query = !request.replaces_all() && request.limits().ByteSizeLong() == 0;
  ASSIGN_OR_RETURN(const v1::Disk disk,
                   is_query ? invocation.call(client::kGetDisk, client::make_name_request(request.name()))
                            : invocation.call(client::kSetDiskLimits, request));
  Output output(disk);
  output.set_text(disk.has_limits() ? Output(disk.limits()).format_text()
                                    : fmt::format("disk {} has no limit\n", disk.name()));
  return output;
}

Result<Duration> parse_traffic_interval(const std::string& text) {
  return config::check_range(parse_duration(text), {wire::kMinTrafficInterval, wire::kMaxTrafficInterval},
                             format_duration);
}

Result<Output> show_busiest_disks(Invocation& invocation) {
  v1::DiskTrafficRequest request;
  request.set_interval_ns(invocation.get_duration("--interval").value_or(0s).count());
  request.set_max_disk_count(invocation.get_integer("--count").value_or(0));
  request.set_host(invocation.get_string("--host"));
  request.set_vm(invocation.get_string("--vm"));
  if (const std::string order = invocation.get_string("--sort"); order == "iops") {
    request.set_order(wire::DISK_TRAFFIC_ORDER_REQUESTS);
  } else if (order == "latency") {
    request.set_order(wire::DISK_TRAFFIC_ORDER_LATENCY);
  }
  ASSIGN_OR_RETURN(const v1::DiskTrafficList list, invocation.call(client::kGetDiskTraffic, request));
  Output output(list);
  output.set_columns("disks", {{"DISK", "disk"},
                               {"VM", "vm"},
                               {"HOST", "host"},
                               {"READS/S", "read.iops"},
                               {"READ", "read.bytes_per_second"},
                               {"READ-P99", "read.p99_latency_ms"},
                               {"WRITES/S", "write.iops"},
                               {"WRITE", "write.bytes_per_second"},
                               {"WRITE-P99", "write.p99_latency_ms"},
                               {"FLUSHES/S", "flush.iops"},
                               {"FLUSH-P99", "flush.p99_latency_ms"},
                               {"LIMITED", "limited_percentage"}});
  if (list.disks().empty()) {
    output.set_text(output.format_text() + "no disk has completed a request in the interval\n");
  }
  return output;
}

}  // namespace

Command make_disk_limit_command() {
  return {.verb = "limit",
          .help = "Set or show the rate limits of a disk, which move with it",
          .parameters = concatenate_parameters(
              concatenate_parameters({make_name_parameter("disk")}, make_rate_parameters()),
              {{"--burst-duration", kDurationType, "Length of a burst after an idle period (default: 10s)"},
               {"--replace", kFlagType, "Remove the limits that the command does not name"}}),
          .examples = {"data --iops 500 --bandwidth 100M", "data --burst-iops 3000 --burst-duration 1m",
                       "data --iops 0"},
          .run = limit_disk,
          .notes = "0 removes a limit. A change applies at once, also to a running VM."};
}

Command make_disk_top_command() {
  return {.verb = "top",
          .help = "Measure the requests, bytes and latency of the busiest disks",
          .parameters = {{"--sort", make_choice_type({"bandwidth", "iops", "latency"}),
                          "Order of the disks (default: bandwidth)"},
                         {"--interval", make_value_type("DURATION", parse_traffic_interval),
                          "Length of the measurement, from 100ms to 30s (default: 1s)"},
                         {"--count", make_integer_type(1, wire::kMaxTrafficDiskCount),
                          "Number of disks (default: 20)"},
                         {"--host", kNameType, "Only those on this host"},
                         {"--vm", kNameType, "Only those of this VM"}},
          .examples = {"", "--sort latency --host host-0 --interval 5s"},
          .run = show_busiest_disks,
          .notes = "LIMITED is the share of the reads and writes that a limit of the disk delayed."};
}

}  // namespace handoff::cli
