#pragma once

#include "hypervisor/qemu/qmp_client.h"
#include "hypervisor/qemu/state.pb.h"

namespace handoff::qemu {

// The last kConsoleSize bytes of a guest's serial output.
class Console {
 public:
  explicit Console(QmpClient& monitor) : monitor_(monitor) {}

  // Moves new output from QEMU's ring buffer into the history. QEMU returns each byte only once, so the fetch
  // continues if its caller is cancelled.
  Task<Result<>> fetch_output();
  // Returns the history from `offset`, or all of it if that offset has been discarded.
  std::string get_output(uint64_t offset) const;

  const ConsoleHistory& get_history() const { return history_; }
  void set_history(ConsoleHistory history) { history_ = std::move(history); }

 private:
  Task<Result<>> read_ring_buffer();

  QmpClient& monitor_;
  ConsoleHistory history_;
  TaskScope fetches_;
};

}  // namespace handoff::qemu
