#pragma once

#include <atomic>

#include "base/io/runtime.h"
#include "host/hypervisor/qemu/link_monitor.h"
#include "host/hypervisor/qemu/options.h"

namespace handoff::qemu {

// Finds out which bridges a guest can join, by adding a temporary tap device to each with the bridge helper.
// Start and destroy it on the shard of `runtime`. Any shard may call the other methods.
class BridgeProbe {
 public:
  // Each probe uses a temporary subdirectory of `directory`.
  BridgeProbe(Runtime& runtime, const Options& options, std::string directory)
      : runtime_(runtime), helper_program_(options.bridge_helper), directory_(std::move(directory)) {}

  // Returns once every bridge has been probed, or after 1 s.
  Task<Result<>> start();
  const LinkMonitor& get_link_monitor() const { return links_; }
  // Sets bridge_list, unless that would make the host's report too large.
  void add_bridges(wire::QemuSupport& support) const;
  // For a guest's own attempt to join a bridge. An outcome that contradicts the probe causes another one.
  void record_join(const std::string& bridge_name, bool has_succeeded);

 private:
  struct Outcome {
    // The interface index of the bridge that the tap device joined, which the helper decides.
    Result<int> joined_index;
    TimePoint time;
  };

  Task<> probe_changed_bridges();
  Task<Result<int>> probe_bridge(std::string name);

  Runtime& runtime_;
  std::string helper_program_;
  std::string directory_;
  LinkMonitor links_;
  mutable std::mutex mutex_;
  // By the interface index of the requested bridge.
  std::map<int, Outcome> outcomes_;
  std::atomic<bool> is_contradicted_ = false;
  Future<bool> first_pass_ended_;
  TaskScope tasks_;
};

}  // namespace handoff::qemu
