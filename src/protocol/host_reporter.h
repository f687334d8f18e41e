#pragma once

// A host's reports omit what the leader has acknowledged in its term. docs/concepts/controller.md has the
// rules.

#include <map>

#include "base/common/identifiers.h"
#include "protocol/methods/controller_client.h"

namespace handoff::wire {

// Exchanges the fields that change without an event, such as counters and clocks. Every other field is
// stable: it is sent only when one of the stable fields has changed.
void swap_volatile_fields(HostStatus& first, HostStatus& second);

// Calls visit_witness for each witness of a report, in either encoding.
void visit_witnesses(const HostStatus& report,
                     const std::function<void(const ServerWitness&)>& visit_witness);

// Sends the reports of one host process.
class HostReporter {
 public:
  // A report repeats at most this many of the witnesses that an earlier leader has had the time to store.
  static constexpr size_t kMaxRepeatedWitnessCount = 256;

  explicit HostReporter(ControllerClient& controller) : controller_(controller) {}

  // Returns the answer to `status`, which is never a refusal. status.witnesses has all of the host's
  // witnesses, or none. `timeout` applies to each attempt. Calls may overlap.
  Task<Result<HostReportResponse>> send_report(HostStatus status, Duration timeout);

 private:
  // What the last leader has acknowledged.
  struct Term {
    uint64_t id = 0;
    // The sequence and the serialized stable fields of its last complete status.
    uint64_t base_sequence = 0;
    std::string stable_bytes;
    // An upper bound of its clock minus that of this host.
    Duration clock_offset{};
    TimePoint response_time;
    TimePoint next_load_time = TimePoint::min();
    bool needs_group_loads = false;
    // The serialized catalog witness of its last answer.
    std::string catalog_bytes;
  };
  struct AcknowledgedWitness {
    uint64_t durable_counter = 0;
    // When a leader first acknowledged that counter, and the term that did so last.
    TimePoint first_time;
    uint64_t term_id = 0;
  };

  // `stable` and `changes` are the two parts of a status.
  HostStatus make_report(const HostStatus& stable, const std::string& stable_bytes, HostStatus changes,
                         Duration timeout) const;
  void begin_term(uint64_t term_id);
  void record_witnesses(const HostStatus& report, const HostReportResponse& response);

  ControllerClient& controller_;
  Term term_;
  // By server ID and shard index.
  std::map<std::pair<ServerId, uint32_t>, AcknowledgedWitness> witnesses_;
};

}  // namespace handoff::wire
