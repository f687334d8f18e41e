#include "base/runtime/handshake_queue.h"

#include <sys/socket.h>

#include "base/common/log.h"
#include "base/security/tls_stream.h"

namespace handoff::uring {
namespace {

constexpr Duration kRefusalWarningInterval = 10s;

}  // namespace

HandshakeQueue::HandshakeQueue(Limits limits, Handshake handshake)
    : limits_(limits), handshake_(std::move(handshake)) {
  tasks_.spawn(start_handshakes());
  tasks_.spawn(refuse_expired_clients());
}

void HandshakeQueue::add_socket(ConnectedSocket socket) {
  if (clients_.size() == limits_.max_waiting_count) {
    refuse_oldest_client();
  }
  clients_.push_back({std::move(socket), get_time() + limits_.max_wait_duration});
  client_added_.notify_all();
}

Task<> HandshakeQueue::start_handshakes() {
  while (true) {
    Semaphore::Permit started = co_await started_slots_.acquire();
    Semaphore::Permit starting = co_await starting_slots_.acquire();
    while (clients_.empty() || is_peer_closed(clients_.back().socket)) {
      if (clients_.empty()) {
        co_await client_added_.wait();
      } else {
        clients_.pop_back();
      }
    }
    ConnectedSocket socket = std::move(clients_.back().socket);
    clients_.pop_back();
    tasks_.spawn([this, socket = std::move(socket), starting = std::move(starting),
                  started = std::move(started)]() mutable -> Task<> {
      co_await handshake_(std::move(socket), std::move(starting));
    });
  }
}

Task<> HandshakeQueue::refuse_expired_clients() {
  while (true) {
    if (clients_.empty()) {
      co_await client_added_.wait();
    } else if (get_time() < clients_.front().deadline) {
      co_await sleep_until(clients_.front().deadline);
    } else {
      refuse_oldest_client();
    }
  }
}

void HandshakeQueue::refuse_oldest_client() {
  // The send buffer is empty, so this fails only if the client has gone.
  send(clients_.front().socket.descriptor->get(), security::kRefusalRecord.data(),
       security::kRefusalRecord.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  clients_.pop_front();
  ++refusal_count_;
  if (get_time() >= next_warning_time_) {
    next_warning_time_ = get_time() + kRefusalWarningInterval;
    log_warning("refusing TLS handshakes: waiting_count={} total_refusal_count={}", clients_.size(),
                refusal_count_);
  }
}

}  // namespace handoff::uring
