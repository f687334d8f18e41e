handoff_add_library(handoff_daemon handoff_config handoff_emulation handoff_protocol handoff_runtime)
target_link_libraries(handoff_daemon PRIVATE CLI11::CLI11 protobuf::libprotobuf prometheus-cpp::core PkgConfig::httplib)
# journal/decisions/data-path-tuning.md compares the allocators. A sanitizer has its own.
if(NOT HANDOFF_SANITIZE)
  target_link_libraries(handoff_daemon PRIVATE PkgConfig::tcmalloc)
  target_compile_definitions(handoff_daemon PRIVATE HANDOFF_HAS_TCMALLOC)
endif()
