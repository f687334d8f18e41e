#pragma once

#include <libvirt/libvirt.h>

#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>

#include "base/io/runtime.h"
#include "base/io/sync.h"

namespace handoff::qemu {

using DomainHandle = std::shared_ptr<virDomain>;

// Returns the error of this thread's last libvirt call. A missing domain is kNotFound.
Failure make_libvirt_error(std::string_view operation);
// Fails if `status` is negative.
Result<> check_libvirt_call(int status, std::string_view operation);
// Both take ownership of the result of a libvirt call, and fail if it is null.
Result<DomainHandle> take_domain(virDomainPtr domain, std::string_view operation);
Result<std::string> take_string(char* text, std::string_view operation);

// A connection to libvirt. Its methods block.
class Session {
 public:
  explicit Session(std::string uri) : uri_(std::move(uri)) {}

  // Connects again if libvirtd has restarted.
  Result<std::shared_ptr<virConnect>> get_connection();
  Result<DomainHandle> find_domain(const std::string& uuid);
  // `flags` are those of virConnectListAllDomains.
  Result<std::vector<DomainHandle>> list_domains(unsigned flags);
  // Subscribes to the first stop of `domain`, which belongs to the current connection.
  Result<> watch_for_stop(const DomainHandle& domain);
  // Returns its virDomainEventStoppedDetailType, or nullopt if it does not arrive soon.
  std::optional<int> wait_for_stop_event() const;

 private:
  std::string uri_;
  std::shared_ptr<virConnect> connection_;
  std::shared_future<int> stop_detail_;
  // Unsubscribes on destruction.
  std::shared_ptr<void> subscription_;
};

// Lets threads that may outlive a shard run functions on it.
class Mailbox {
 public:
  explicit Mailbox(Runtime& runtime) : runtime_(&runtime) {}

  // Has no effect after close.
  void post(std::function<void()> function);
  void close();

 private:
  std::mutex mutex_;
  Runtime* runtime_;
};

// Runs blocking calls of libvirt in order, on a thread and a connection of its own. They have no timeout, so
// a frozen libvirtd would exhaust the runtime's worker threads and prevent the daemon's exit. While the
// system refuses that thread, each method tries to create it, `call` fails, and the queued functions wait.
class Client {
 public:
  Client(std::shared_ptr<Mailbox> mailbox, std::string uri);
  // The queued functions still run.
  ~Client() { enqueue(nullptr); }
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;

  // `function` must own everything that it uses.
  void enqueue(std::function<void(Session&)> function);

  // Returns the Result of function(Session&). If the caller is cancelled before its start, it does not run.
  template <typename Function>
  Task<std::invoke_result_t<Function&, Session&>> call(Function function) {
    CO_RETURN_IF_ERROR(start_thread());
    const Future<std::invoke_result_t<Function&, Session&>> result;
    const auto caller = std::make_shared<bool>();
    enqueue([result, mailbox = mailbox_, weak_caller = std::weak_ptr(caller),
             function = std::move(function)](Session& session) mutable {
      if (!weak_caller.expired()) {
        mailbox->post([result, value = function(session)] { result.set_value(value); });
      }
    });
    co_return co_await result.wait();
  }

 private:
  struct Queue {
    std::mutex mutex;
    std::condition_variable changed;
    // A null function ends the thread.
    std::deque<std::function<void(Session&)>> functions;
  };

  // Has no effect after its first success.
  Result<> start_thread();

  std::shared_ptr<Mailbox> mailbox_;
  const std::string uri_;
  std::shared_ptr<Queue> queue_ = std::make_shared<Queue>();
  bool has_thread_ = false;
};

}  // namespace handoff::qemu
