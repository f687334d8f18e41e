#include "base/config/document.h"

#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>

#include "tests/support/simulator/assertions.h"

namespace handoff::config {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

enum class Driver { kWorkload, kQemu };

Driver get_driver(const Table& table) {
  return table.get_enum<Driver>("driver", {{"workload", Driver::kWorkload}, {"qemu", Driver::kQemu}},
                                Driver::kWorkload);
}

// Returns the error message, or "" if there is none.
std::string get_error(
    std::string_view text, const std::function<void(const Table&)>& read_table = [](auto&) {}) {
  const Result<Document> document = Document::parse_text(text, "a.toml");
  if (!document) {
    return document.error().message;
  }
  read_table(document->get_root());
  const Result<> status = document->finish();
  return status ? "" : status.error().message;
}

std::string make_dotted_key(size_t segment_count) {
  std::string key = "a";
  for (size_t count = 1; count < segment_count; ++count) {
    key += ".a";
  }
  return key;
}

constexpr std::string_view kSample = R"(enabled = true
key = "tls/key.pem"
hosts = ["a", "b"]
mix = { "4K" = 0.5, "1M" = 2 }
[fleet]
cache = "1.5g"
link = "25Gbit/s"
delay = "250MS"
[[vm]]
driver = "QEMU"
[[vm]]
)";

void check_sample(const std::string& text) {
  ASSERT_OK_AND_ASSIGN(const Document document, Document::parse_text(text, "config/a.toml"));
  const Table root = document.get_root();
  EXPECT_TRUE(root.get_bool("enabled"));
  EXPECT_EQ(root.get_path("key"), "config/tls/key.pem");
  EXPECT_THAT(root.get_strings("hosts"), ElementsAre("a", "b"));
  EXPECT_THAT(root.get_table("mix").get_keys(), ElementsAre("4K", "1M"));
  EXPECT_EQ(root.get_table("mix").get_number("4K"), 0.5);
  EXPECT_EQ(root.get_table("mix").get_number("1M"), 2);
  EXPECT_EQ(root.get_table("absent").get_integer("count", 7), 7);
  const Table fleet = root.get_table("fleet");
  EXPECT_EQ(fleet.get_size("cache"), 1536 * kMiB);
  EXPECT_EQ(fleet.get_bandwidth("link"), 3'125'000'000);
  EXPECT_EQ(fleet.get_duration("delay"), 250ms);
  const std::vector<Table> vms = root.get_tables("vm");
  ASSERT_EQ(vms.size(), 2);
  EXPECT_EQ(get_driver(vms[0]), Driver::kQemu);
  EXPECT_EQ(get_driver(vms[1]), Driver::kWorkload);
  EXPECT_OK(document.finish());
}

TEST(DocumentTest, ReadsEveryType) { check_sample(std::string(kSample)); }

TEST(DocumentTest, AcceptsByteOrderMarkAndCrlf) {
  check_sample("\xEF\xBB\xBF" + boost::replace_all_copy(std::string(kSample), "\n", "\r\n"));
}

TEST(DocumentTest, MisspelledKeyIsReportedAsMissingAndUnknown) {
  const auto read_counts = [](const Table& root) {
    for (const Table& vm : root.get_tables("vm")) {
      vm.get_integer("count");
    }
  };
  EXPECT_EQ(get_error("[[vm]]\ncount = 1\n[[vm]]\ncuont = 1", read_counts),
            "a.toml:3: vm[1].count: required key is missing\n"
            "a.toml:4: unknown key \"vm[1].cuont\"; expected one of: count");
  EXPECT_THAT(get_error("\n[extra]"), StartsWith("a.toml:2: unknown key \"extra\""));
}

TEST(DocumentTest, ValueErrorsNameFileLineAndCause) {
  EXPECT_EQ(get_error("", [](auto& root) { root.get_string("x"); }), "a.toml:1: x: required key is missing");
  EXPECT_EQ(get_error("\nx = -1", [](auto& root) { root.get_integer("x"); }),
            "a.toml:2: x: -1 is below the minimum of 0");
  EXPECT_EQ(get_error("x = '2g'", [](auto& root) { root.get_size("x", kRequired, {.max = kGiB}); }),
            "a.toml:1: x: 2GiB is above the maximum of 1GiB");
  EXPECT_THAT(get_error("x = 5", [](auto& root) { root.get_duration("x"); }),
              StartsWith("a.toml:1: x: expected a duration"));
  EXPECT_THAT(get_error("x = 1.5", [](auto& root) { root.get_integer("x"); }),
              HasSubstr("expected an integer"));
  EXPECT_THAT(get_error("x = nan", [](auto& root) { root.get_number("x"); }), HasSubstr("finite"));
  EXPECT_THAT(get_error(R"(x = "a\u0000")", [](auto& root) { root.get_path("x"); }), HasSubstr("NUL"));
  EXPECT_THAT(get_error("x = ['a',\n1]", [](auto& root) { root.get_strings("x"); }),
              StartsWith("a.toml:2: x[1]: expected a string"));
  EXPECT_THAT(get_error("[x]", [](auto& root) { root.get_tables("x"); }), HasSubstr("expected an array"));
  EXPECT_THAT(get_error("driver = 'xen'", get_driver), HasSubstr("expected one of: workload, qemu"));
  EXPECT_EQ(get_error("\nx = 1", [](auto& root) { root.reject_key("x", "odd"); }), "a.toml:2: x: odd");
}

TEST(DocumentTest, SyntaxErrorsNameFileAndLine) {
  EXPECT_THAT(get_error("x = 1\nx = 2"), StartsWith("a.toml:2: "));
  EXPECT_THAT(get_error("\n\nx = 64M"), StartsWith("a.toml:3: "));
}

TEST(DocumentTest, RefusesInputBeyondTheLimits) {
  EXPECT_THAT(get_error(std::string(kMaxFileSize + 1, '\n')), HasSubstr("larger than the limit"));
  EXPECT_THAT(get_error(make_dotted_key(kMaxNestingDepth) + "=1"), HasSubstr("unknown key"));
  EXPECT_THAT(get_error(make_dotted_key(kMaxNestingDepth + 1) + "=1"), HasSubstr("nesting exceeds"));
  EXPECT_THAT(get_error("[" + make_dotted_key(10'000) + "]"), HasSubstr("nesting exceeds"));
  EXPECT_THAT(get_error(make_dotted_key(400'000) + "=1"), HasSubstr("exceeds the limit"));
  EXPECT_THAT(get_error("x = " + std::string(400'000, '[')), HasSubstr("nested"));
}

TEST(DocumentTest, ReportsUnreadableFiles) {
  EXPECT_ERROR(Document::load_file("absent-directory/a.toml"), ErrorCode::kNotFound);
  EXPECT_ERROR(Document::load_file("."), ErrorCode::kIoError);
}

}  // namespace
}  // namespace handoff::config
