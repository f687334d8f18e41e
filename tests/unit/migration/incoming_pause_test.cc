#include <gtest/gtest.h>

#include "host/migration/incoming_migration.h"

namespace handoff::migration {
namespace {

// Unlike the simulator's clock, it advances between two readings.
class AdvancingClock : public Clock {
 public:
  TimePoint get_time() const override { return time_ += 1ns; }

 private:
  mutable TimePoint time_{1h};
};

TEST(IncomingPauseTest, IsZeroIfTheSourceSendsNoStartTime) {
  const AdvancingClock clock;
  Executor executor(clock);
  const Executor::Activation activation(executor);
  EXPECT_EQ(measure_pause(kNoDeadline).count(), 0);
  EXPECT_GT(measure_pause(get_time() - 40ms), 40ms);
}

}  // namespace
}  // namespace handoff::migration
