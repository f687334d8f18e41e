handoff_add_subdirectories(.)
