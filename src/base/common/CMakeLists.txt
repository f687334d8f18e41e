handoff_add_library(handoff_common Boost::headers fmt::fmt tl::expected Threads::Threads)
target_link_libraries(handoff_common PRIVATE spdlog::spdlog)
set_source_files_properties(version.cc PROPERTIES COMPILE_DEFINITIONS HANDOFF_VERSION="${PROJECT_VERSION}")

add_subdirectory(production_guards)
