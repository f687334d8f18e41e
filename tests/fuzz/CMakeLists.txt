# Every build compiles the targets, so that they are linted. Only HANDOFF_FUZZ links them, into fuzz-bin/.
add_library(handoff_fuzz_input STATIC fuzz_input.cc)
target_link_libraries(handoff_fuzz_input PUBLIC handoff_simulator protobuf::libprotobuf)
add_custom_target(fuzzers)

# Builds <name>_fuzzer.cc. ARGN: libraries to link.
function(handoff_add_fuzzer name)
  add_library(${name}_fuzzer_object OBJECT ${name}_fuzzer.cc)
  target_link_libraries(${name}_fuzzer_object PUBLIC handoff_fuzz_input ${ARGN})
  if(HANDOFF_FUZZ)
    add_executable(${name}_fuzzer)
    target_link_libraries(${name}_fuzzer PRIVATE ${name}_fuzzer_object handoff_production_guards)
    target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
    set_target_properties(${name}_fuzzer PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/fuzz-bin)
    add_dependencies(fuzzers ${name}_fuzzer)
  endif()
endfunction()

handoff_add_fuzzer(host handoff_host handoff_test_cluster)
handoff_add_fuzzer(nbd handoff_nbd)
handoff_add_fuzzer(recovery handoff_engine handoff_test_index)
handoff_add_fuzzer(rpc handoff_protocol handoff_rpc)
handoff_add_fuzzer(scenario handoff_bench_scenario)
handoff_add_fuzzer(storage handoff_test_cluster)
