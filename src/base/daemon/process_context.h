#pragma once

#include <deque>

#include "base/daemon/daemon.h"
#include "base/emulation/shaped_network.h"
#include "base/io/sync.h"
#include "base/runtime/shard_group.h"

namespace handoff::daemon {

// The Context of a real process. It connects the signal and HTTP threads to shard 0.
class ProcessContext final : public Context {
 public:
  ProcessContext(CommonOptions options, std::unique_ptr<ShardGroup> shards);

  const CommonOptions& get_options() const override { return options_; }
  const std::vector<Runtime*>& get_runtimes() const override { return runtimes_; }
  Task<> wait_for_shutdown() override;
  void set_metrics_collector(std::function<Task<MetricsSnapshot>()> collector) override;
  int64_t get_certificate_expiry_time_ns() const override;
  const std::optional<security::TlsContext>& get_tls_context() const { return shards_->get_tls_context(); }

  // The remaining methods are for threads other than the shards.
  Result<> run_main(const std::function<Task<Result<>>(Context&)>& main_function);
  void request_shutdown();
  Result<> check_health();
  Result<MetricsSnapshot> collect_metrics();

 private:
  // Runs `query` on shard 0. Fails if the daemon is not serving, or does not respond in time.
  Result<MetricsSnapshot> run_query(std::function<Task<MetricsSnapshot>()> query);

  const CommonOptions options_;
  ShapedLink link_;
  std::deque<ShapedRuntime> shaped_runtimes_;
  std::vector<Runtime*> runtimes_;

  // Used only on shard 0.
  bool is_shutdown_requested_ = false;
  Condition shutdown_requested_;
  std::function<Task<MetricsSnapshot>()> collector_;
  TaskScope queries_;

  // Last, so that no posted function outlives the other members.
  std::unique_ptr<ShardGroup> shards_;
};

}  // namespace handoff::daemon
