#pragma once

#include <map>
#include <thread>

#include "client/api_client.h"
#include "report/activity.h"

namespace handoff::report {

// Samples the nodes' periodic reports on its own thread. It takes no sample while no controller answers.
class LoadSampler {
 public:
  // Takes the first sample before it returns.
  explicit LoadSampler(const client::ApiClient& client);

  // Waits for one more sample. LoadSample::seconds counts from the Unix epoch, on this machine's clock.
  std::vector<LoadSample> stop_sampling();

 private:
  Result<> take_sample();
  // Returns the increase since the previous sample. A counter that is new or was reset contributes 0.
  double update_counter(const std::string& key, uint64_t value);

  const client::ApiClient& client_;
  std::map<std::string, uint64_t> counters_;
  std::vector<LoadSample> samples_;
  std::jthread thread_;
};

}  // namespace handoff::report
