handoff_add_library(handoff_bench_run handoff_bench_scenario handoff_bench_network handoff_checker handoff_guest
  absl::strings)

set(stem ${PROJECT_BINARY_DIR}/generated/bench/run/record.pb)
add_custom_command(OUTPUT ${stem}.cc ${stem}.h DEPENDS record.proto handoff_api
  COMMAND protobuf::protoc -I${PROJECT_SOURCE_DIR}/tools -I${PROJECT_SOURCE_DIR}/src
          --cpp_out=${PROJECT_BINARY_DIR}/generated bench/run/record.proto)
target_sources(handoff_bench_run PRIVATE ${stem}.cc ${stem}.h)
set_source_files_properties(${stem}.cc PROPERTIES COMPILE_OPTIONS -w)
set_source_files_properties(testbed/wall_clocks.cc PROPERTIES COMPILE_DEFINITIONS
  HANDOFF_FAKETIME_LIBRARY="/usr/lib/${CMAKE_LIBRARY_ARCHITECTURE}/faketime/libfaketimeMT.so.1")
