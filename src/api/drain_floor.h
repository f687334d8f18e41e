#pragma once

// The bandwidth floor of a drain, for the controller, its dry runs and the benchmark.

#include <optional>
#include <vector>

#include "base/common/clock.h"
#include "protocol/memory.pb.h"

namespace handoff::api {

// A bandwidth of 0 is unlimited.
struct DrainWork {
  struct Source {
    // Populated RAM and its unavoidable resends.
    double memory_bytes = 0;
    double dirty_bytes = 0;
    // The mean rate at which its guests add dirty data during the drain.
    double write_bytes_per_second = 0;
    double link_bytes_per_second = 0;
  };

  std::vector<Source> sources;
  // Of the guests on all other hosts.
  double other_write_bytes_per_second = 0;
  // The link of each host that may receive VMs.
  std::vector<double> destination_bandwidths;
  // Of each storage server: the lower of its device's and its link's.
  std::vector<double> storage_bandwidths;
};

// Returns the lower of two bandwidths, of which 0 is unlimited.
double get_lower_bandwidth(double first, double second);

// Returns the bytes of the later passes of a completed copy, had it had a link of link_bytes_per_second to
// itself, but at most those that it did send. Returns 0 for an unlimited link.
double compute_unavoidable_resent_bytes(const wire::MemoryProgress& copy, double link_bytes_per_second);

// Returns the shortest time in which each source's link carries its RAM and dirty data once, the
// destinations' links carry all RAM, and storage takes all dirty data three times. The guests' writes take
// their share of each link and of storage meanwhile. Returns nullopt if none of these has a limit.
std::optional<Duration> compute_drain_floor(const DrainWork& work);

}  // namespace handoff::api
