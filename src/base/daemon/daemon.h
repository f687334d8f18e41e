#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/daemon/common_options.h"
#include "base/daemon/option_set.h"
#include "base/io/runtime.h"
#include "base/metrics/metrics.h"

namespace handoff::daemon {

// The environment of a daemon's main coroutine. The non-const methods are for shard 0 only.
class Context {
 public:
  virtual ~Context() = default;

  virtual const CommonOptions& get_options() const = 0;
  // One per shard, with link emulation applied.
  virtual const std::vector<Runtime*>& get_runtimes() const = 0;
  // Returns once SIGTERM or SIGINT has arrived. A second signal terminates the process.
  virtual Task<> wait_for_shutdown() = 0;
  // Call it once the daemon is serving: /healthz and /metrics answer 503 without a collector.
  // `collector` runs on shard 0 for each scrape. It is removed, and its running scrapes are cancelled, by
  // the next call (which may pass nullptr), by a shutdown request and when the main coroutine returns.
  virtual void set_metrics_collector(std::function<Task<MetricsSnapshot>()> collector) = 0;
  // When the current certificate or its authority expires, since the Unix epoch; 0 without TLS.
  virtual int64_t get_certificate_expiry_time_ns() const = 0;

  // The address to give to peers: --advertise, or else `bound_address`.
  std::string get_advertised_address(const std::string& bound_address) const {
    return get_options().advertise_address.empty() ? bound_address : get_options().advertise_address;
  }
};

struct Definition {
  std::string program_name;
  std::string description;
  // A complete command line, shown by --help.
  std::string example;
  CommonOptions defaults;
  // The options beyond the common ones.
  OptionSet options;
  // Runs on shard 0, with the data directory created and locked. Before it returns, it must destroy the
  // objects that it created on other shards, on those shards.
  std::function<Task<Result<>>(Context&)> run;
  // Returns the contents of --config. If null, the file is read.
  std::function<Result<std::string>(const std::string& path)> read_config;
  // If set, it runs instead of the daemon once the options are valid, and returns the exit code.
  std::function<Result<int>(const CommonOptions&)> launch;
  // The parent process holds the lock of the data directory.
  bool inherits_lock = false;
};

// The body of main(). Returns the exit code: 0, 1 for a failure or 2 for a usage error.
int run_daemon(int argc, const char* const* argv, const Definition& definition);

}  // namespace handoff::daemon
