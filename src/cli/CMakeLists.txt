handoff_add_library(handoff_cli handoff_bench handoff_cluster)
target_link_libraries(handoff_cli PRIVATE CLI11::CLI11)
set_source_files_properties(command_line.cc PROPERTIES COMPILE_DEFINITIONS HANDOFF_VERSION="${PROJECT_VERSION}")
handoff_add_program(handoff handoff_cli)
