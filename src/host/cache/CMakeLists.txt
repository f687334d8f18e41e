find_package(absl REQUIRED)
handoff_add_library(handoff_cache handoff_replication absl::btree)
