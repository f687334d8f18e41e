#pragma once

#include <map>

#include "base/flow/window.h"
#include "storage/engine/data_log/device_users.h"

namespace handoff::engine {

// Keeps the reads of one log from filling the device's queue while other logs use the device. Each reading
// log then has a window, so that busy logs get equal bytes, and the others wait for a few milliseconds.
class ReadScheduler {
 public:
  explicit ReadScheduler(DeviceUsers& users) : users_(users) {}

  // Returns null if the log is the device's only user. The result must outlive its permits.
  std::shared_ptr<flow::Window> find_window(LogId log_id);

 private:
  struct Reader {
    std::shared_ptr<flow::Window> window;
    TimePoint last_read_time;
  };

  DeviceUsers& users_;
  std::map<LogId, Reader> readers_;
  TimePoint next_cleanup_time_ = TimePoint::min();
};

}  // namespace handoff::engine
