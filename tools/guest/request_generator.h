#pragma once

#include <optional>

#include "host/hypervisor/workload/guest.pb.h"
#include "tools/checker/format/event.h"
#include "tools/guest/random.h"
#include "tools/guest/working_set.h"

namespace handoff::guest {

// Decides what each request does. Every result is a function of the guest's state alone.
class RequestGenerator {
 public:
  struct Arrival {
    checker::Request request;
    // The next GuestState::sequential_offset; empty for a request to the base image's hot set.
    std::optional<uint64_t> sequential_offset;
  };

  // `config` must outlive this object. Precondition: its spec is resolved, and it has non-empty disks.
  explicit RequestGenerator(const wire::CreateGuestRequest& config);

  Arrival generate_arrival(const wire::GuestState& state) const;
  // Returns a read of the latest written data, and a write.
  std::vector<checker::Request> generate_resume_probes(const wire::GuestState& state) const;

  // The writes of the aging passes come first.
  uint64_t get_initial_dirty_request_count() const { return initial_dirty_request_count_; }
  checker::Request generate_initial_dirty_write(uint64_t index) const;

 private:
  struct DiskRegions {
    WorkingSet working_set;
    WorkingSet initial_dirty_set;
    std::optional<WorkingSet> base_hot_set;
  };

  struct DiskAgingPass {
    const wire::AgingPass* spec;
    size_t disk_index;
    ScatteredOrder order;
  };

  DiskRegions make_regions(const wire::GuestDisk& disk) const;
  uint64_t get_initial_dirty_request_size() const;
  uint64_t generate_size(Random& random) const;
  uint64_t generate_offset(Random& random, const WorkingSet& set) const;

  const wire::CreateGuestRequest& config_;
  const wire::WorkloadSpec& spec_;
  double total_size_weight_ = 0;
  uint64_t chunk_size_;
  std::vector<DiskRegions> disks_;
  std::vector<DiskAgingPass> aging_passes_;
  uint64_t initial_dirty_request_count_ = 0;
};

}  // namespace handoff::guest
