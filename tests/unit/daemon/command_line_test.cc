#include "base/daemon/command_line.h"

#include <gmock/gmock.h>

#include <fstream>

#include "base/common/sizes.h"
#include "tests/support/simulator/assertions.h"
#include "tests/support/temporary_directory.h"

namespace handoff::daemon {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

class CommandLineTest : public testing::Test {
 protected:
  CommandLineTest() {
    definition_.options.add_size("cache-size", cache_size_, "Size of the cache", {.min = kMiB});
  }

  Result<CommandLine> parse_arguments(std::vector<const char*> arguments) {
    arguments.insert(arguments.begin(), "sample");
    return parse_command_line(arguments.size(), arguments.data(), definition_);
  }

  // Adds the required flags, and returns the error message.
  std::string get_error(std::vector<const char*> arguments) {
    arguments.insert(arguments.begin(), {"--name=a", "--data-dir=data"});
    const Result<CommandLine> result = parse_arguments(arguments);
    return result ? "" : result.error().message;
  }

  const char* write_config(std::string_view text) {
    std::ofstream(config_path_) << text;
    return config_path_.c_str();
  }

  test::TemporaryDirectory directory_;
  std::string config_path_ = directory_.get_child_path("node.toml");
  uint64_t cache_size_ = kGiB;
  Definition definition_{.program_name = "sample", .example = "sample --name a"};
};

TEST_F(CommandLineTest, DefaultsAreLocal) {
  ASSERT_OK_AND_ASSIGN(const auto result, parse_arguments({"--name", "a", "--data-dir", "data"}));
  EXPECT_EQ(result.options.data_directory, std::filesystem::current_path() / "data");
  EXPECT_EQ(result.options.listen_address, "127.0.0.1:0");
  EXPECT_EQ(result.options.metrics_address, "");
  EXPECT_FALSE(result.options.tls);
  EXPECT_EQ(cache_size_, kGiB);
}

TEST_F(CommandLineTest, PlatformIsVirtualIfTheKernelReportsAHypervisor) {
  std::ostringstream processors;
  processors << std::ifstream("/proc/cpuinfo").rdbuf();
  const bool has_hypervisor = processors.str().find(" hypervisor") != std::string::npos;

  ASSERT_OK_AND_ASSIGN(const auto result, parse_arguments({"--name", "a", "--data-dir", "data"}));
  EXPECT_EQ(result.options.platform, has_hypervisor ? wire::PLATFORM_VIRTUAL : wire::PLATFORM_PHYSICAL);
}

TEST_F(CommandLineTest, PlatformCanBeDeclared) {
  const char* path = write_config("name = 'a'\ndata_dir = 'data'\nplatform = 'Physical'");
  EXPECT_EQ(parse_arguments({"--config", path}).value().options.platform, wire::PLATFORM_PHYSICAL);
  EXPECT_EQ(parse_arguments({"--config", path, "--platform=virtual"}).value().options.platform,
            wire::PLATFORM_VIRTUAL);
  EXPECT_THAT(get_error({"--platform=undeclared"}), testing::HasSubstr("expected physical or virtual"));
}

TEST_F(CommandLineTest, FlagsOverrideTheConfigFile) {
  const char* path = write_config(R"(name = "a"
data_dir = "data"
controller = ["localhost:1"]
shards = 4
cache_size = "2G"
log_level = "DEBUG"
link_delay = "2ms")");
  ASSERT_OK_AND_ASSIGN(
      const auto result,
      parse_arguments({"--cache-size", "64m", "--config", path, "--controller", "localhost:2,localhost:3",
                       "--controller", "localhost:4", "--link-bandwidth", "1Gbit/s"}));
  EXPECT_EQ(cache_size_, 64 * kMiB);
  EXPECT_THAT(result.options.controller_addresses, ElementsAre("localhost:2", "localhost:3", "localhost:4"));
  EXPECT_EQ(result.options.data_directory, directory_.get_child_path("data"));
  EXPECT_EQ(result.options.shard_count, 4);
  EXPECT_EQ(result.options.log_level, LogLevel::kDebug);
  EXPECT_EQ(result.options.link_delay, 2ms);
  EXPECT_EQ(result.options.link_bandwidth, 125'000'000);
}

TEST_F(CommandLineTest, ErrorsNameTheFlag) {
  EXPECT_EQ(parse_arguments({}).error().message, "--name is required");
  EXPECT_EQ(parse_arguments({"--name=a"}).error().message, "--data-dir is required");
  EXPECT_EQ(get_error({"--cache-size=1k"}), "--cache-size: 1KiB is below the minimum of 1MiB");
  EXPECT_THAT(get_error({"--shards=-1"}), HasSubstr("--shards: \"-1\""));
  EXPECT_THAT(get_error({"--shards=1", "--shards=2"}), HasSubstr("--shards"));
  EXPECT_THAT(get_error({"--shards"}), HasSubstr("--shards"));
  EXPECT_THAT(get_error({"--unknown"}), HasSubstr("--unknown"));
  EXPECT_THAT(get_error({"--listen=7000"}), HasSubstr("--listen: invalid address"));
  EXPECT_THAT(get_error({"--listen=0.0.0.0:0"}), HasSubstr("--advertise is required"));
  EXPECT_THAT(get_error({"--tls-ca=ca.pem"}), HasSubstr("together"));
  EXPECT_THAT(get_error({"--tls-ca", "", "--tls-cert", "", "--tls-key", ""}), HasSubstr("--tls-ca"));
}

TEST_F(CommandLineTest, ErrorsNameTheConfigLine) {
  EXPECT_THAT(get_error({"--config", write_config("\ncache-size = 1")}),
              AllOf(HasSubstr("node.toml:2: unknown key"), HasSubstr("cache_size")));
  EXPECT_THAT(get_error({"--config", write_config("\nname = '../a'")}),
              HasSubstr("node.toml:2: name: invalid node name"));
  EXPECT_THAT(get_error({"--config", write_config("listen = 7000")}),
              HasSubstr("node.toml:1: listen: expected a string"));
}

TEST_F(CommandLineTest, HelpShowsDefaultsAndTheExample) {
  EXPECT_THAT(parse_arguments({"--help"})->requested_output.value(),
              AllOf(HasSubstr("--cache-size SIZE=1GiB"), HasSubstr(definition_.example)));
  EXPECT_THAT(parse_arguments({"--version"})->requested_output.value(),
              testing::MatchesRegex("sample [0-9.]+\n"));
}

}  // namespace
}  // namespace handoff::daemon
