#pragma once

#include <functional>

#include "tools/bench/scenario/scenario.h"

namespace handoff::bench {

// Returns whether `path` names a number in the result of `scenario`.
using FigureLookup = std::function<bool(const Scenario& scenario, const std::string& path)>;

// Errors have the form "FILE:LINE: KEY: cause".
Result<Scenario> parse_scenario(std::string text, const std::string& path, const FigureLookup& has_figure);
Result<Scenario> load_scenario(const std::string& path, const FigureLookup& has_figure);

}  // namespace handoff::bench
