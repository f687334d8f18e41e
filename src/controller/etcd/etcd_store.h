#pragma once

#include "base/io/runtime.h"
#include "base/security/tls_files.h"
#include "controller/metadata/metadata_store.h"

namespace handoff::controller {

// Returns a store that uses one of `endpoints` ("host:port") at a time, and the next one when a call fails.
// It connects on first use. It also compacts etcd's history, which otherwise grows until etcd is full.
Result<std::unique_ptr<MetadataStore>> connect_to_etcd(Runtime& runtime,
                                                       const std::vector<std::string>& endpoints,
                                                       const std::optional<security::TlsFiles>& tls);

}  // namespace handoff::controller
