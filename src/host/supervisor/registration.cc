#include "host/supervisor/registration.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>

#include <algorithm>

#include "base/common/log.h"
#include "base/uring/descriptor_passing.h"
#include "base/uring/system_call.h"

namespace handoff::supervisor {
namespace {

using uring::check_system_call;

constexpr uint32_t kFormatVersion = 1;

// In the machine's byte order. The timer is attached with SCM_RIGHTS.
struct Message {
  uint32_t format_version = kFormatVersion;
  int32_t pid = 0;
  uint64_t start_time = 0;
};

}  // namespace

Result<DeadlineTimer> DeadlineTimer::create() {
  const int number = timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC);
  RETURN_IF_ERROR(check_system_call(number, "create", "a timerfd"));
  return DeadlineTimer(std::make_shared<uring::Descriptor>(number));
}

// These two bypass the C library, whose wrappers libfaketime shifts by the wall clock's offset.
void DeadlineTimer::set_deadline(TimePoint deadline) const {
  // A zero value would disarm the timer.
  const Duration time = std::max<Duration>(deadline.time_since_epoch(), 1ns);
  const itimerspec value{.it_value = {.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()}};
  HANDOFF_CHECK(syscall(SYS_timerfd_settime, get_descriptor(), TFD_TIMER_ABSTIME, &value, nullptr) == 0,
                "timerfd_settime failed: errno={}", errno);
}

bool DeadlineTimer::has_expired() const {
  itimerspec value{};
  syscall(SYS_timerfd_gettime, get_descriptor(), &value);
  return value.it_value.tv_sec == 0 && value.it_value.tv_nsec == 0;
}

void DeadlineTimer::set_supervisor_pid(pid_t pid) const { fcntl(get_descriptor(), F_SETOWN, pid); }

pid_t DeadlineTimer::get_supervisor_pid() const { return fcntl(get_descriptor(), F_GETOWN); }

Result<> send_registration(const uring::Descriptor& connection, const Registration& registration) {
  const Message message{.pid = registration.process.pid, .start_time = registration.process.start_time};
  return uring::send_descriptor(connection, std::as_bytes(std::span(&message, 1)),
                                registration.timer.get_descriptor(), kProgramName);
}

Result<Registration> receive_registration(const uring::Descriptor& connection) {
  Message message;
  auto [size, timer] = uring::receive_descriptor(connection, std::as_writable_bytes(std::span(&message, 1)));
  RETURN_IF_ERROR(check_system_call(size, "receive", "a registration"));
  if (size != sizeof(message) || message.format_version != kFormatVersion || !timer) {
    return make_error(ErrorCode::kProtocolError, "invalid registration: size={} format_version={}", size,
                      message.format_version);
  }
  return Registration{{message.pid, message.start_time}, DeadlineTimer(std::move(timer))};
}

}  // namespace handoff::supervisor
