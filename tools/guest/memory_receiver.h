#pragma once

#include "base/io/network.h"
#include "base/io/sync.h"
#include "tools/guest/guest_memory.h"

namespace handoff::guest {

// Receives and verifies the RAM of an incoming stand-in guest.
class MemoryReceiver {
 public:
  // Accepts channel_count connections on `listener`.
  MemoryReceiver(const GuestMemory& memory, std::unique_ptr<Listener> listener, size_t channel_count);

  // Returns when every channel has ended. Fails with kCorruption unless each page has arrived intact, with
  // the version that it has after write_count writes.
  Task<Result<>> wait_until_loaded(uint64_t boot_id, uint64_t write_count);
  // Closes the channels, and fails the calls in progress.
  void cancel();

 private:
  Task<> accept_channels(std::unique_ptr<Listener> listener);
  Task<> receive_channel(std::unique_ptr<Stream> stream);
  Task<Result<>> receive_runs(Stream& stream);
  Result<> record_run(const PageRunHeader& header, const Buffer& contents);

  const GuestMemory& memory_;
  size_t open_channel_count_;
  // 1 more than the version of each page, or 0 until it has arrived.
  std::vector<uint64_t> received_versions_;
  // With these, the final check takes constant time.
  uint64_t received_page_count_ = 0;
  uint64_t version_sum_ = 0;
  std::optional<uint64_t> boot_id_;
  const Future<Result<>> result_;
  TaskScope tasks_;
};

}  // namespace handoff::guest
