handoff_add_library(handoff_scale_simulation handoff_test_fleet OpenSSL::Crypto PkgConfig::isal)
# scenario_simulation has no --wrap options, so it must not link the objects that refer to checksum_wrappers.cc.
set_target_properties(handoff_scale_simulation PROPERTIES UNITY_BUILD OFF)
handoff_add_test_program(scale_simulation handoff_scale_simulation handoff_removable_guards CLI11::CLI11)
# checksum_wrappers.h explains these.
target_link_options(scale_simulation PRIVATE LINKER:--wrap=crc32_iscsi,--wrap=EVP_Digest)
set_source_files_properties(checksum_wrappers.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
# The daemons' allocator. A sanitizer has its own.
if(NOT HANDOFF_SANITIZE)
  target_link_libraries(handoff_scale_simulation PRIVATE PkgConfig::tcmalloc)
  target_compile_definitions(handoff_scale_simulation PRIVATE HANDOFF_HAS_TCMALLOC)
endif()

add_test(NAME scale_simulation COMMAND scale_simulation --hosts 30 --draining-vms 16 --backlog 128MiB)
add_test(NAME scale_simulation_real_backlog COMMAND scale_simulation --hosts 30 --backlog 1MiB --real-backlog)
set_tests_properties(scale_simulation scale_simulation_real_backlog
  PROPERTIES LABELS scale_simulation_test TIMEOUT ${HANDOFF_TEST_TIMEOUT})
