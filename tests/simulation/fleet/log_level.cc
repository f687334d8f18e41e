#include <gtest/gtest.h>

#include "base/common/log.h"

namespace handoff::sim {
namespace {

// Thousands of migrations and expected warnings would hide a test's own output.
class LogLevelEnvironment : public testing::Environment {
  void SetUp() override { set_log_level(LogLevel::kOff); }
};

const testing::Environment* const kEnvironment = testing::AddGlobalTestEnvironment(new LogLevelEnvironment);

}  // namespace
}  // namespace handoff::sim
