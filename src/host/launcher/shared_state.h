#pragma once

// The interface between the launcher and its daemon. A launcher outlives upgrades of the daemon, so a later
// version may only append fields and add commands.

#include <sys/types.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <string>

#include "base/common/clock.h"
#include "base/uring/descriptor_store.h"

namespace handoff::launcher {

// Set in the daemon's environment. Its value is that of format_descriptors.
inline constexpr char kDescriptorsVariable[] = "HANDOFF_LAUNCHER_DESCRIPTORS";
inline constexpr char kConnectionName[] = "launcher.connection";
inline constexpr char kSharedStateName[] = "launcher.state";
// Of its memfd.
inline constexpr char kSharedMemoryName[] = "handoff-launcher";
// The executable and the contents of --config of the last daemon that has served.
inline constexpr char kRetainedProgramName[] = "retained.program";
inline constexpr char kRetainedConfigName[] = "retained.config";
inline std::string make_lock_name(const std::string& data_directory) { return "lock." + data_directory; }

// The daemon's exit code after Command::kReload.
inline constexpr int kReloadExitCode = 75;
inline constexpr Duration kHeartbeatInterval = 250ms;
// A daemon that serves for this long ends a crash loop.
inline constexpr Duration kStableDuration = 1s;
// In a crash loop, one in this many daemons has the installed program and config.
inline constexpr uint64_t kCrashLoopPeriod = 4;

// The launcher's messages on the connection of the DescriptorStore.
enum class Command : char { kStop = 'S', kReload = 'R' };

struct Heartbeat {
  // 0 while the event loop is not monitored.
  std::atomic<pid_t> thread_id;
  std::atomic<uint64_t> count;
};

// The contents of a memfd that both processes map. All fields start as 0.
struct SharedState {
  static constexpr uint32_t kFormatVersion = 1;

  // The launcher writes these while no daemon runs.
  uint32_t format_version;
  // Of the daemons before the current one.
  std::atomic<uint64_t> start_count;
  std::atomic<uint64_t> crash_count;
  // When the last daemon that served had exited, on CLOCK_BOOTTIME.
  int64_t exit_time_ns;
  // Null-terminated. Empty unless the previous daemon has crashed.
  std::array<char, 256> crash_cause;

  // The daemon writes the rest, and the launcher resets it before each start.
  std::atomic<bool> is_serving;
  // The daemon stops itself because the launcher is stopped.
  std::atomic<bool> needs_sigcont;
  // 0 disables the detection.
  std::atomic<int64_t> hang_timeout_ns;
  // By shard index.
  std::array<Heartbeat, 256> heartbeats;

  // The daemon writes these, and nothing resets them.
  // Of the reloads that a daemon has refused. It is incremented after refusal_cause has been written.
  std::atomic<uint64_t> refusal_count;
  // Null-terminated.
  std::array<char, 256> refusal_cause;
  // A daemon may have adopted guests or acknowledged a write.
  std::atomic<bool> has_clients;
  // crash_count when a daemon had last served for kStableDuration.
  std::atomic<uint64_t> stable_crash_count;

  // Whether the next daemon has the retained program and config instead of the installed files. A crash loop
  // also tries those files, in which the operator may have corrected its cause.
  bool should_use_retained_files() const {
    return crash_cause.front() != 0 && (crash_count - stable_crash_count) % kCrashLoopPeriod != 0;
  }
};

// It extends the memory of an earlier version's launcher. The mapping is never removed.
Result<SharedState*> map_shared_state(const uring::Descriptor& memory);

// Returns "NUMBER:HEXADECIMAL_NAME" for each entry, separated by commas.
std::string format_descriptors(const uring::NamedDescriptors& descriptors);
// Takes ownership of the descriptors that `text` lists.
Result<uring::NamedDescriptors> parse_descriptors(std::string_view text);

}  // namespace handoff::launcher
