#include "base/daemon/common_options.h"

#include <array>
#include <boost/algorithm/string/predicate.hpp>

#include "base/common/names.h"
#include "base/uring/socket_address.h"
#include "protocol/enum_names.h"

namespace handoff::daemon {
namespace {

constexpr uint64_t kMaxShardCount = 256;
constexpr Duration kMaxPollDuration = 10ms;
constexpr Duration kMaxLinkDelay = 250ms;
// Indexed by LogLevel.
constexpr std::array kLogLevelNames{"debug", "info", "warning", "error", "off"};

Result<LogLevel> parse_log_level(const std::string& name) {
  for (size_t index = 0; index < kLogLevelNames.size(); ++index) {
    if (boost::iequals(name, kLogLevelNames[index])) {
      return static_cast<LogLevel>(index);
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "unknown log level {}: expected debug, info, warning, error or off", quote_text(name));
}

Result<wire::Platform> parse_platform(const std::string& name) {
  for (const wire::Platform platform : {wire::PLATFORM_PHYSICAL, wire::PLATFORM_VIRTUAL}) {
    if (boost::iequals(name, wire::get_enum_name(platform))) {
      return platform;
    }
  }
  return make_error(ErrorCode::kInvalidArgument, "unknown platform {}: expected physical or virtual",
                    quote_text(name));
}

Result<> finish_tls_options(std::optional<security::TlsFiles>& tls) {
  if (tls->ca.empty() && tls->certificate.empty() && tls->key.empty()) {
    tls.reset();
  } else if (tls->ca.empty() || tls->certificate.empty() || tls->key.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--tls-ca, --tls-cert and --tls-key must be given together");
  }
  return {};
}

}  // namespace

void declare_common_options(OptionSet& option_set, CommonOptions& options) {
  option_set.add_string("name", options.name, "Name of this node, unique in the cluster (required)",
                        [](const std::string& name) { return validate_name("node", name); });
  option_set.add_path("data-dir", options.data_directory, "Directory for this node's state (required)");
  option_set.add_string("listen", options.listen_address, "Address for connections from other daemons",
                        validate_address);
  option_set.add_string("advertise", options.advertise_address,
                        "Address that other daemons connect to (default: the bound address)",
                        validate_address);
  option_set.add_strings("controller", options.controller_addresses, "Addresses of the controllers",
                         validate_address);
  option_set.add_integer("shards", options.shard_count, "Number of event-loop threads", {1, kMaxShardCount});
  option_set.add_custom("platform", wire::get_enum_name(options.platform),
                        "physical, or virtual if this machine can be paused or reverted with its memory; "
                        "the default is from CPUID",
                        [&options](const std::string& name) -> Result<> {
                          ASSIGN_OR_RETURN(options.platform, parse_platform(name));
                          return {};
                        });
  option_set.add_duration("busy-poll", options.max_poll_duration,
                          "Time for which a busy event loop polls before it sleeps; 0s never polls",
                          {.max = kMaxPollDuration});

  security::TlsFiles& tls = options.tls.emplace();
  option_set.add_path("tls-ca", tls.ca, "PEM file of the cluster's certificate authority");
  option_set.add_path("tls-cert", tls.certificate, "PEM file of this node's certificate");
  option_set.add_path("tls-key", tls.key, "PEM file of this node's private key");

  option_set.add_string("metrics-listen", options.metrics_address,
                        "Address for /metrics and /healthz: HTTP on loopback, otherwise mutual TLS",
                        validate_address);
  option_set.add_custom("log-level", kLogLevelNames.at(static_cast<size_t>(options.log_level)),
                        "debug, info, warning, error or off",
                        [&options](const std::string& name) -> Result<> {
                          ASSIGN_OR_RETURN(options.log_level, parse_log_level(name));
                          return {};
                        });
  option_set.add_bandwidth("link-speed", options.link_speed,
                           "Speed of the network link, for the floor of a drain; 0 is unknown");
  option_set.add_bandwidth("link-bandwidth", options.link_bandwidth,
                           "For tests: emulated bandwidth in each direction; 0 is unlimited");
  option_set.add_duration("link-delay", options.link_delay, "For tests: emulated delay of sent bytes",
                          {.max = kMaxLinkDelay});
}

Result<> finish_common_options(CommonOptions& options) {
  if (options.name.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "--name is required");
  }
  if (options.data_directory.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "--data-dir is required");
  }
  if (is_wildcard_address(options.listen_address) && options.advertise_address.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--advertise is required, because --listen {} is a wildcard address",
                      options.listen_address);
  }
  return finish_tls_options(options.tls);
}

Result<> validate_address(const std::string& address) {
  const auto parsed = uring::parse_numeric_address(address);
  if (!parsed && parsed.error().code == ErrorCode::kInvalidArgument) {
    return Failure(parsed.error());
  }
  return {};
}

bool is_wildcard_address(const std::string& address) {
  const auto parsed = uring::parse_numeric_address(address);
  const std::string text = parsed ? parsed->front().to_string() : "";
  return text.starts_with("0.0.0.0:") || text.starts_with("[::]:");
}

}  // namespace handoff::daemon
