#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/common/clock.h"
#include "base/common/result.h"
#include "base/security/tls_files.h"

namespace handoff::client {

// The file that --config or HANDOFF_CONFIG names. docs/reference/cli.md describes its keys.
struct ClientConfig {
  // The API address of each controller.
  std::vector<std::string> controller_addresses;
  std::optional<security::TlsFiles> tls;
  // How long a call searches for the leader.
  Duration failover_timeout = 10s;
  // How long a call keeps waiting for a command that is pending. The file has no key for it.
  Duration pending_timeout = 0s;
  // Empty unless `cluster up` wrote the file.
  std::string local_cluster_directory;
};

Result<ClientConfig> load_client_config(const std::string& path);
// Creates or replaces `path` atomically.
Result<> save_client_config(const ClientConfig& config, const std::string& path);

}  // namespace handoff::client
