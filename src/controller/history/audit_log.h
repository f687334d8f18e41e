#pragma once

// The stored record of who asked for each call that can destroy data or interrupt a guest.

#include "controller/context/context.h"
#include "controller/history/caller.h"

namespace handoff::controller {

// Every method is audited unless it only reads or creates, so a new one cannot be forgotten.
bool is_audited(std::string_view method_name);

// Queues the event before any change that the call makes, and returns its ID. Returns 0, and only logs the
// call, if a read-only catalog has a long queue.
uint64_t record_call_start(const TermContext& context, const Caller& caller, const std::string& method_name,
                           const std::string& request_text);
// Both ignore an event_id without an event, such as 0. `error` is null if the call succeeded.
void record_call_end(const TermContext& context, uint64_t event_id, const Error* error);
void record_supersession(const TermContext& context, uint64_t event_id, const Error& cause);

}  // namespace handoff::controller
