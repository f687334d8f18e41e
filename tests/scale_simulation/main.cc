#include <CLI/CLI.hpp>

#include "common/log.h"
#include "tests/scale_simulation/heap.h"
#include "tests/scale_simulation/wave.h"

int main(int argc, char** argv) {
  handoff::sim::WaveConfig config;
  CLI::App app("Drains a tenth of a simulated fleet, verifies its data, and prints the cost of each step.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", config.seed, "Determines everything except the CPU times");
  app.add_option("--hosts", config.host_count, "Each adds 30 VMs and a tenth of a storage server")
      ->check(CLI::Range(30, 10'000));
  app.add_option("--host-shards", config.host_shard_count, "Event loops of each host")
      ->check(CLI::Range(1, 64));
  app.add_option("--storage-shards", config.storage_shard_count, "Event loops of each storage server")
      ->check(CLI::Range(1, 64));
  app.add_option("--draining-vms", config.vms_per_draining_host, "VMs on each draining host")
      ->check(CLI::Range(1, 256));
  app.add_option("--backlog", config.backlog_size, "Sequential dirty data of each draining VM")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true))
      ->check(CLI::Range(uint64_t{0}, 2 * handoff::kGiB));
  app.add_flag("--real-backlog", config.is_backlog_real, "Keeps the backlog in memory instead of eliding it");
  app.add_flag("--unbounded-queues", config.has_unbounded_queues,
               "Makes each link one FIFO queue of unlimited size");
  CLI11_PARSE(app, argc, argv);

  handoff::sim::use_huge_pages_for_heap();
  handoff::set_log_level(handoff::LogLevel::kError);
  const handoff::Result<> verdict = handoff::sim::run_wave(config);
  fmt::print("{}\n", verdict ? "passed" : "FAILED: " + verdict.error().message);
  return verdict ? 0 : 1;
}
