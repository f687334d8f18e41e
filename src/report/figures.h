#pragma once

// Figures as the command line, the scenario runner and the HTML pages show them.

#include <string>
#include <vector>

#include "client/json_format.h"

namespace handoff::report {

enum class Unit { kCount, kSeconds, kBytes, kBytesPerSecond };

std::string format_quantity(double value, Unit unit);

// A path has dots between keys and array indexes: "pause_ms.p99". Returns nullptr without such a field.
const client::Json* find_field(const client::Json& document, const std::string& path);
// Uses the unit that the keys of `path` imply.
std::string format_number_field(std::string_view path, const client::Json& number);

// Uses the nearest rank. Precondition: sorted_values is not empty.
template <typename T>
T get_percentile(const std::vector<T>& sorted_values, size_t percent) {
  return sorted_values[((sorted_values.size() * percent) - 1) / 100];
}

}  // namespace handoff::report
