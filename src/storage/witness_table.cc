#include "storage/witness_table.h"

#include <algorithm>

#include "io/executor.h"

namespace handoff::storage {
namespace {

constexpr size_t kMaxEntryCount = 4096;
constexpr int kMaxCounterCount = 1024;

void raise_counters(google::protobuf::RepeatedField<uint64_t>& counters,
                    const google::protobuf::RepeatedField<uint64_t>& minimums) {
  counters.Resize(std::max(counters.size(), minimums.size()), 0);
  for (int index = 0; index < minimums.size(); ++index) {
    counters[index] = std::max(counters[index], minimums[index]);
  }
}

}  // namespace

Result<wire::RecordCountersResponse> WitnessTable::record_counters(
    const wire::RecordCountersRequest& request) {
  const int counter_count = request.durable_counters_size();
  if (counter_count > kMaxCounterCount) {
    return make_error(ErrorCode::kLimitExceeded, "too many counters: counter_count={} (max {})",
                      counter_count, kMaxCounterCount);
  }
  if (entries_.size() > kMaxEntryCount) {
    entries_.erase(
        std::ranges::min_element(entries_, {}, [](const auto& entry) { return entry.second.update_time; }));
  }
  Entry& entry = entries_[{request.name(), request.server_id(), request.start_id()}];
  entry.update_time = get_time();
  raise_counters(entry.counters, request.durable_counters());

  wire::RecordCountersResponse response;
  const auto end =
      entries_.upper_bound({request.name(), request.server_id(), std::numeric_limits<uint64_t>::max()});
  for (auto other = entries_.lower_bound({request.name(), request.server_id(), 0}); other != end; ++other) {
    if (&other->second != &entry) {
      raise_counters(*response.mutable_witnessed_counters(), other->second.counters);
    }
  }
  return response;
}

}  // namespace handoff::storage
