#include <CLI/CLI.hpp>

#include "base/common/log.h"
#include "tests/simulation/scale/heap.h"
#include "tests/simulation/scale/wave.h"

int main(int argc, char** argv) {
  handoff::sim::WaveConfig config;
  CLI::App app("Drains hosts of a simulated fleet, verifies its data, and prints the cost of each step.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", config.seed, "Determines everything except the CPU times");
  app.add_option("--hosts", config.host_count, "Each adds 30 VMs")->check(CLI::Range(30, 10'000));
  const std::array scaled_counts{std::pair("--draining-hosts", &config.draining_host_count),
                                 std::pair("--servers", &config.server_count)};
  for (const auto& [name, count] : scaled_counts) {
    app.add_option(name, *count)->check(CLI::Range(3, 1000))->default_str("a tenth of --hosts");
  }
  const CLI::AsSizeValue size_parser(/*kb_is_1000=*/true);
  app.add_option("--device-bandwidth", config.device_bytes_per_second, "Bytes per second of each server")
      ->transform(size_parser);
  app.add_option("--link-bandwidth", config.link_bytes_per_second, "Bytes per second of each link")
      ->transform(size_parser);
  const auto add_duration = [&](const char* name, handoff::Duration& duration, const char* description) {
    app.add_option_function<int>(
           name, [&duration](int count) { duration = std::chrono::microseconds(count); }, description)
        ->check(CLI::Range(0, 100'000));
  };
  add_duration("--link-delay-us", config.link_delay, "Added to each direction of each link");
  add_duration("--link-jitter-us", config.link_jitter, "Each segment is up to this much later");
  add_duration("--max-preemption-us", config.max_preemption,
               "Each node loses a tenth of its CPU time in the drain, up to this much at a time");
  app.add_option("--slow-servers", config.slow_server_count,
                 "Servers that have --slow-bandwidth in the drain");
  app.add_option("--slow-bandwidth", config.slow_bytes_per_second, "Bytes per second")
      ->transform(size_parser);
  app.add_option_function<int>(
         "--max-replica-wait-ms",
         [&](int milliseconds) { config.max_replica_wait = std::chrono::milliseconds(milliseconds); },
         "The hosts' --max-replica-wait")
      ->check(CLI::Range(1, 30'000));
  app.add_option("--host-shards", config.host_shard_count, "Event loops of each host")
      ->check(CLI::Range(1, 64));
  app.add_option("--storage-shards", config.storage_shard_count, "Event loops of each storage server")
      ->check(CLI::Range(1, 64));
  app.add_option("--draining-vms", config.vms_per_draining_host, "VMs on each draining host")
      ->check(CLI::Range(1, 256));
  app.add_option("--backlog", config.backlog_size, "Sequential dirty data of each draining VM")
      ->transform(size_parser)
      ->check(CLI::Range(uint64_t{0}, 2 * handoff::kGiB));
  app.add_flag("--real-backlog", config.is_backlog_real, "Keeps the backlog in memory instead of eliding it");
  app.add_flag("--unbounded-queues", config.has_unbounded_queues,
               "Makes each link one FIFO queue of unlimited size");
  CLI11_PARSE(app, argc, argv);
  for (const auto& [name, count] : scaled_counts) {
    if (app.count(name) == 0) {
      *count = config.host_count / 10;
    }
  }

  handoff::sim::use_huge_pages_for_heap();
  handoff::set_log_level(handoff::LogLevel::kError);
  const handoff::Result<> verdict = handoff::sim::run_wave(config);
  fmt::print("{}\n", verdict ? "passed" : "FAILED: " + verdict.error().message);
  return verdict ? 0 : 1;
}
