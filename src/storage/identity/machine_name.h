#pragma once

#include <string>

namespace handoff::storage {

// Returns the hostname and a hash of /etc/machine-id. Cloned machines often share one of the two.
std::string read_machine_name();

}  // namespace handoff::storage
