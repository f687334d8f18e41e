#include <gmock/gmock.h>

#include <filesystem>

#include "base/common/sizes.h"
#include "tests/support/require_success.h"
#include "tools/bench/report/result.h"
#include "tools/bench/scenario/parser.h"

namespace handoff::bench {
namespace {

using test::require_success;
using testing::ElementsAre;
using testing::HasSubstr;

// Text that is appended to it starts at line 5.
constexpr std::string_view kPrefix = "[fleet]\nhosts = 4\n[[vm]]\nname = 'web'\n";

Result<Scenario> parse_after_prefix(std::string_view text) {
  return parse_scenario(fmt::format("{}{}", kPrefix, text), "test.toml", has_metric);
}

TEST(ScenarioTest, ParsesEveryShippedScenario) {
  size_t file_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(SCENARIO_DIRECTORY)) {
    const auto scenario = load_scenario(entry.path(), has_metric);
    EXPECT_TRUE(scenario) << scenario.error().message;
    ++file_count;
  }
  EXPECT_GE(file_count, 6);
}

TEST(ScenarioTest, PlansKiwaraFleet) {
  const Scenario scenario = require_success(load_scenario(SCENARIO_DIRECTORY "/kiwara.toml", has_metric));
  const Plan plan = make_plan(scenario, 1, "");
  EXPECT_EQ(plan.vms.size(), 12'000);
  EXPECT_EQ(std::ranges::count(plan.vms, std::optional<size_t>(), &PlannedVm::image_index), 9'000);
  EXPECT_NEAR(std::ranges::count(plan.vms, std::optional<size_t>(0), &PlannedVm::image_index), 1'800, 100);
  ASSERT_EQ(scenario.moves.at(0).drained_hosts.size(), 40);
  for (const size_t host_index : scenario.moves[0].drained_hosts) {
    EXPECT_EQ(std::ranges::count(plan.vms, host_index, &PlannedVm::host_index), 64);
  }
}

TEST(ScenarioTest, AcceptsByteOrderMarkCrlfAndAnyLetterCase) {
  const Scenario scenario = require_success(parse_scenario(
      "\xEF\xBB\xBF[fleet]\r\nhosts = 9\r\nprecopy_duration = '2S'\r\n[fleet.host]\r\ncache_size = '1g'\r\n"
      "[[vm]]\r\nhosts = '7, 1-3'\r\nflush_interval = 'Never'\r\nsizes = { 1mib = 2 }\r\n"
      "[[fault]]\r\nkind = 'Clock_Step'\r\ntarget = 'host-8'\r\noffset = '-1H'\r\n",
      "test.toml", has_metric));
  EXPECT_EQ(scenario.fleet.daemon_options.at("host").at("cache-size"), std::to_string(kGiB));
  EXPECT_THAT(scenario.vm_classes.at(0).hosts, ElementsAre(1, 2, 3, 7));
  const wire::WorkloadSpec& workload = scenario.vm_classes[0].spec.workload();
  EXPECT_EQ(workload.flush_interval_ns(), 0);
  EXPECT_EQ(Duration(workload.precopy_duration_ns()), 2s);
  ASSERT_EQ(workload.sizes_size(), 1);
  EXPECT_EQ(workload.sizes(0).bytes(), kMiB);
  EXPECT_EQ(scenario.faults.at(0).clock_offset, -1h);
}

TEST(ScenarioTest, NamesLineAndCauseOfEachError) {
  const std::tuple<std::string_view, int, std::string> cases[] = {
      {"rat = 5", 5, "unknown key"},
      {"[[fault]]\nkind = 'kill'\ntarget = 'zone-0'", 7, "not a node of the fleet, a zone"},
      {"read_share = 1.5", 5, "above the maximum"},
      {"hosts = '2-4'", 5, "within 0-3"},
      {"hosts = '1,0-2'", 5, "listed twice"},
      {"images = ['debian']", 5, "no [[image]]"},
      {"base_share = 0.5", 5, "requires at least one"},
      {"sizes = { 1000 = 1 }", 5, "multiple of 512"},
      {"sizes = { 2MiB = 1 }", 5, "above the maximum"},
      {"alignment = 1536", 5, "power of two"},
      {"initial_dirty = '9GiB'", 5, "exceeds"},
      {"count = 4000000000", 5, "exceed the maximum"},
      {"[[vm]]\nname = 'web'", 6, "also named web"},
      {"[[vm]]\nname = '../x'", 6, "../x"},
      {"[[move]]\nat = '1s'", 5, "exactly one"},
      {"[[move]]\ndrain = '0-3'", 6, "no destination"},
      {"[[move]]\nmigrate = ['web-1']", 6, "no VM or VM class"},
      {"[[move]]\nmigrate = ['web-0']\nreboot = true", 7, "unknown key"},
      {"[[fault]]\nkind = 'melt'", 6, "melt"},
      {"[[fault]]\nkind = 'kill'\ntarget = 'storage-3'", 7, "not a node"},
      {"[[fault]]\nkind = 'kill'\ntarget = 'source'", 7, "requires the key phase"},
      {"[[fault]]\nkind = 'kill'\ntarget = 'host'\nlatency = '1s'", 8, "unknown key"},
      {"[[fault]]\nkind = 'cancel'\nphase = 'admit'\nmove = 'x'", 8, "no [[move]]"},
      {"[[fault]]\nkind = 'delayed_delivery'\ntarget = 'host'\nrestart_peers = true", 8, "tls = false"},
      {"[expect]\n'pause_ms.p98' = { max = 1 }", 6, "no such number"},
      {"[expect]\n'faults.0.fired_count' = { min = 1 }", 6, "no such number"},
      {"[expect]\n'pause_ms.p99' = {}", 6, "needs min, max"},
  };
  for (const auto& [text, line, cause] : cases) {
    const auto scenario = parse_after_prefix(text);
    ASSERT_FALSE(scenario) << text;
    EXPECT_THAT(scenario.error().message,
                AllOf(HasSubstr(fmt::format("test.toml:{}:", line)), HasSubstr(cause)));
  }
}

TEST(ScenarioTest, RefusesEmptyAndUnreadableFiles) {
  EXPECT_THAT(parse_scenario("", "test.toml", has_metric).error().message, HasSubstr("fleet.hosts"));
  EXPECT_THAT(load_scenario(SCENARIO_DIRECTORY, has_metric).error().message, HasSubstr("Is a directory"));
  EXPECT_EQ(load_scenario(SCENARIO_DIRECTORY "/absent.toml", has_metric).error().code, ErrorCode::kNotFound);
}

}  // namespace
}  // namespace handoff::bench
