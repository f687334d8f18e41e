#pragma once

// Quantities as the command line, the scenario runner and the HTML pages show them.

#include <string>
#include <vector>

#include "cli/client/json_format.h"

namespace handoff::report {

enum class Unit { kCount, kSeconds, kBytes, kBytesPerSecond, kPercent };

std::string format_quantity(double value, Unit unit);

// A path has dots between keys and array indexes: "pause_ms.p99". Returns nullptr without such a field.
const client::Json* find_field(const client::Json& document, const std::string& path);
// Uses the unit that the keys of `path` imply.
std::string format_number_field(std::string_view path, const client::Json& number);

}  // namespace handoff::report
