#pragma once

#include "tests/simulation/random_faults/fault_context.h"

namespace handoff::sim {

// An operator who attaches, transfers, takes over and detaches one disk, with a verifying client on each
// export.
class StandaloneDisk {
 public:
  // Runs the simulation to create the disk.
  StandaloneDisk(FaultContext& context, GuestOptions options);
  ~StandaloneDisk() { context_.exposure.stop_watching(oracle_); }

  Task<> run_commands(Duration max_interval);
  const Result<>& get_verdict() const { return oracle_.get_verdict(); }
  uint64_t get_transfer_count() const { return transfer_count_; }

 private:
  std::unique_ptr<Guest> connect_client(const v1::Attachment& attachment);
  Task<> transfer_disk(std::string host_name);

  FaultContext& context_;
  VmOracle oracle_;
  uint64_t transfer_count_ = 0;
  // The export of client_.
  v1::Attachment owner_;
  std::unique_ptr<Guest> client_;
  // It keeps issuing requests, which must not be served.
  std::unique_ptr<Guest> previous_client_;
};

}  // namespace handoff::sim
