#include "base/common/identifiers.h"

#include <gtest/gtest.h>

namespace handoff {
namespace {

template <typename Left, typename Right>
concept Comparable = requires(Left left, Right right) { left == right; } || requires(Left left, Right right) {
  left != right;
} || requires(Left left, Right right) { left < right; } || requires(Left left, Right right) { left - right; };

static_assert(!std::is_constructible_v<ServerId, LogId> && !std::is_assignable_v<ServerId&, LogId>);
static_assert(!std::is_convertible_v<uint64_t, LogId>);
static_assert(Comparable<Epoch, Epoch> && Comparable<Epoch, uint64_t> && !Comparable<Epoch, Sequence>);
static_assert(std::same_as<decltype(Epoch() + 1), Epoch> && std::same_as<decltype(LogId() + 1), uint64_t>);
static_assert(std::same_as<decltype(Sequence() - Sequence()), uint64_t>);
static_assert(sizeof(LogId) == sizeof(uint64_t) && std::is_trivially_copyable_v<LogId>);

TEST(IdentifiersTest, FormatsAndCountsAsAnInteger) {
  EXPECT_EQ(fmt::format("{} {:04x}", LogId(UINT64_MAX), ServerId(255)), "18446744073709551615 00ff");
  Sequence sequence;
  EXPECT_EQ(++sequence + 4, Sequence(5));
}

}  // namespace
}  // namespace handoff
