#pragma once

#include "host/nbd/channel.h"

namespace handoff::nbd {

// Negotiates structured replies and base:allocation, selects export_name, and returns the export's size.
// Fails unless the export supports FLUSH, FUA, WRITE_ZEROES and unfragmented reads.
Task<Result<uint64_t>> run_client_handshake(Channel& channel, std::string export_name);

}  // namespace handoff::nbd
