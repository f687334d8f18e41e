#pragma once

#include <gmock/gmock.h>

#include <utility>

#include "tests/support/memory_history_sink.h"
#include "tools/checker/checker.h"
#include "tools/guest/history_recorder.h"

namespace handoff::checker {

inline void PrintTo(ViolationKind kind, std::ostream* output) { *output << get_violation_name(kind); }

inline constexpr uint64_t kVolumeId = 7;
inline constexpr uint64_t kBaseSectorCount = 100;
inline constexpr SectorRun kZeros{.kind = ContentKind::kZero};
inline constexpr SectorRun kUnrecognized{.kind = ContentKind::kUnrecognized};

inline std::vector<ViolationKind> get_kinds(const ViolationList& violations) {
  std::vector<ViolationKind> kinds;
  std::ranges::transform(violations.get_examples(), std::back_inserter(kinds), &Violation::kind);
  return kinds;
}

// Records the events of one copy of a VM.
class CopyBuilder {
 public:
  CopyBuilder(guest::HistorySink& sink, const CopyInfo& info)
      : sink_(sink), info_(info), next_counter_(info.first_counter), recorder_(sink, info) {}

  void record_event(Event event) { recorder_.record_event(std::move(event)); }

  uint64_t submit_request(const Request& request) {
    record_event({.kind = EventKind::kSubmit, .request = request});
    return next_counter_++;
  }
  uint64_t submit_request(Operation operation, uint64_t sector, uint32_t sector_count = 1) {
    return submit_request({.operation = operation, .sector_count = sector_count, .first_sector = sector});
  }
  uint64_t complete_request(uint64_t counter, std::vector<SectorRun> runs = {}) {
    for (SectorRun& run : runs) {
      toggle_run_encoding(run, kVolumeId, info_.boot_id);
    }
    record_event({.kind = EventKind::kComplete, .counter = counter, .runs = std::move(runs)});
    return counter;
  }

  SectorRun get_written_data(uint64_t counter, uint32_t sector_count = 1) const {
    return {ContentKind::kGuestData, sector_count, kVolumeId, 0, info_.boot_id, counter};
  }
  SectorRun write_sectors(uint64_t sector, uint32_t sector_count = 1) {
    return get_written_data(complete_request(submit_request(Operation::kWrite, sector, sector_count)));
  }
  // Each of `runs` is one sector.
  void read_sectors(uint64_t sector, const std::vector<SectorRun>& runs) {
    complete_request(submit_request(Operation::kRead, sector, runs.size()), runs);
  }
  void discard_sector(uint64_t sector) { complete_request(submit_request(Operation::kDiscard, sector)); }
  void flush_disk() { complete_request(submit_request({.operation = Operation::kFlush})); }

  CopyBuilder resume_on_host(const std::string& host_name) const { return resume_on_host(host_name, sink_); }
  CopyBuilder resume_on_host(const std::string& host_name, guest::HistorySink& sink) const {
    CopyInfo info = info_;
    info.host_name = host_name;
    info.first_counter = next_counter_;
    return {sink, info};
  }

 private:
  guest::HistorySink& sink_;
  CopyInfo info_;
  uint64_t next_counter_;
  guest::HistoryRecorder recorder_;
};

class HistoryTest : public testing::Test {
 protected:
  // Boot IDs descend, so that only the epoch gives the right order.
  CopyBuilder boot_vm(const std::string& vm_name = "vm") {
    ++epoch_;
    return {sink_,
            {.vm_name = vm_name,
             .host_name = "host-0",
             .boot_id = 0x100 - epoch_,
             .boot_epoch = epoch_,
             .disks = {{"root", kVolumeId, kBaseSectorCount * kSectorBytes}, {"data", kVolumeId + 1}}}};
  }

  History get_history() const {
    History history;
    history.add_log(sink_.get_log());
    return history;
  }
  CheckReport get_report(const CheckOptions& options = {}) const {
    return check_history(get_history(), options);
  }
  std::vector<ViolationKind> find_violations(const CheckOptions& options = {}) const {
    return get_kinds(get_report(options).violations);
  }

  Duration time_ = 0s;
  uint64_t epoch_ = 0;
  guest::MemoryHistorySink sink_{[this] { return time_; }};
};

}  // namespace handoff::checker
