#include "base/common/units.h"

#include "base/common/sizes.h"
#include "tests/support/simulator/assertions.h"

namespace handoff {
namespace {

TEST(UnitsTest, ParsesEverySpellingOfASizeAsBinary) {
  for (const char* text :
       {"64M", "64m", "64MB", "64MiB", "64mib", "64Mi", " 64 MiB ", "65536k", "67108864", ".0625G"}) {
    EXPECT_EQ(parse_size(text).value(), 64 * kMiB) << text;
  }
  EXPECT_EQ(parse_size("1.5G").value(), 1536 * kMiB);
  EXPECT_EQ(parse_size("18446744073709551615B").value(), UINT64_MAX);
}

TEST(UnitsTest, RejectsAFractionThatWouldBecomeZero) {
  EXPECT_ERROR(parse_bandwidth("0.5"), ErrorCode::kInvalidArgument);
  EXPECT_EQ(parse_bandwidth("0.0M").value(), 0);
  EXPECT_EQ(parse_size("0.001K").value(), 1);
}

TEST(UnitsTest, RejectsMalformedAndOverflowingSizes) {
  for (const char* text : {"", "M", ".", "-1", "1,5G", "1.2.3", "1e3", "0x10", "1 0", "1X", "1MiBs", "16384P",
                           "18446744073709551616", "340282366920938463463374607431768211457"}) {
    EXPECT_ERROR(parse_size(text), ErrorCode::kInvalidArgument) << text;
  }
  EXPECT_ERROR(parse_size("0." + std::string(200, '0')), ErrorCode::kInvalidArgument);
}

TEST(UnitsTest, ParsesDurations) {
  EXPECT_EQ(parse_duration("250MS").value(), 250ms);
  EXPECT_EQ(parse_duration("0.29 s").value(), 290ms);
  EXPECT_EQ(parse_duration("2m").value(), 2min);
  EXPECT_EQ(parse_duration("2min").value(), 2min);
  EXPECT_EQ(parse_duration("0").value(), 0s);
  for (const char* text : {"5", "-5s", "1m30s", "106752d"}) {
    EXPECT_ERROR(parse_duration(text), ErrorCode::kInvalidArgument) << text;
  }
}

TEST(UnitsTest, ParsesBytesAsBinaryAndBitsAsDecimal) {
  EXPECT_EQ(parse_bandwidth("200MiB/s").value(), 200 * kMiB);
  EXPECT_EQ(parse_bandwidth("200m").value(), 200 * kMiB);
  EXPECT_EQ(parse_bandwidth("25Gbit/s").value(), 3'125'000'000);
  EXPECT_EQ(parse_bandwidth("2.5 GBPS").value(), 312'500'000);
  EXPECT_ERROR(parse_bandwidth("25Gb/s"), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(parse_bandwidth("200MiB/h"), ErrorCode::kInvalidArgument);
}

TEST(UnitsTest, FormatsWithTheLargestUnit) {
  EXPECT_EQ(format_size(0), "0B");
  EXPECT_EQ(format_size(1000), "1000B");
  EXPECT_EQ(format_size(1536 * kMiB), "1.5GiB");
  EXPECT_EQ(format_duration(0s), "0s");
  EXPECT_EQ(format_duration(250ms), "250ms");
  EXPECT_EQ(format_duration(-1500ms), "-1.5s");
  EXPECT_EQ(format_bandwidth(200 * kMiB), "200MiB/s");
}

}  // namespace
}  // namespace handoff
