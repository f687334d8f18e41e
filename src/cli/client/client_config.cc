#include "cli/client/client_config.h"

#include <toml++/toml.h>

#include <sstream>

#include "base/common/units.h"
#include "base/config/document.h"
#include "base/uring/socket_address.h"
#include "cli/client/atomic_file.h"

namespace handoff::client {
namespace {

std::vector<std::string> read_controller_addresses(const config::Table& root) {
  std::vector<std::string> addresses = root.get_strings("controllers");
  if (addresses.empty()) {
    root.reject_key("controllers", "expected at least one HOST:PORT");
  }
  for (const std::string& address : addresses) {
    if (const auto parsed = uring::parse_numeric_address(address); !parsed && !is_transient(parsed.error())) {
      root.reject_key("controllers", parsed.error().message);
    }
  }
  return addresses;
}

}  // namespace

Result<ClientConfig> load_client_config(const std::string& path) {
  ASSIGN_OR_RETURN(const auto document, config::Document::load_file(path));
  const config::Table root = document.get_root();
  ClientConfig config;
  config.controller_addresses = read_controller_addresses(root);
  if (root.contains("tls_ca") || root.contains("tls_cert") || root.contains("tls_key")) {
    config.tls = {root.get_path("tls_ca"), root.get_path("tls_cert"), root.get_path("tls_key")};
  }
  config.failover_timeout = root.get_duration("failover_timeout", config.failover_timeout, {.max = 24h});
  config.local_cluster_directory = root.get_path("local_cluster_dir", "");
  RETURN_IF_ERROR(document.finish());
  return config;
}

Result<> save_client_config(const ClientConfig& config, const std::string& path) {
  toml::array addresses;
  addresses.insert(addresses.cend(), config.controller_addresses.begin(), config.controller_addresses.end());
  toml::table root{{"controllers", addresses},
                   {"failover_timeout", format_duration(config.failover_timeout)}};
  if (config.tls) {
    root.insert("tls_ca", config.tls->ca);
    root.insert("tls_cert", config.tls->certificate);
    root.insert("tls_key", config.tls->key);
  }
  if (!config.local_cluster_directory.empty()) {
    root.insert("local_cluster_dir", config.local_cluster_directory);
  }
  std::ostringstream text;
  text << toml::toml_formatter(root, toml::format_flags::allow_unicode_strings) << '\n';
  return write_file_atomically(path, text.str());
}

}  // namespace handoff::client
