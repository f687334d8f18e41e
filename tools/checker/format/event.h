#pragma once

// The history format, which docs/reference/guests-and-checker.md specifies. Enumerator values are part of it.

#include <string>
#include <string_view>

#include "tools/checker/format/sector.h"

namespace handoff::checker {

inline constexpr std::string_view kHistoryFileExtension = ".history";
// The last character is the format version.
inline constexpr std::array<char, 8> kHistoryMagic{'H', 'O', 'H', 'I', 'S', 'T', '0', '1'};

// Precedes the event log in a history file.
struct HistoryFileHeader {
  std::array<char, 8> magic = kHistoryMagic;
  uint64_t log_size = 0;
  // Nonzero if later events were not recorded.
  uint64_t is_truncated = 0;
};

// Applies to recorded times and durations. The sum of two valid ones does not overflow.
constexpr bool is_time_valid(int64_t nanoseconds) { return nanoseconds >= 0 && nanoseconds <= INT64_MAX / 2; }

struct DiskInfo {
  std::string name;
  uint64_t volume_id = 0;
  uint64_t base_size = 0;
};

// One copy of a VM: its stay on one host.
struct CopyInfo {
  std::string vm_name;
  std::string host_name;
  // Random, and kept across migrations.
  uint64_t boot_id = 0;
  // The ownership epoch at boot, which orders the boots of a disk.
  uint64_t boot_epoch = 0;
  // The number of requests that earlier copies of this boot submitted.
  uint64_t first_counter = 0;
  // Nanoseconds since the Unix epoch, like every time in a decoded history.
  int64_t start_time = 0;
  std::vector<DiskInfo> disks;
};

enum class Operation : uint8_t { kRead, kWrite, kDiscard, kFlush };
enum class Purpose : uint8_t { kWorkload, kInitialDirty, kResumeProbe };

struct Request {
  Operation operation = Operation::kRead;
  Purpose purpose = Purpose::kWorkload;
  bool is_fua = false;
  uint16_t disk_index = 0;
  uint32_t sector_count = 0;
  uint64_t first_sector = 0;
  // Between the scheduled time and the submission.
  int64_t queue_delay_ns = 0;

  uint64_t get_end_sector() const { return first_sector + sector_count; }
  bool is_mutation() const { return operation == Operation::kWrite || operation == Operation::kDiscard; }
};

enum class EventKind : uint8_t {
  kSubmit = 1,    // The request takes the next counter value.
  kComplete = 2,  // A request whose connection closed has neither kComplete nor kFail.
  kFail = 3,
  kDrop = 4,  // Arrivals were dropped from a full backlog, or at exit.
  kStop = 5,
  kPauseEnd = 6,  // The read and the write issued at resume have completed.
  kExit = 7,
};

struct Event {
  EventKind kind = EventKind::kExit;
  // Since the copy's previous event, or since its start_time.
  int64_t elapsed_ns = 0;
  Request request;              // kSubmit
  uint64_t counter = 0;         // kComplete, kFail
  std::vector<SectorRun> runs;  // kComplete of a read, after toggle_run_encoding
  uint64_t dropped_count = 0;   // kDrop
  int64_t stall_ns = 0;         // kStop: the duration of the I/O stall that ran into it
};

// Converts a run to or from its recorded form, in which the usual IDs are 0 and take one byte each.
inline void toggle_run_encoding(SectorRun& run, uint64_t volume_id, uint64_t boot_id) {
  if (run.kind == ContentKind::kGuestData) {
    run.owner_id ^= volume_id;
    run.boot_id ^= boot_id;
  }
}

// The transfer_fields overloads give the field order to both the encoder and the decoder of codec.h.
void transfer_fields(auto& codec, DiskInfo& disk) { codec(disk.name, disk.volume_id, disk.base_size); }

void transfer_fields(auto& codec, CopyInfo& copy) {
  codec(copy.vm_name, copy.host_name, copy.boot_id, copy.boot_epoch, copy.first_counter, copy.start_time,
        copy.disks);
}

void transfer_fields(auto& codec, SectorRun& run) {
  codec(run.kind, run.sector_count);
  if (run.kind == ContentKind::kGuestData || run.kind == ContentKind::kImageData) {
    codec(run.owner_id, run.displacement, run.boot_id, run.counter);
  }
}

void transfer_fields(auto& codec, Request& request) {
  codec(request.operation, request.purpose, request.is_fua, request.disk_index, request.sector_count,
        request.first_sector, request.queue_delay_ns);
}

void transfer_fields(auto& codec, Event& event) {
  codec(event.kind, event.elapsed_ns);
  switch (event.kind) {
    case EventKind::kSubmit:
      return codec(event.request);
    case EventKind::kComplete:
    case EventKind::kFail:
      return codec(event.counter, event.runs);
    case EventKind::kDrop:
      return codec(event.dropped_count);
    case EventKind::kStop:
      return codec(event.stall_ns);
    default:
      return;
  }
}

// An event log is a sequence of entries. Copies are numbered from 0 in the order of their first entry,
// whose payload is a CopyInfo. Each later payload is an Event.
struct LogEntry {
  uint64_t copy_index = 0;
  std::string_view payload;
};

void transfer_fields(auto& codec, LogEntry& entry) { codec(entry.copy_index, entry.payload); }

}  // namespace handoff::checker
