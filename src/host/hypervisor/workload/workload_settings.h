#pragma once

// The text form of a WorkloadSpec, for the command line and for scenario files.

#include <string>

#include "base/common/result.h"
#include "protocol/vm.pb.h"

namespace handoff::workload {

// A key is the name of a field without its unit, with hyphens or underscores: "working-set" is
// working_set_bytes.
bool is_setting_key(std::string_view key);

// Parses `text` into the field that `key` names. resolve_spec checks the limits of the values.
// Lists are appended to. They have the forms "SIZE[:WEIGHT],..." for sizes, and "SIZE[:STRIDE],..." for
// aging_passes.
Result<> apply_setting(wire::WorkloadSpec& spec, std::string_view key, const std::string& text);

// Gives a new stand-in VM its RAM: all of memory_bytes unless populated_memory_bytes is set.
Result<> populate_memory(wire::VmSpec& spec);

}  // namespace handoff::workload
