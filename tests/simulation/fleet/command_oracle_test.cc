#include "tests/simulation/random_faults/command_oracle.h"

#include "tests/support/simulator/assertions.h"

namespace handoff::sim {
namespace {

using Kind = NameCommand::Kind;

constexpr NameState kStopped{.version = 1};
constexpr NameState kRunning{.version = 1, .is_enabled = true};

Result<> fail_with(ErrorCode code) { return make_error(code, "injected"); }

class CommandOracleTest : public testing::Test {
 protected:
  bool accepts_query(NameState state) const {
    CommandOracle copy = oracle;
    copy.record_query(state);
    return copy.get_verdict().has_value();
  }

  CommandOracle oracle{"vm", kStopped};
};

TEST_F(CommandOracleTest, SuccessfulCommandIsNeverUndone) {
  oracle.record_command({Kind::kDelete}, {});
  oracle.record_command({Kind::kCreate, {.version = 2}}, {});
  EXPECT_TRUE(accepts_query({.version = 2}));
  EXPECT_FALSE(accepts_query(kStopped));
  EXPECT_FALSE(accepts_query({}));
}

TEST_F(CommandOracleTest, RejectedCommandNeverTakesEffect) {
  oracle.record_command({Kind::kEnable}, fail_with(ErrorCode::kFailedPrecondition));
  EXPECT_TRUE(accepts_query(kStopped));
  EXPECT_FALSE(accepts_query(kRunning));
}

TEST_F(CommandOracleTest, PendingCommandMayTakeEffectUntilALaterOneSucceeds) {
  oracle.record_command({Kind::kEnable}, fail_with(ErrorCode::kPending));
  oracle.record_command({Kind::kDisable}, fail_with(ErrorCode::kFailedPrecondition));
  EXPECT_TRUE(accepts_query(kStopped));
  EXPECT_TRUE(accepts_query(kRunning));
  oracle.record_command({Kind::kDisable}, {});
  EXPECT_FALSE(accepts_query(kRunning));
}

TEST_F(CommandOracleTest, PendingDeletionOutlastsAStopButNotAStart) {
  oracle.record_command({Kind::kDelete}, fail_with(ErrorCode::kPending));
  oracle.record_command({Kind::kDisable}, {});
  EXPECT_TRUE(accepts_query({}));
  oracle.record_command({Kind::kEnable}, {});
  EXPECT_FALSE(accepts_query({}));
}

TEST_F(CommandOracleTest, CreationMustNotSucceedUnderAUsedName) {
  oracle.record_command({Kind::kCreate, {.version = 2}}, {});
  EXPECT_ERROR(oracle.get_verdict(), ErrorCode::kCorruption);
}

TEST_F(CommandOracleTest, CommandMustNotDenyAUsedName) {
  oracle.record_command({Kind::kEnable}, fail_with(ErrorCode::kNotFound));
  EXPECT_ERROR(oracle.get_verdict(), ErrorCode::kCorruption);
}

}  // namespace
}  // namespace handoff::sim
