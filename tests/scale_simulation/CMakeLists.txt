handoff_add_library(handoff_scale_simulation handoff_test_fleet)
add_executable(scale_simulation main.cc)
target_link_libraries(scale_simulation PRIVATE handoff_scale_simulation handoff_removable_guards CLI11::CLI11)
set_target_properties(scale_simulation PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)

add_test(NAME scale_simulation COMMAND scale_simulation --hosts 30 --data-divisor 16384)
set_tests_properties(scale_simulation PROPERTIES LABELS scale_simulation_test TIMEOUT 900)
