#pragma once

#include <functional>

#include "host/nbd/channel.h"

namespace handoff::nbd {

inline constexpr uint32_t kAllocationContextId = 1;

struct ExportCatalog {
  // Returns nullopt for an unknown export.
  std::function<std::optional<uint64_t>(const std::string& name)> find_size;
  std::function<std::vector<std::string>()> list_names;
};

struct NegotiatedOptions {
  std::string export_name;
  uint64_t export_size = 0;
  bool has_structured_replies = false;
  bool has_allocation_context = false;
};

// Runs the server's side of the fixed newstyle handshake until the client has selected an export.
// After an error, the caller must close the connection.
Task<Result<NegotiatedOptions>> run_server_handshake(Channel& channel, ExportCatalog catalog);

}  // namespace handoff::nbd
