handoff_add_library(handoff_uring handoff_io PkgConfig::uring)
