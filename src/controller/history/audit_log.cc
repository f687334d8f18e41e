#include "controller/history/audit_log.h"

#include "base/common/log.h"

namespace handoff::controller {
namespace {

constexpr size_t kMaxQueuedBatchCount = 10'000;
// A runner calls PutRollout every second, so its handler records the operators' changes itself.
constexpr std::array kUnauditedPrefixes{"Check", "Create",     "Get",  "List",
                                        "Plan",  "PutRollout", "Read", "Verify"};

void record_outcome(Inventory& inventory, uint64_t event_id, const char* outcome, std::string_view reason) {
  if (const auto entry = inventory.audit_events.find(event_id); entry != inventory.audit_events.end()) {
    const auto event = inventory.edit_record(entry->second);
    event->set_outcome(outcome);
    event->set_reason(sanitize_reason(reason));
  }
}

}  // namespace

bool is_audited(std::string_view method_name) {
  return std::ranges::none_of(kUnauditedPrefixes,
                              [&](const char* prefix) { return method_name.starts_with(prefix); });
}

uint64_t record_call_start(const TermContext& context, const Caller& caller, const std::string& method_name,
                           const std::string& request_text) {
  if (!context.inventory.check_writable() &&
      context.inventory.get_queued_batch_count() > kMaxQueuedBatchCount) {
    log_warning(
        "operator call without an audit event, because the catalog is read-only: operator={} method={} "
        "request={:?}",
        caller.operator_name, method_name, sanitize_reason(request_text));
    return 0;
  }
  auto& events = context.inventory.audit_events;
  const uint64_t event_id = events.empty() ? 1 : events.rbegin()->first + 1;
  v1::AuditEvent event;
  event.set_id(event_id);
  event.set_start_time_ns(context.get_wall_time_ns());
  event.set_operator_name(caller.operator_name);
  event.set_client(caller.client);
  event.set_method(method_name);
  event.set_request(sanitize_reason(request_text));
  event.set_outcome("started");
  *context.inventory.edit_record(events[event_id]) = event;
  log_info("operator call: event_id={} operator={} client={:?} method={} request={:?}", event_id,
           event.operator_name(), event.client(), method_name, event.request());
  for (int count = 0; count < 2 && events.size() > context.options.max_audit_event_count; ++count) {
    context.inventory.erase_oldest_record(events);
  }
  return event_id;
}

void record_call_end(const TermContext& context, uint64_t event_id, const Error* error) {
  record_outcome(context.inventory, event_id, error == nullptr ? "succeeded" : "failed",
                 error == nullptr ? "" : error->message);
}

void record_supersession(const TermContext& context, uint64_t event_id, const Error& cause) {
  record_outcome(context.inventory, event_id, "superseded", cause.message);
}

}  // namespace handoff::controller
