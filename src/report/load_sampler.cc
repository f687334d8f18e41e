#include "report/load_sampler.h"

#include "client/wall_time.h"
#include "protocol/limits.h"

namespace handoff::report {

LoadSampler::LoadSampler(const client::ApiClient& client) : client_(client) {
  std::ignore = take_sample();
  thread_ = std::jthread([this](const std::stop_token& stop) {
    do {
      std::this_thread::sleep_for(wire::kReportInterval);
      std::ignore = take_sample();
    } while (!stop.stop_requested());
  });
}

std::vector<LoadSample> LoadSampler::stop_sampling() {
  thread_ = {};
  if (samples_.size() > 1) {
    // The first sample has no rates of its own. It starts the interval of the second.
    const LoadSample first = std::exchange(samples_[0], samples_[1]);
    samples_[0].seconds = first.seconds;
    samples_[0].dirty_bytes = first.dirty_bytes;
  }
  return std::move(samples_);
}

Result<> LoadSampler::take_sample() {
  ASSIGN_OR_RETURN(const v1::HostList hosts, client_.list_all(client::kListHosts));
  ASSIGN_OR_RETURN(const v1::StorageServerList servers, client_.list_all(client::kListStorageServers));
  LoadSample sample{.seconds = to_seconds(Duration(client::get_wall_time_ns()))};
  const double interval = sample.seconds - (samples_.empty() ? 0 : samples_.back().seconds);
  if (interval <= 0) {
    return {};  // The wall clock was set back.
  }
  for (const v1::Host& host : hosts.hosts()) {
    const wire::CacheStats& cache = host.cache();
    sample.dirty_bytes += host.state() == v1::NODE_STATE_UP || host.state() == v1::NODE_STATE_UNHEALTHY
                              ? cache.dirty_bytes()
                              : 0;
    sample.writeback_bytes_per_second +=
        update_counter("write/" + host.name(), cache.storage_write_bytes()) / interval;
    sample.storage_read_bytes_per_second +=
        update_counter("read/" + host.name(), cache.storage_read_bytes()) / interval;
  }
  for (const v1::StorageServer& server : servers.servers()) {
    sample.storage_write_bytes_per_second +=
        update_counter(fmt::format("device/{}", server.status().server().server_id()),
                       server.status().device_written_bytes()) /
        interval;
  }
  samples_.push_back(sample);
  return {};
}

double LoadSampler::update_counter(const std::string& key, uint64_t value) {
  const uint64_t previous = std::exchange(counters_.try_emplace(key, value).first->second, value);
  return static_cast<double>(value - std::min(value, previous));
}

}  // namespace handoff::report
