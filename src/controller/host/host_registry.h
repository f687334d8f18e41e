#pragma once

#include <unordered_map>

#include "controller/host/reconciler.h"

namespace handoff::controller {

// Registers hosts from their reports, decides their health, and detects those that stop reporting.
class HostRegistry {
 public:
  HostRegistry(const TermContext& context, HostClient& host_client, RunLeases& run_leases,
               TakeoverGate& takeover_gate, Reconciler& reconciler);

  // Returns the answer to a report that must not be handled.
  std::optional<wire::HostReportResponse> check_report(const wire::HostStatus& report);
  // Precondition: check_report has accepted `report`, and the caller has not suspended since.
  Task<Result<wire::HostReportResponse>> handle_report(wire::HostStatus report);
  // The base-image bytes that all hosts have read from storage during this term.
  uint64_t get_base_read_bytes() const { return base_read_bytes_; }

 private:
  struct ReportOrder {
    std::optional<uint64_t> last_sequence;
    Incarnation previous_incarnation;
    // While the host restarts: the writer's batch count after its announcement.
    std::optional<uint64_t> restart_batch_count;
  };

  Task<Result<>> check_name_is_free(const wire::HostStatus& status);
  Task<Result<>> probe_new_process(const wire::HostStatus& status);
  Task<> probe_address(std::shared_ptr<Host> host);
  // has_changed is false if the stable fields of `status` are those of the host's previous report.
  void update_host(Host& host, const wire::HostStatus& status, bool has_changed);
  void update_record(Host& host, const wire::HostStatus& status);
  void update_state(Host& host, const wire::HostStatus& status);
  wire::HostReportResponse make_empty_response() const;
  Duration get_timeout(const Host& host) const;
  wire::HostReportResponse make_response(Host& host, const wire::HostStatus& status) const;
  void add_group_verdicts(Host& host, const wire::HostStatus& status,
                          wire::HostReportResponse& response) const;
  Task<> detect_timeouts();

  const TermContext& context_;
  HostClient& host_client_;
  RunLeases& run_leases_;
  TakeoverGate& takeover_gate_;
  Reconciler& reconciler_;
  const uint64_t term_id_ = context_.generate_id();
  std::unordered_map<std::string, ReportOrder> report_orders_;
  uint64_t base_read_bytes_ = 0;
  TaskScope tasks_;
};

}  // namespace handoff::controller
