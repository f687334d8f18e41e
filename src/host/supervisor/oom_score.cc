#include "host/supervisor/oom_score.h"

#include <algorithm>
#include <fstream>

#include "base/common/log.h"

namespace handoff::supervisor {

// An adjustment of 1000 counts as all of the machine's memory. Raising one needs no privilege.
void prefer_as_oom_victim(pid_t pid) {
  constexpr int kMaxAdjustment = 1000;
  int own_adjustment = 0;
  std::ifstream("/proc/self/oom_score_adj") >> own_adjustment;
  const std::string path = fmt::format("/proc/{}/oom_score_adj", pid);
  std::ofstream file(path);
  if (!(file << std::min(own_adjustment + kMaxAdjustment, kMaxAdjustment) << std::flush)) {
    log_warning("cannot write {}", path);
  }
}

}  // namespace handoff::supervisor
