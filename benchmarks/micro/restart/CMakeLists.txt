handoff_add_test_program(restart_benchmark handoff_cache_test_support handoff_production_guards)
if(NOT HANDOFF_SANITIZE)
  # The allocator of the daemons.
  target_link_libraries(restart_benchmark PRIVATE PkgConfig::tcmalloc)
endif()
