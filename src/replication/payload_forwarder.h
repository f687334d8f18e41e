#pragma once

#include <list>

#include "replication/record_window.h"
#include "replication/replica_set.h"

namespace handoff::replication {

// Sends a record's payload to one replica, which copies it to the others. The record's appends wait for that,
// and then name the payload instead of carrying it. After any failure they carry it as usual.
// journal/payload-forwarding.md has the measurements.
class PayloadForwarder {
 public:
  // on_progress is called when the appends of a record no longer have to wait.
  PayloadForwarder(ReplicaSet& replicas, const RecordWindow& window, std::function<void()> on_progress)
      : replicas_(replicas), window_(window), on_progress_(std::move(on_progress)) {}

  // Returns null if fewer than two replicas can take part.
  std::shared_ptr<StagedPayload> start_transfer(const BufferList& payload);
  // Ends every wait without calling on_progress.
  void cancel_transfers();

 private:
  struct Transfer {
    // The first one forwards to the others.
    ReplicaList participants;
    std::shared_ptr<StagedPayload> staged;
  };
  using TransferIterator = std::list<Transfer>::iterator;

  ReplicaList select_participants() const;
  Task<> run_transfer(TransferIterator transfer, BufferList payload);
  bool check_participants() const;
  Task<> monitor_participants();

  ReplicaSet& replicas_;
  const RecordWindow& window_;
  std::function<void()> on_progress_;
  std::list<Transfer> transfers_;
  TaskScope transfer_tasks_;
  TaskScope monitor_;
};

}  // namespace handoff::replication
