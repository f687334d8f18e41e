// Parses a scenario, which uses the reader of all configuration files. An error must name the file.

#include "base/common/log.h"
#include "tools/bench/scenario/parser.h"

namespace handoff::bench {

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const Result<Scenario> scenario = parse_scenario(std::string(data, data + size), "input.toml",
                                                   [](const Scenario&, const std::string&) { return true; });
  HANDOFF_CHECK(scenario || scenario.error().message.starts_with("input.toml:"),
                "the error does not name the file: {}", scenario.error().message);
  return 0;
}

}  // namespace handoff::bench
