#pragma once

#include "base/io/sync.h"
#include "host/hypervisor/qemu/monitor/qmp_client.h"
#include "host/hypervisor/qemu/state.pb.h"

namespace handoff::qemu {

// The last kConsoleSize bytes of a guest's serial output.
class Console {
 public:
  // Without a ring buffer, the history stays empty.
  Console(QmpClient& monitor, bool has_ring_buffer) : monitor_(monitor), has_ring_buffer_(has_ring_buffer) {}

  // Makes the fetches read the ring buffer's log file, which outlives QEMU, from `offset`.
  void use_log(std::string path, uint64_t offset);
  std::optional<uint64_t> get_log_offset() const { return log_offset_; }

  // Moves new output from QEMU's ring buffer into the history. QEMU returns each byte only once, so the fetch
  // continues if its caller is cancelled.
  Task<Result<>> fetch_output();
  // Returns the history from `offset`, or all of it if that offset has been discarded.
  std::string get_output(uint64_t offset) const;
  void append_output(std::string_view new_output);
  uint64_t get_start_offset() const { return start_offset_; }
  uint64_t get_id() const { return id_; }
  void set_id(uint64_t id) { id_ = id; }

  void save_history(GuestState& state) const;
  void load_history(const GuestState& state);

 private:
  Task<Result<>> read_ring_buffer();
  Task<Result<>> read_log();

  QmpClient& monitor_;
  bool has_ring_buffer_;
  uint64_t id_ = 0;
  uint64_t start_offset_ = 0;
  std::string output_;
  std::string log_path_;
  std::optional<uint64_t> log_offset_;
  Semaphore log_mutex_{1};
  TaskScope fetches_;
};

}  // namespace handoff::qemu
