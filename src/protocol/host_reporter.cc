#include "protocol/host_reporter.h"

#include "protocol/serialization.h"
#include "protocol/witnesses.h"

namespace handoff::wire {
namespace {

constexpr Duration kGroupLoadInterval = 30s;
// A leader has stored the witnesses that it acknowledged this long before its last answer.
constexpr Duration kWitnessStoreDuration = 3 * kWitnessSaveInterval;
// A report can be refused once for each cause.
constexpr int kMaxReportAttemptCount = 3;

}  // namespace

void swap_volatile_fields(HostStatus& first, HostStatus& second) {
#define SWAP_SCALAR(field)             \
  {                                    \
    const auto value = first.field();  \
    first.set_##field(second.field()); \
    second.set_##field(value);         \
  }
#define SWAP_MESSAGE(field) first.mutable_##field()->Swap(second.mutable_##field())
  SWAP_SCALAR(status_sequence);
  SWAP_SCALAR(time_ns);
  SWAP_SCALAR(run_lease_remaining_ns);
  SWAP_MESSAGE(cache);
  SWAP_MESSAGE(migrations);
  SWAP_MESSAGE(group_loads);
  SWAP_MESSAGE(io_waits);
  SWAP_MESSAGE(unreachable_server_ids);
  SWAP_MESSAGE(witnesses);
  SWAP_MESSAGE(catalog);
#undef SWAP_SCALAR
#undef SWAP_MESSAGE
}

void visit_witnesses(const HostStatus& report,
                     const std::function<void(const ServerWitness&)>& visit_witness) {
  std::ranges::for_each(report.witnesses(), visit_witness);
  const PackedWitnesses& packed = report.packed_witnesses();
  const int count = std::min({packed.server_ids_size(), packed.shard_indexes_size(), packed.start_ids_size(),
                              packed.durable_counters_size()});
  ServerWitness witness;
  for (int index = 0; index < count; ++index) {
    witness.set_server_id(packed.server_ids(index));
    witness.set_shard_index(packed.shard_indexes(index));
    witness.set_start_id(packed.start_ids(index));
    witness.set_durable_counter(packed.durable_counters(index));
    visit_witness(witness);
  }
}

Task<Result<HostReportResponse>> HostReporter::send_report(HostStatus status, Duration timeout) {
  HostStatus changes;
  swap_volatile_fields(status, changes);
  const std::string stable_bytes = serialize_deterministically(status);
  for (int attempt = 0; attempt < kMaxReportAttemptCount; ++attempt) {
    const TimePoint send_time = get_time();
    const HostStatus report = make_report(status, stable_bytes, changes, timeout);
    Result<HostReportResponse> response = co_await controller_.call(
        report.term_id() == 0 ? kReportHost : kReportHostDifference, report, timeout);
    // A controller of version 0.2 lacks the method.
    if (!response && response.error().code == ErrorCode::kProtocolError && report.term_id() != 0) {
      begin_term(0);
      continue;
    }
    CO_RETURN_IF_ERROR(response);
    if (response->term_id() != term_.id) {
      begin_term(response->term_id());
    }
    term_.clock_offset = Duration(response->time_ns()) - send_time.time_since_epoch();
    term_.response_time = get_time();
    if (response->refusal() == REPORT_REFUSAL_UNKNOWN_BASE) {
      term_.stable_bytes.clear();
    }
    if (response->refusal() != REPORT_REFUSAL_NONE) {
      continue;
    }
    if (report.base_sequence() == 0) {
      term_.base_sequence = report.status_sequence();
      term_.stable_bytes = stable_bytes;
    }
    if (!report.group_loads().empty()) {
      term_.next_load_time = send_time + kGroupLoadInterval;
    }
    term_.needs_group_loads = response->needs_group_loads();
    term_.catalog_bytes = response->catalog().SerializeAsString();
    record_witnesses(report, *response);
    co_return response;
  }
  co_return make_error(ErrorCode::kUnavailable, "the leader has refused the report: attempt_count={}",
                       kMaxReportAttemptCount);
}

HostStatus HostReporter::make_report(const HostStatus& stable, const std::string& stable_bytes,
                                     HostStatus changes, Duration timeout) const {
  HostStatus report;
  if (term_.id != 0 && stable_bytes == term_.stable_bytes) {
    report.set_name(stable.name());
    report.set_incarnation(stable.incarnation());
    report.set_base_sequence(term_.base_sequence);
  } else {
    report = stable;
  }
  swap_volatile_fields(report, changes);
  if (term_.id == 0) {
    return report;
  }
  report.set_term_id(term_.id);
  // A stopping process may not repeat its last report.
  if (!stable.is_restarting()) {
    report.set_deadline_ns((get_time().time_since_epoch() + term_.clock_offset + timeout).count());
  }
  if (!term_.needs_group_loads && get_time() < term_.next_load_time) {
    report.clear_group_loads();
  }
  if (report.catalog().SerializeAsString() == term_.catalog_bytes) {
    report.clear_catalog();
  }
  size_t repeated_count = 0;
  for (const ServerWitness& witness : report.witnesses()) {
    const auto entry = witnesses_.find({ServerId(witness.server_id()), witness.shard_index()});
    if (entry == witnesses_.end() || entry->second.durable_counter != witness.durable_counter() ||
        (entry->second.term_id != term_.id && ++repeated_count <= kMaxRepeatedWitnessCount)) {
      PackedWitnesses& packed = *report.mutable_packed_witnesses();
      packed.add_server_ids(witness.server_id());
      packed.add_shard_indexes(witness.shard_index());
      packed.add_start_ids(witness.start_id());
      packed.add_durable_counters(witness.durable_counter());
    }
  }
  report.clear_witnesses();
  return report;
}

void HostReporter::begin_term(uint64_t term_id) {
  std::erase_if(witnesses_, [this](const auto& entry) {
    return entry.second.first_time + kWitnessStoreDuration >= term_.response_time;
  });
  term_ = {.id = term_id};
}

void HostReporter::record_witnesses(const HostStatus& report, const HostReportResponse& response) {
  visit_witnesses(report, [&](const ServerWitness& witness) {
    if (std::ranges::count(response.unknown_server_ids(), witness.server_id()) > 0) {
      witnesses_.erase({ServerId(witness.server_id()), witness.shard_index()});
      return;
    }
    AcknowledgedWitness& known = witnesses_[{ServerId(witness.server_id()), witness.shard_index()}];
    if (std::exchange(known.durable_counter, witness.durable_counter()) != witness.durable_counter()) {
      known.first_time = get_time();
    }
    known.term_id = term_.id;
  });
}

}  // namespace handoff::wire
