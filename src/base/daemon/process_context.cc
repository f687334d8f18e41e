#include "base/daemon/process_context.h"

#include <future>

#include "base/common/log_thread.h"
#include "base/common/units.h"

namespace handoff::daemon {
namespace {

constexpr Duration kQueryTimeout = 5s;

// Delivers `result` on destruction, so that a query that is cancelled or never starts is answered too.
struct QueryReply {
  std::promise<Result<MetricsSnapshot>> promise;
  Result<MetricsSnapshot> result = make_error(ErrorCode::kUnavailable, "the daemon is starting or stopping");

  ~QueryReply() { promise.set_value(std::move(result)); }
};

}  // namespace

ProcessContext::ProcessContext(CommonOptions options, std::unique_ptr<ShardGroup> shards)
    : options_(std::move(options)),
      link_(options_.link_bandwidth, options_.link_delay),
      runtimes_(shards->get_runtimes()),
      shards_(std::move(shards)) {
  if (options_.link_bandwidth > 0 || options_.link_delay > 0s) {
    log_warning("emulating a network link: bandwidth={} delay={}", format_bandwidth(options_.link_bandwidth),
                format_duration(options_.link_delay));
    for (Runtime*& runtime : runtimes_) {
      runtime = &shaped_runtimes_.emplace_back(*runtime, link_);
    }
  }
}

Task<> ProcessContext::wait_for_shutdown() {
  if (!is_shutdown_requested_) {
    co_await shutdown_requested_.wait();
  }
}

void ProcessContext::set_metrics_collector(std::function<Task<MetricsSnapshot>()> collector) {
  queries_.cancel_all();
  collector_ = is_shutdown_requested_ ? nullptr : std::move(collector);
}

Result<> ProcessContext::run_main(const std::function<Task<Result<>>(Context&)>& main_function) {
  return shards_->run_and_wait(0, [&]() -> Task<Result<>> {
    Result<> status = co_await main_function(*this);
    set_metrics_collector(nullptr);
    co_return status;
  });
}

void ProcessContext::request_shutdown() {
  runtimes_.front()->post([this] {
    is_shutdown_requested_ = true;
    set_metrics_collector(nullptr);
    shutdown_requested_.notify_all();
  });
}

Result<> ProcessContext::check_health() {
  RETURN_IF_ERROR(run_query([]() -> Task<MetricsSnapshot> { co_return {}; }));
  return {};
}

Result<MetricsSnapshot> ProcessContext::collect_metrics() {
  ASSIGN_OR_RETURN(MetricsSnapshot metrics, run_query([this] { return collector_(); }));
  metrics.add_counter("handoff_dropped_log_lines_total", "Log lines that stderr did not accept in time.",
                      get_dropped_log_line_count());
  const uring::TurnStatistics turns = shards_->get_turn_statistics();
  metrics.add_gauge("handoff_longest_event_loop_turn_seconds",
                    "The longest event-loop turn of any shard in the current or the previous minute.",
                    to_seconds(turns.longest_duration));
  metrics.add_gauge("handoff_longest_event_loop_turn_cpu_seconds",
                    "The most CPU time of one event-loop turn in the current or the previous minute.",
                    to_seconds(turns.longest_cpu_duration));
  metrics.add_counter("handoff_event_loop_turns_total", "Event-loop turns.", turns.turn_count);
  metrics.add_counter("handoff_long_event_loop_turns_total", "Event-loop turns that took over 2 ms.",
                      turns.long_turn_count);
  metrics.add_counter("handoff_long_event_loop_cpu_turns_total",
                      "Event-loop turns that used over 2 ms of CPU time.", turns.long_cpu_turn_count);
  if (get_tls_context()) {
    metrics.add_gauge("handoff_certificate_expiry_timestamp_seconds",
                      "When the daemon's certificate or its authority expires.",
                      static_cast<double>(get_certificate_expiry_time_ns()) / 1e9);
  }
  return metrics;
}

int64_t ProcessContext::get_certificate_expiry_time_ns() const {
  return get_tls_context() ? get_tls_context()->get_expiry_time_ns() : 0;
}

Result<MetricsSnapshot> ProcessContext::run_query(std::function<Task<MetricsSnapshot>()> query) {
  auto reply = std::make_shared<QueryReply>();
  auto future = reply->promise.get_future();
  runtimes_.front()->post([this, query = std::move(query), reply = std::move(reply)] {
    if (collector_) {
      queries_.spawn([query, reply]() -> Task<> { reply->result = co_await query(); });
    }
  });
  if (future.wait_for(kQueryTimeout) == std::future_status::timeout) {
    return make_error(ErrorCode::kTimeout, "the daemon did not respond within {}",
                      format_duration(kQueryTimeout));
  }
  return future.get();
}

}  // namespace handoff::daemon
