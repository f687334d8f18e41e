#pragma once

#include <boost/intrusive/list.hpp>
#include <functional>

#include "base/io/executor.h"
#include "protocol/io_waits.h"

namespace handoff::attachment {

enum class RequestKind { kRead, kWrite, kFlush };

struct RequestType {
  const char* name = "";
  RequestKind kind = RequestKind::kRead;
  // What the request waits for once the cache has it.
  wire::IoWaitCause cause = wire::IO_WAIT_CAUSE_STORAGE;
  // Further requests may continue the same request of the guest.
  bool is_fragment = false;
};

// Times the guest requests of one group, and passes the slow ones to an observer. It reads no clock for a
// request that does not wait.
class RequestTimer {
 public:
  class Request
      : public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    Request(RequestTimer& timer, size_t index, const RequestType& type)
        : disk_index(index), operation(type.name), cause_(type.cause) {
      timer.requests_.push_back(*this);
    }

    void begin_wait(wire::IoWaitCause cause) {
      if (cause != cause_) {
        longest_wait_ = get_longest_wait();
        cause_ = cause;
        wait_start_time_ = get_time();
      }
    }
    wire::IoWaitCause get_main_cause() const { return get_longest_wait().second; }

    const TimePoint start_time = Executor::get_current().get_turn_start_time();
    const size_t disk_index;
    const char* const operation;

   private:
    using Wait = std::pair<Duration, wire::IoWaitCause>;

    Wait get_longest_wait() const {
      return std::max(longest_wait_, Wait(get_time() - wait_start_time_, cause_));
    }

    wire::IoWaitCause cause_;
    TimePoint wait_start_time_ = start_time;
    // Of those that have ended.
    Wait longest_wait_;
  };

  void set_observer(std::function<void(const Request&)> observer) { observer_ = std::move(observer); }

  void report_request(const Request& request, Duration min_duration = wire::kMinRecordedIoWait) const {
    if (Executor::get_current().get_turn_start_time() - request.start_time >= min_duration && observer_) {
      observer_(request);
    }
  }

  // A request that never ends is reported only this way.
  void report_oldest_request() const {
    if (!requests_.empty()) {
      report_request(requests_.front(), 1s);
    }
  }

 private:
  boost::intrusive::list<Request, boost::intrusive::constant_time_size<false>> requests_;
  std::function<void(const Request&)> observer_;
};

}  // namespace handoff::attachment
