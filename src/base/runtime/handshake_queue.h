#pragma once

#include <deque>
#include <functional>

#include "base/io/sync.h"
#include "base/uring/socket_stream.h"

namespace handoff::uring {

// Decides when the TLS handshakes of one listener start. One that has started is never cancelled for another.
// The newest client comes first: under overload the oldest would be about to close its connection.
class HandshakeQueue {
 public:
  struct Limits {
    // Handshakes that have started, and whose first step has not ended. The later steps wait behind these.
    size_t max_starting_count = 4;
    size_t max_started_count = 2048;
    // At either limit, the oldest client is refused. The duration is half of a client's handshake timeout.
    size_t max_waiting_count = 16384;
    Duration max_wait_duration = 5s;
  };
  // Performs a handshake, and resets `starting` after the first step.
  using Handshake = std::function<Task<>(ConnectedSocket socket, Semaphore::Permit starting)>;

  HandshakeQueue(Limits limits, Handshake handshake);

  // Precondition: `socket` is readable.
  void add_socket(ConnectedSocket socket);

 private:
  struct WaitingClient {
    ConnectedSocket socket;
    TimePoint deadline;
  };

  Task<> start_handshakes();
  Task<> refuse_expired_clients();
  void refuse_oldest_client();

  const Limits limits_;
  const Handshake handshake_;
  Semaphore starting_slots_{limits_.max_starting_count};
  Semaphore started_slots_{limits_.max_started_count};
  std::deque<WaitingClient> clients_;
  Condition client_added_;
  uint64_t refusal_count_ = 0;
  TimePoint next_warning_time_ = TimePoint::min();
  TaskScope tasks_;
};

}  // namespace handoff::uring
