#include "base/common/names.h"

#include "tests/support/simulator/assertions.h"

namespace handoff {
namespace {

TEST(NamesTest, AcceptsOnlyNamesThatNeedNoEscaping) {
  for (const char* name : {"a", "host-0", "Debian_12.4"}) {
    EXPECT_OK(validate_name("disk", name));
  }
  for (const char* name : {"", ".", "..", "-rf", "a/b", "a,b", "a=b", "a b", "a\n", "a:b", "<a>", "é"}) {
    EXPECT_ERROR(validate_name("disk", name), ErrorCode::kInvalidArgument) << name;
  }
  EXPECT_OK(validate_name("disk", std::string(kMaxNameLength, 'a')));
  EXPECT_FALSE(validate_name("disk", std::string(kMaxNameLength + 1, 'a')));
}

TEST(NamesTest, QuotedTextIsOneBoundedLine) {
  EXPECT_EQ(quote_text("a\n\"b"), R"("a\x0a\x22b")");
  EXPECT_LT(quote_text(std::string(100'000, 'a')).size(), 200);
}

}  // namespace
}  // namespace handoff
