#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/common/clock.h"
#include "base/common/log.h"
#include "base/daemon/option_set.h"
#include "base/daemon/platform_detection.h"
#include "base/security/tls_files.h"

namespace handoff::daemon {

// The options of every daemon. docs/reference/daemon-options.md describes them.
struct CommonOptions {
  std::string name;                               // --name, required
  std::string listen_address = "127.0.0.1:0";     // --listen
  std::string advertise_address;                  // --advertise
  std::vector<std::string> controller_addresses;  // --controller
  std::string data_directory;                     // --data-dir, required; absolute
  uint64_t shard_count = 1;                       // --shards
  wire::Platform platform = detect_platform();    // --platform
  Duration max_poll_duration = 200us;             // --busy-poll
  std::optional<security::TlsFiles> tls;          // --tls-ca, --tls-cert, --tls-key
  std::string metrics_address;                    // --metrics-listen
  LogLevel log_level = LogLevel::kInfo;           // --log-level
  uint64_t link_speed = 0;                        // --link-speed; bytes per second, 0 is unknown
  uint64_t link_bandwidth = 0;                    // --link-bandwidth; bytes per second, 0 is unlimited
  Duration link_delay = 0s;                       // --link-delay; added to the bytes that are sent

  // An emulated link replaces the real one.
  uint64_t get_link_speed() const { return link_bandwidth != 0 ? link_bandwidth : link_speed; }
};

// `options` is valid only after finish_common_options.
void declare_common_options(OptionSet& option_set, CommonOptions& options);
// Checks the required options and the constraints between options.
Result<> finish_common_options(CommonOptions& options);

// Checks the syntax of a socket address, without resolving it.
Result<> validate_address(const std::string& address);
// Recognizes every numeric spelling, such as "0:7400" and "[::0]:7400".
bool is_wildcard_address(const std::string& address);

}  // namespace handoff::daemon
