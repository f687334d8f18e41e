#include "tools/checker/measurement/required_writes.h"

#include <boost/icl/interval_set.hpp>
#include <mutex>

#include "tools/checker/boot_trace.h"
#include "tools/checker/parallel.h"

namespace handoff::checker {
namespace {

using Sectors = boost::icl::interval_set<uint64_t>;
using WritesByHost = std::map<std::string, RequiredWrites>;

// The unflushed sectors of one disk, by when they were written.
struct UnflushedSectors {
  Sectors before_window;
  Sectors in_window;

  void add_to(RequiredWrites& writes) const {
    writes.bytes += length(in_window) * kSectorBytes;
    writes.replacing_bytes += length(in_window & before_window) * kSectorBytes;
  }
};

void add_request(const TracedRequest& request, TimeWindow window, UnflushedSectors& disk,
                 RequiredWrites& writes) {
  const auto range = Sectors::interval_type::right_open(request.first_sector, request.get_end_sector());
  if (request.operation == Operation::kFlush) {
    std::exchange(disk, {}).add_to(writes);
  } else if (request.operation == Operation::kWrite && !request.is_fua) {
    (window.contains(request.submit_time) ? disk.in_window : disk.before_window) += range;
  } else if (request.is_mutation()) {
    if (request.operation == Operation::kWrite && window.contains(request.submit_time)) {
      UnflushedSectors{disk.before_window & range, Sectors(range)}.add_to(writes);
    }
    disk.before_window -= range;
    disk.in_window -= range;
  }
}

WritesByHost measure_boot(const BootTrace& trace, TimeWindow window) {
  WritesByHost writes;
  std::map<uint16_t, UnflushedSectors> disks;
  const CopyInfo* copy = nullptr;
  for (const TracedRequest& request : trace.requests) {
    if (request.submit_time >= window.end_time) {
      break;
    }
    if (request.copy != copy) {
      for (const auto& [index, disk] : std::exchange(disks, {})) {
        disk.add_to(writes[copy->host_name]);
      }
      copy = request.copy;
    }
    if (request.outcome == Outcome::kSucceeded && request.completion_time < window.end_time) {
      add_request(request, window, disks[request.disk_index], writes[copy->host_name]);
    }
  }
  return writes;
}

}  // namespace

WritesByHost measure_required_writes(const History& history, TimeWindow window) {
  std::vector<const RecordedBoot*> boots;
  for (const auto& [boot_id, boot] : history.get_boots()) {
    boots.push_back(&boot);
  }
  WritesByHost total;
  std::mutex total_mutex;
  run_in_parallel(boots.size(), [&](size_t index) {
    const WritesByHost part = measure_boot(decode_boot(*boots[index]), window);
    const std::lock_guard lock(total_mutex);
    for (const auto& [host_name, writes] : part) {
      total[host_name].bytes += writes.bytes;
      total[host_name].replacing_bytes += writes.replacing_bytes;
    }
  });
  return total;
}

}  // namespace handoff::checker
