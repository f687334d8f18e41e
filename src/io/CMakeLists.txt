handoff_add_library(handoff_io handoff_common)
handoff_add_subdirectories(.)
