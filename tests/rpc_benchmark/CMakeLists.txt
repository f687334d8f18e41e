add_executable(rpc_benchmark main.cc)
target_link_libraries(rpc_benchmark PRIVATE handoff_daemon handoff_rpc)
set_target_properties(rpc_benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
