#pragma once

#include "base/io/file_system.h"
#include "base/uring/descriptor.h"
#include "host/host_options.h"

namespace handoff::host {

// Makes options.socket_directory this process's for as long as the returned descriptor is open. It must
// precede every other use of the directory. It fails while another daemon has it, and if the last daemon had
// another name and has_running_vms() is true, as during a graceful restart.
Task<Result<uring::SharedDescriptor>> lock_socket_directory(FileSystem& file_system,
                                                            const HostOptions& options,
                                                            std::function<bool()> has_running_vms);

}  // namespace handoff::host
