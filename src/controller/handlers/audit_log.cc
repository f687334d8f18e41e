#include "controller/handlers/audit_log.h"

#include "base/common/log.h"
#include "controller/term/term.h"

namespace handoff::controller {
namespace {

constexpr size_t kMaxEventCount = 10'000;
// A runner calls PutRollout every second, so its handler records the operators' changes itself.
constexpr std::array kUnauditedPrefixes{"Check", "Create",     "Get",  "List",
                                        "Plan",  "PutRollout", "Read", "Verify"};

}  // namespace

bool is_audited(std::string_view method_name) {
  return std::ranges::none_of(kUnauditedPrefixes,
                              [&](const char* prefix) { return method_name.starts_with(prefix); });
}

uint64_t record_call_start(LeadershipTerm& term, const Caller& caller, const std::string& method_name,
                           const std::string& request_text) {
  auto& events = term.inventory.audit_events;
  const uint64_t event_id = events.empty() ? 1 : events.rbegin()->first + 1;
  v1::AuditEvent event;
  event.set_id(event_id);
  event.set_start_time_ns(term.context.get_wall_time_ns());
  event.set_operator_name(caller.operator_name);
  event.set_client(caller.client);
  event.set_method(method_name);
  event.set_request(sanitize_reason(request_text));
  event.set_outcome("started");
  *term.inventory.edit_record(events[event_id]) = event;
  log_info("operator call: event_id={} operator={} client={:?} method={} request={:?}", event_id,
           event.operator_name(), event.client(), method_name, event.request());
  if (events.size() > kMaxEventCount) {
    term.inventory.erase_oldest_record(events);
  }
  return event_id;
}

void record_call_end(LeadershipTerm& term, uint64_t event_id, const Error* error) {
  if (const auto entry = term.inventory.audit_events.find(event_id);
      entry != term.inventory.audit_events.end()) {
    const auto event = term.inventory.edit_record(entry->second);
    event->set_outcome(error == nullptr ? "succeeded" : "failed");
    event->set_reason(error == nullptr ? "" : sanitize_reason(error->message));
  }
}

}  // namespace handoff::controller
