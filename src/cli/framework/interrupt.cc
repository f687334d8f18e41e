#include "cli/framework/interrupt.h"

#include <atomic>
#include <csignal>

namespace handoff::cli {
namespace {

std::atomic<bool> is_interrupted = false;

}  // namespace

void catch_interrupts() {
  struct sigaction action{};
  action.sa_handler = [](int /*signal_number*/) { is_interrupted = true; };
  action.sa_flags = SA_RESTART | SA_RESETHAND;
  sigaction(SIGINT, &action, nullptr);
  sigaction(SIGTERM, &action, nullptr);
}

Result<> check_interrupt() {
  return is_interrupted ? make_error(ErrorCode::kCancelled, "interrupted") : Result<>();
}

}  // namespace handoff::cli
