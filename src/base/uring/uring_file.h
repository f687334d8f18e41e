#pragma once

#include <memory>
#include <string>

#include "base/io/file_system.h"
#include "base/uring/ring.h"
#include "base/uring/worker_pool.h"

namespace handoff::uring {

// `path` appears in error messages. `is_direct` says whether `descriptor` was opened with O_DIRECT.
// After a failure of sync_data, every later sync_data of the returned File fails too.
std::unique_ptr<File> make_file(Ring& ring, WorkerPool& workers, SharedDescriptor descriptor,
                                std::string path, bool is_direct);

}  // namespace handoff::uring
