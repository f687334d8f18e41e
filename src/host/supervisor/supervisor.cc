#include "host/supervisor/supervisor.h"

#include <poll.h>
#include <sys/socket.h>

#include <csignal>
#include <list>
#include <map>
#include <utility>
#include <vector>

#include "base/process/process_handle.h"
#include "host/supervisor/kill_pipe.h"
#include "host/supervisor/registration.h"

namespace handoff::supervisor {
namespace {

using uring::Descriptor;
using uring::SharedDescriptor;

// Neither the renewal of an expired timer nor the end of a descriptor shortage causes an event.
constexpr int kPollIntervalMs = 10;

bool is_readable(const Descriptor& descriptor) {
  pollfd entry{.fd = descriptor.get(), .events = POLLIN};
  return poll(&entry, 1, 0) > 0;
}

struct Guest {
  uring::ProcessHandle process;
  DeadlineTimer timer;
  // Null once the daemon has closed it.
  SharedDescriptor connection;
  // The guest never runs without a supervisor, because a frozen daemon cannot start the next one.
  KillPipe stop_pipe{SIGSTOP};
  // 0 before the first one.
  int last_signal = 0;
  bool is_released = false;
};

class Supervisor {
 public:
  explicit Supervisor(const Descriptor& listener) : listener_(listener) {}

  // Returns false if nothing is left to supervise.
  bool update_state() {
    accept_connections();
    new_connections_.remove_if(
        [this](const SharedDescriptor& connection) { return try_register(connection); });
    std::erase_if(guests_, [](const auto& entry) { return entry.second.process.has_exited(); });
    for (auto& [pid, guest] : guests_) {
      update_guest(guest);
    }
    std::erase_if(guests_, [](const auto& entry) { return entry.second.is_released; });
    return !guests_.empty() || !new_connections_.empty();
  }

  void wait_for_event() const {
    std::vector<pollfd> entries;
    const auto add_entry = [&](int descriptor) { entries.push_back({.fd = descriptor, .events = POLLIN}); };
    // The listener stays readable while accept fails.
    if (!has_accept_failed_) {
      add_entry(listener_.get());
    }
    for (const SharedDescriptor& connection : new_connections_) {
      add_entry(connection->get());
    }
    int timeout_ms = has_accept_failed_ ? kPollIntervalMs : -1;
    for (const auto& [pid, guest] : guests_) {
      add_entry(guest.process.get_descriptor()->get());
      if (guest.connection) {
        add_entry(guest.connection->get());
      }
      if (guest.last_signal == SIGSTOP) {
        timeout_ms = kPollIntervalMs;
      } else {
        add_entry(guest.timer.get_descriptor());
      }
    }
    poll(entries.data(), entries.size(), timeout_ms);
  }

 private:
  void accept_connections() {
    for (int number = 0; (number = accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC)) >= 0;) {
      new_connections_.push_back(std::make_shared<Descriptor>(number));
    }
    has_accept_failed_ = errno != EAGAIN;
  }

  // Returns false if the message has not arrived. The daemon notices a refusal by the closed connection.
  bool try_register(const SharedDescriptor& connection) {
    if (!is_readable(*connection)) {
      return false;
    }
    const Result<Registration> registration = receive_registration(*connection);
    if (!registration) {
      return true;
    }
    if (const auto process = uring::ProcessHandle::open(registration->process)) {
      registration->timer.set_supervisor_pid(getpid());
      Guest guest{*process, registration->timer, connection};
      std::ignore = guest.stop_pipe.arm(registration->process.pid);
      if (auto previous = guests_.extract(registration->process.pid)) {
        std::ignore = previous.mapped().stop_pipe.disarm();
      }
      guests_.emplace(registration->process.pid, std::move(guest));
    }
    return true;
  }

  static void update_guest(Guest& guest) {
    const int signal_number = guest.timer.has_expired() ? SIGSTOP : SIGCONT;
    if (std::exchange(guest.last_signal, signal_number) != signal_number) {
      std::ignore = guest.process.send_signal(signal_number);
    }
    if (guest.connection && is_readable(*guest.connection)) {
      char message = 0;
      guest.is_released = recv(guest.connection->get(), &message, 1, MSG_DONTWAIT) > 0;
      guest.connection.reset();
      if (guest.is_released) {
        std::ignore = guest.stop_pipe.disarm();
        std::ignore = guest.process.send_signal(SIGCONT);
      }
    }
  }

  const Descriptor& listener_;
  bool has_accept_failed_ = false;
  std::list<SharedDescriptor> new_connections_;
  std::map<pid_t, Guest> guests_;
};

}  // namespace

void supervise_processes(const Descriptor& listener) {
  Supervisor supervisor(listener);
  while (supervisor.update_state()) {
    supervisor.wait_for_event();
  }
}

}  // namespace handoff::supervisor
