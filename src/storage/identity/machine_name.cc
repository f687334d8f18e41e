#include "storage/identity/machine_name.h"

#include <fmt/format.h>
#include <sys/utsname.h>

#include <fstream>

#include "base/memory/checksum.h"

namespace handoff::storage {

std::string read_machine_name() {
  utsname names{};
  ::uname(&names);
  std::string machine_id;
  std::ifstream("/etc/machine-id") >> machine_id;
  // The machine ID itself is confidential.
  return fmt::format("{}-{:08x}", &names.nodename[0], compute_crc32c(std::as_bytes(std::span(machine_id))));
}

}  // namespace handoff::storage
