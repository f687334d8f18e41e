#pragma once

// The stored record of who asked for each call that can destroy data or interrupt a guest.

#include "controller/handlers/api_stream.h"

namespace handoff::controller {

struct LeadershipTerm;

// Every method is audited unless it only reads or creates, so a new one cannot be forgotten.
bool is_audited(std::string_view method_name);

// Queues the event before any change that the call makes, and returns its ID.
uint64_t record_call_start(LeadershipTerm& term, const Caller& caller, const std::string& method_name,
                           const std::string& request_text);
// `error` is null if the call succeeded.
void record_call_end(LeadershipTerm& term, uint64_t event_id, const Error* error);

}  // namespace handoff::controller
