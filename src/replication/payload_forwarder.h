#pragma once

#include <list>

#include "replication/record_window.h"
#include "replication/replica_set.h"

namespace handoff::replication {

// Sends a record's payload to one replica, which copies it to the others. The record's appends wait for that,
// and then name the payload instead of carrying it. After any failure they carry it as usual.
// journal/decisions/payload-forwarding.md has the measurements.
class PayloadForwarder {
 public:
  // on_progress is called when the appends of a record no longer have to wait.
  PayloadForwarder(ReplicaSet& replicas, const RecordWindow& window, std::function<void()> on_progress)
      : replicas_(replicas), window_(window), on_progress_(std::move(on_progress)) {}

  // Returns null if the record takes the direct route. If it is urgent, its predecessors then take that route
  // too. `size` is its size in the window.
  std::shared_ptr<StagedPayload> start_transfer(const WindowRecord& record, uint64_t size);
  // The size of the records whose payloads have been sent, and whose appends still wait for them.
  uint64_t get_in_flight_bytes() const { return in_flight_bytes_; }
  // Ends every wait without calling on_progress.
  void cancel_transfers();

 private:
  struct Transfer {
    // The first one forwards to the others.
    ReplicaList participants;
    std::shared_ptr<StagedPayload> staged;
    uint64_t size = 0;
    BufferList payload;
    Channel channel = kBulkChannel;
    bool is_sent = false;
  };
  using TransferIterator = std::list<Transfer>::iterator;

  ReplicaList select_participants() const;
  void raise_priority(Channel channel);
  Task<> wait_for_window(TransferIterator transfer);
  Task<> run_transfer(TransferIterator transfer, storage_client::FlowControl::Transfer flow_transfer);
  bool check_participants() const;
  Task<> monitor_participants();

  ReplicaSet& replicas_;
  const RecordWindow& window_;
  std::function<void()> on_progress_;
  std::list<Transfer> transfers_;
  uint64_t in_flight_bytes_ = 0;
  TaskScope window_waits_;
  TaskScope transfer_tasks_;
  TaskScope monitor_;
};

}  // namespace handoff::replication
