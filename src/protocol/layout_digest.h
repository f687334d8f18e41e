#pragma once

#include <boost/container_hash/hash.hpp>

#include "base/common/identifiers.h"

namespace handoff::wire {

// The parts of a log's layout that UpdateLayoutRequest can change.
struct LogLayoutVersion {
  LogId log_id;
  uint64_t membership_number = 0;
  // Both are sums over the members and the next members.
  uint64_t address_version_sum = 0;
  uint64_t declared_lost_id_sum = 0;
};

// Returns the log's term of GroupStatus.layout_digest. Two versions that disagree on this function only send
// layouts that are not needed.
inline uint64_t hash_log_layout(const LogLayoutVersion& version) {
  return boost::hash_value(std::tuple(uint64_t{version.log_id}, version.membership_number,
                                      version.address_version_sum, version.declared_lost_id_sum));
}

}  // namespace handoff::wire
