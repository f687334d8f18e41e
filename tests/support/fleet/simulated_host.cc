#include "tests/support/fleet/simulated_host.h"

#include "base/io/file_util.h"
#include "host/directory/clean_stop_file.h"
#include "tests/support/require_success.h"

namespace handoff::sim {

using test::require_success;

SimulatedHost::SimulatedHost(Simulation& simulation, size_t shard_count, host::HostOptions options,
                             uint64_t network_bytes_per_second, RuntimeDecorator decorate_runtimes)
    : scheduler_(simulation.get_scheduler()),
      node_(simulation.add_node(options.name, {.shard_count = shard_count,
                                               .identity = PeerIdentity{Role::kHost, options.name},
                                               .network_bytes_per_second = network_bytes_per_second,
                                               .decorate_runtimes = std::move(decorate_runtimes)})),
      options_(std::move(options)) {
  options_.listen_address = options_.name + ":7100";
  options_.data_directory = options_.socket_directory = "/" + options_.name;
  node_.start_process([this](Runtime&) { return run_process(); });
}

Future<bool> SimulatedHost::request_stop() {
  stop_requested_.set_value(true);
  return exited_;
}

Future<bool> SimulatedHost::request_reload() {
  stop_requested_.set_value(false);
  return exited_;
}

Task<> SimulatedHost::run_process() {
  stop_requested_ = {};
  exited_ = {};
  const ScopeExit report_exit([this] { exited_.set_value(true); });
  if (launcher_) {
    launcher_->prepare_start(options_);
  }
  FileSystem& file_system = node_.get_disk();
  require_success(co_await create_directories_durably(file_system, options_.data_directory));
  auto clean_stop = require_success(co_await host::read_clean_stop(file_system, options_.data_directory));
  if (launcher_) {
    require_success(host::merge_stored_records(*options_.record_store, clean_stop));
  }
  host::Host host(node_.get_runtimes(), options_);
  require_success(co_await host.start(std::move(clean_stop), [] {}));

  if (!co_await stop_requested_.wait()) {
    require_success(co_await host.prepare_reload());
    launcher_->crash_daemon();
    co_await sleep_until(kNoDeadline);
  }
  require_success(co_await host.suspend_groups());
  require_success(co_await host.stop_shards());
  scheduler_.schedule_event(scheduler_.get_elapsed_time(), [this, exited = exited_] {
    if (!exited.is_ready()) {
      node_.kill();
    }
  });
  co_await sleep_until(kNoDeadline);
}

}  // namespace handoff::sim
