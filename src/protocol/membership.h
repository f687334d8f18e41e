#pragma once

#include <algorithm>
#include <vector>

#include "base/common/identifiers.h"
#include "base/common/result.h"
#include "base/io/network.h"
#include "protocol/layout.pb.h"

namespace handoff::wire {

// Returns members and next_members without duplicates.
std::vector<StorageServer> list_servers(const Membership& membership);

bool contains_server(const auto& servers, ServerId server_id) {
  return std::ranges::find(servers, uint64_t{server_id}, &StorageServer::server_id) != servers.end();
}

// Whether members or next_members contains the server.
inline bool has_server(const Membership& membership, ServerId server_id) {
  return contains_server(membership.members(), server_id) ||
         contains_server(membership.next_members(), server_id);
}

// Returns whether the servers that satisfy predicate(const StorageServer&) form a quorum.
template <typename Predicate>
bool has_quorum(const Membership& membership, Predicate predicate) {
  const auto has_majority = [&](const auto& servers) {
    return 2 * std::count_if(servers.begin(), servers.end(), predicate) > servers.size();
  };
  return has_majority(membership.members()) &&
         (membership.next_members().empty() || has_majority(membership.next_members()));
}

// Returns the shard of `server` that serves log_id. Precondition: `server` is valid.
Endpoint get_log_endpoint(const StorageServer& server, LogId log_id);

// Sets the address_version of a server that has reported `reported`. A new version is at least wall_time_ns,
// so that it also exceeds the versions that the catalog has lost.
void assign_address_version(StorageServer& reported, const StorageServer& recorded, int64_t wall_time_ns);

// Differs between two copies of a membership if one has an outdated address.
uint64_t sum_address_versions(const Membership& membership);

// These check messages from the network before other code relies on their fields.
Result<> validate_server(const StorageServer& server);
Result<> validate_membership(const Membership& membership);
Result<> validate_layout(const GroupLayout& layout);

}  // namespace handoff::wire
