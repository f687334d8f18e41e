find_package(absl REQUIRED)
handoff_add_library(handoff_cache handoff_protocol absl::btree)
