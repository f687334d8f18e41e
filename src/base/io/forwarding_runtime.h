#pragma once

#include "base/io/runtime.h"

namespace handoff {

// The base of decorators that replace a part of `runtime`, which must outlive them.
class ForwardingRuntime : public Runtime {
 public:
  explicit ForwardingRuntime(Runtime& runtime) : runtime_(runtime) {}

  Network& get_network() override { return runtime_.get_network(); }
  FileSystem& get_file_system() override { return runtime_.get_file_system(); }
  uint64_t generate_random() override { return runtime_.generate_random(); }
  std::chrono::system_clock::time_point get_wall_time() override { return runtime_.get_wall_time(); }
  void post(std::function<void()> function) override { runtime_.post(std::move(function)); }
  Task<> run_blocking(std::function<void()> function) override {
    return runtime_.run_blocking(std::move(function));
  }

 private:
  Runtime& runtime_;
};

}  // namespace handoff
